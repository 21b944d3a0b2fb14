package safety

import "testing"

func TestAnOperatorsRecordIsNoObservation(t *testing.T) {
	for _, record := range []Record{&Network{}, &AddChain{}, &Halt{}, &Resume{}, &Abandon{}, &IssueKey{}, &RevokeKey{}, &Readmit{}, &Void{}, &Restored{}, &Restarted{}, &ConfirmChains{}} {
		if Observes(Encode(record)) || Observes(Encode(&Dated{Record: record})) {
			t.Errorf("%T counts as one", record)
		}
	}
	if head := (&Head{}); !Observes(Encode(head)) || !Observes(Encode(&Dated{Record: head})) || Observes(nil) || Observes([]byte{datedPrefix}) {
		t.Error("a head does not count as one, or nonsense does")
	}
}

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

// Every validator stops at a record that it cannot read, so no reader may append one.
func TestARecordThatCannotBeReadIsNoObservation(t *testing.T) {
	if head := Encode(&Head{}); Observes(head[:len(head)-1]) || Observes(append(head, 1)) {
		t.Error("it counts as one")
	}
}

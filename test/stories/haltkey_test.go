package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestAHaltIsInForceWhateverItsKeyDidBefore(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	check := checkOf(a1.Message(0), api.CrossUnsafe)
	check.Executing.ChainID = n.B.ID
	v.answers(check, "valid cross-unsafe")
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "C only", Key: "incident-7", ChainID: n.C.ID})
	must(t, err)

	for _, before := range []string{"a halt of one chain", "a resume"} {
		halt := v.halt("incident-7")
		if got := v.ask(check); got != "retry halted" {
			t.Fatalf("after %s, the same key was acknowledged as halt %d, and a check is %s", before, halt.Halt, got)
		}
		if again := v.halt("incident-7"); again != halt {
			t.Fatalf("repeating halt %d began halt %d", halt.Halt, again.Halt)
		}
		v.resume(halt)
		v.answers(check, "valid cross-unsafe")
	}
}

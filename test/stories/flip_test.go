//go:build crashpoints

package stories

import (
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
)

const mismatchAlarm = "two readings of a block differ"

func flipAt(place string) string { return crashpoint.FlipVariable + "=" + place }

// One validator spoils the first log's hash, or the first message, of every block that it reads.
func TestAValidatorThatFlipsBitsFellsNoSoundBlock(t *testing.T) {
	for _, place := range []string{"log-hash", "claim"} {
		t.Run(place, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			voters[0].launch(flipAt(place))
			start(voters[1:]...)
			voters[0].ready()
			// Sooner or later a block falls to the faulty validator.
			waitFor(t, "an alarm", func() bool {
				_, consumer := n.pair()
				voters[1].shows("cross-unsafe", consumer)
				return slices.ContainsFunc(voters, func(v *node) bool { return strings.Contains(v.said.String(), mismatchAlarm) })
			})
			voters[1].told()

			forgery := n.C.Add(hello, consume(forged(n.A.Head().Message(0))))
			voters[1].shows("cross-unsafe", n.A.Add(hello))
			voters[1].shows("invalid", forgery)
		})
	}
}

func TestAValidatorAloneReadsAgainBeforeItRefutes(t *testing.T) {
	for _, place := range []string{"log-hash:1", "claim:1"} {
		t.Run(place, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0").start(flipAt(place))
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			v.shows("cross-unsafe", n.B.Add(consume(a1.Message(0))))
			v.logs(mismatchAlarm)
			v.says(a1.Message(0), "valid cross-unsafe")
			v.told()
		})
	}
}

func TestASpoiledFingerprintIsRepaired(t *testing.T) {
	for name, notice := range map[string]func(*node, *block){
		"once a check has met it": func(v *node, b *block) { v.ask(checkOf(b.Message(0), api.CrossUnsafe)) },
		"though nobody asks":      func(*node, *block) {},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0").start(flipAt("log-hash:1"))
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			notice(v, a1)
			v.logs("have been repaired")
			v.says(a1.Message(0), "valid cross-unsafe")
		})
	}
}

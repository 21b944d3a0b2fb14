//go:build timed

package stories

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// nextRelease has the edits that make a later release of this source. Under its rules, halts are numbered by tens.
// That changes the state's fingerprint, so validators that disagreed on the rules in force would diverge.
var nextRelease = map[string][2]string{
	"safety/rules.go":   {"var LatestRules = ", "var LatestRules = 1 + "},
	"safety/halt.go":    {"t.lastHalt()+1", "t.lastHalt()+1+9*uint64(t.rules/LatestRules)"},
	"validator/node.go": {"return info.Main.Version", `return info.Main.Version + "-next"`},
}

// buildBelay builds the program, with one replacement in each of some files.
func buildBelay(t testing.TB, edits map[string][2]string) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for name, edit := range edits {
		path, _ := filepath.Abs(filepath.Join("../../internal", name))
		text, err := os.ReadFile(path)
		if err != nil || !strings.Contains(string(text), edit[0]) {
			t.Fatalf("%s lacks %q (%v)", name, edit[0], err)
		}
		replaced[path] = filepath.Join(dir, filepath.Base(name))
		must(t, os.WriteFile(replaced[path], []byte(strings.Replace(string(text), edit[0], edit[1], 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	must(t, errors.Join(err, os.WriteFile(dir+"/overlay.json", overlay, 0o600)))
	build := exec.Command("go", "build", "-overlay", dir+"/overlay.json", "-o", dir+"/belay", "../../cmd/belay")
	if said, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return dir + "/belay"
}

// keepChecking has clients of all the voters ask about a final message and a forgery of it, as fast as they are answered.
// It demands that each gets the right answer, and none waits for longer than limit.
func keepChecking(voters []*node, final message.Message, limit time.Duration) (stop func()) {
	t, urls := voters[0].t, []string{}
	for _, v := range voters {
		urls = append(urls, "http://"+v.config.Listen.RPC)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var askers sync.WaitGroup
	var answered atomic.Int64
	longest := make([]time.Duration, 128)
	for k := range longest {
		c, err := newClient(urls, client.Options{Preferred: k})
		must(t, err)
		m, want := final, api.Valid
		if k%8 == 0 {
			m, want = forged(final), api.Invalid
		}
		askers.Go(func() {
			defer c.Close()
			for began := time.Now(); ctx.Err() == nil; {
				answer, err := c.Check(ctx, checkOf(m, api.CrossUnsafe))
				longest[k] = max(longest[k], time.Since(began))
				if answer.Verdict == want {
					answered.Add(1)
					began = time.Now()
				} else if err == nil && answer.Verdict != api.Retry {
					t.Errorf("got %s, want %s", inWords(answer), want)
					return
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		cancel()
		askers.Wait()
		t.Logf("%d checks were answered, the slowest in %v", answered.Load(), slices.Max(longest))
		if answered.Load() < 10_000 || slices.Max(longest) > limit {
			t.Error("service was lost")
		}
	})
}

// haltsStep halts a chain that no check concerns, twice, and returns how far the halts' numbers are apart.
func (v *node) haltsStep() uint64 {
	var numbers [2]uint64
	for k := range numbers {
		var err error
		numbers[k], err = v.admin.Halt(v.t.Context(), api.HaltRequest{Reason: "a story", From: v.C.ID})
		must(v.t, err)
	}
	return numbers[1] - numbers[0]
}

func TestUpgradeUnderLoadToABuildWithOtherRulesLosesNoService(t *testing.T) {
	old, next := buildBelay(t, nil), buildBelay(t, nextRelease)
	n := newNetwork(heavy(t))
	voters := n.found(3)
	for _, v := range voters {
		v.program = old
	}
	start(voters...)
	final := voters[0].finalize(1, hello)[0].Message(0)
	voters[0].says(final, "valid finalized")
	grow(n.B, 1)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	defer keepChecking(voters, final, 2*time.Second)()

	for i, v := range voters {
		other := voters[(i+1)%len(voters)]
		if step := other.haltsStep(); step != 1 {
			t.Fatalf("with %d voters upgraded, halts are %d apart", i, step)
		}
		v.stop()
		other.servesACascade()
		v.program = next
		v.start()
		waitFor(t, "the others to see the new version", func() bool {
			return slices.ContainsFunc(other.members(), func(m api.Member) bool {
				return m.Name == v.config.Name && m.Alive && strings.HasSuffix(m.Version, "-next")
			})
		})
	}
	for _, v := range voters {
		v.logs(activationOf(safety.LatestRules + 1))
		if step := v.haltsStep(); step != 10 {
			t.Errorf("under the new rules, halts are %d apart", step)
		}
		v.servesACascade()
		if strings.Contains(v.said.String(), "diverged") {
			t.Errorf("%s has diverged", v.config.Name)
		}
	}
}

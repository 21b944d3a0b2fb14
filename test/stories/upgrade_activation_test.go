package stories

import (
	"encoding/base64"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// underRules2 makes a new cluster's backup into one that 659892ff could have taken.
func underRules2(t *testing.T, path string) string {
	return withRecordReplaced[*safety.Activate](t, path, &safety.Activate{Rules: safety.Rules2})
}

// withRecordReplaced returns a backup that has another record in place of each of one kind.
func withRecordReplaced[Kind safety.Record](t *testing.T, path string, other safety.Record) string {
	return rewrittenBackup(t, path, func(text string) string {
		var backup struct{ Records [][]byte }
		must(t, json.NewDecoder(strings.NewReader(text)).Decode(&backup))
		for _, data := range backup.Records {
			record, err := safety.Decode(data)
			must(t, err)
			if dated, ok := record.(*safety.Dated); ok {
				record = dated.Record
			}
			if _, ok := record.(Kind); ok {
				earlier := safety.Encode(other)
				text = strings.Replace(text, base64.StdEncoding.EncodeToString(data), base64.StdEncoding.EncodeToString(earlier), 1)
			}
		}
		return text
	})
}

// 659892ff took the logs of an activation block for messages, and let a chain execute them before its own activation.
func TestUpgrade_ARestoreUndoesNothingThatTheLastReleaseFinalizedAroundAnActivation(t *testing.T) {
	eachCase(t, []string{"the source's", "the consumer's"}, func(t *testing.T, whose string) {
		n, v := alone(t, countSeconds, func(v *node) {
			if whose == "the source's" {
				v.follows(v.A).Activation = genesisTime + 1
			} else {
				v.follows(v.B).Activation = genesisTime + 100
			}
		})
		backup := filepath.Join(t.TempDir(), "backup")
		v.saveBackup(backup)
		v.stop()
		a1, b1 := n.pair()
		n.S.Finalize(n.S.Add(post(a1), post(b1)))
		defer n.keepProducing(n.S, 300*time.Millisecond)()

		v.restoreFrom(underRules2(t, backup))
		v.start().confirm()
		v.shows("finalized", b1)
		if whose == "the source's" {
			v.shows("invalid", n.B.Move(b1.ChildAt(uint64(time.Now().Unix())+1, consume(a1.Message(0)))))
		}
	})
}

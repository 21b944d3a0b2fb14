package stories

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// archivedPastOf is archivedPast with so many segments. Every voter reads all of their blocks, which is most of a story's cost.
func archivedPastOf(t *testing.T, segments int) (*network, []*node, *s3test.Server, []*block) {
	n, store := newNetwork(t), s3test.Start(t)
	past := grow(n.A, segments*256+10)[:segments*256-1]
	n.B.Move(n.B.Head().ChildAt(n.A.Head().Time))
	voters := n.found(3)
	for _, v := range voters {
		v.config.Archive = &store.Archive
	}
	start(voters...)
	for _, v := range voters {
		v.hasFilled()
	}
	if objects := store.Objects(); len(objects) != segments {
		t.Fatalf("the bucket has %v", objects)
	}
	return n, voters, store, past
}

func (v *node) hasFilled() {
	v.t.Helper()
	waitFor(v.t, v.config.Name+" to fill its history", func() bool {
		node, err := v.client.Node(v.t.Context())
		return err == nil && len(node.History) > 0 && len(node.Backfill) == 0
	})
}

// forgetPast restarts all validators with empty indexes, and with nodes that serve none of A's receipts.
func forgetPast(n *network, voters []*node) {
	for _, v := range voters {
		v.stop()
		must(n.t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
		v.endpoints[n.A].Tamper(chaintest.Receipts, half)
	}
	start(voters...)
}

// copyOf starts a lone validator of this network from a backup of v, and with v's bucket, as a drill would.
func (n *network) copyOf(v *node, archive *config.Archive, env ...string) *node {
	backup, err := os.Create(filepath.Join(n.t.TempDir(), "backup"))
	must(n.t, err)
	must(n.t, errors.Join(v.admin.Backup(n.t.Context(), backup), backup.Close()))
	drill := n.configure(v.config.Name)
	drill.config.Archive = archive
	drill.writeConfig()
	restore := exec.Command(cmp.Or(os.Getenv("BELAY_BIN"), os.Args[0]), "restore", backup.Name(), "--config", drill.configPath)
	restore.Env = append(env, restoreVariable+"=1")
	whileDown([]*node{v}, func() {
		if said, err := outputOf(restore); err != nil {
			n.t.Fatalf("%v: %s", err, said)
		}
	})
	if drill.start().status().AwaitsConfirmation {
		must(n.t, drill.vouch(votersStopped))
	}
	return drill
}

// finalize publishes blocks of A with one log each, and settles them for good.
func (n *network) finalize(count int, log chaintest.Log) (blocks []*block) {
	for range count {
		blocks = append(blocks, n.A.Add(log))
	}
	n.S.Finalize(n.S.Add(post(blocks...)))
	return blocks
}

// waitsBecause fails if a block falls before the status gives that reason for its wait.
func (v *node) waitsBecause(b *block, reason string) {
	v.t.Helper()
	waitFor(v.t, "the status to say: "+reason, func() bool {
		if v.standing(b) == "invalid" {
			v.t.Fatalf("sound %v is invalid for ever", b)
		}
		return strings.Contains(fmt.Sprint(v.status().Chains), reason)
	})
}

// losesTheLogsCopy deletes the agreed log from a stopped validator's bucket.
func (v *node) losesTheLogsCopy() {
	b, err := bucket.Open(v.config.Archive)
	must(v.t, err)
	defer b.Close()
	ctx := onNetwork(v.t.Context())
	for name, err := range b.List(ctx, "agreed-log") {
		must(v.t, err)
		must(v.t, b.Delete(ctx, "agreed-log/"+name))
	}
}

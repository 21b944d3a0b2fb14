package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// archivingAlone begins a story with one validator, which has a bucket.
func archivingAlone(t *testing.T) (*network, *node, *s3test.Server) {
	return archivingOn(t, newNetwork(t))
}

func archivingOn(t *testing.T, n *network) (*network, *node, *s3test.Server) {
	store := s3test.Start(t)
	v := n.configure("validator-0")
	v.config.Archive = &store.Archive
	v.start().status()
	return n, v, store
}

// Nobody means harm: a copy that was restored from a backup, and so has the cluster's secret, follows
// a fork of the chains and writes to the same bucket. It does so before the real cluster, and again after it.
func TestArchive_ObjectsFromARestoredCopyOfTheClusterProveNothing(t *testing.T) {
	withAndWithout(t, "drill", archivesBesideARestoredCopy)
}

func archivesBesideARestoredCopy(t *testing.T, isDrill bool) {
	n, v, store := archivingAlone(t)
	fork := newNetwork(struct{ testing.TB }{t})
	archive, env := v.config.Archive, []string{drillVariable + "=1"}
	if !isDrill {
		archive, env = givingNobodyUp(t, store), nil
	}
	drill := fork.copyOf(v, archive, env...)
	madeUp := fork.finalize(600, emit("mint a million"))
	waitFor(t, "the copy's objects", func() bool { return len(store.Objects()) == 2 })
	drill.stop()
	theirs := map[string][]byte{}
	for _, file := range store.Objects() {
		content, err := os.ReadFile(file)
		must(t, err)
		theirs[file] = content
	}

	past := n.finalize(600, hello)
	v.shows("finalized", past[599])
	v.hasFilled()
	v.stop()
	for file, content := range theirs {
		must(t, os.WriteFile(file, content, 0o600))
	}
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index"))) // as the disk's budget would in time
	v.endpoints[n.A].Hold(chaintest.Calls(past[550].Hash.Hex()))    // so that the past is not simply read back at once
	v.start()

	definite := func(b *block) (got string) {
		waitFor(t, "a definite answer", func() bool {
			got = v.ask(checkOf(b.Message(0), api.Finalized))
			return !strings.HasPrefix(got, "retry")
		})
		return got
	}
	if got := definite(past[300]); got != "valid finalized" {
		t.Errorf("a real message is %s", got)
	}
	if got := definite(madeUp[100]); got != "invalid no-such-log" {
		t.Errorf("a log that the chain never had is %s", got)
	}
	consumer := n.B.Add(consume(madeUp[101].Message(0)))
	n.S.Finalize(n.S.Add(post(consumer)))
	v.shows("invalid", consumer)
}

func TestArchive_AStrangerIsNotToldWhereTheStoreIs(t *testing.T) {
	n, v, store := archivingAlone(t)
	store.Kill()
	n.finalize(300, hello)
	var problem string
	waitFor(t, "the archive to fail", func() bool {
		node, err := v.client.Node(t.Context())
		if err == nil && len(node.History) > 0 {
			problem = node.History[0].ArchiveProblem
		}
		return problem != ""
	})
	if strings.Contains(problem, "127.0.0.") {
		t.Errorf("belay_node says: %s", problem)
	}
}

func TestArchive_ARetiredChainsObjectsExpire(t *testing.T) {
	n, v, store := archivingOn(t, longAgo(t, 3*expiryWindow))
	countSeconds(v)
	v.shows("finalized", n.finalize(300, hello)[299])
	waitFor(t, "the object", func() bool { return len(store.Objects()) == 1 })
	later := n.A.Head().Time + 2*expiryWindow
	b, c := n.B.Move(n.B.Head().ChildAt(later)), n.C.Move(n.C.Head().ChildAt(later))
	n.S.Finalize(n.S.Add(post(b), post(c)))
	v.shows("finalized", b, c)

	v.endpoints[n.A].Hold(chaintest.Everything)
	waitFor(t, "the chain to be retired", func() bool {
		_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
		return err == nil
	})
	waitFor(t, "the object to expire", func() bool { return len(store.Objects()) == 0 })
}

// The blocks have expired, so no validator holds them. But whoever asks chooses the executing time.
func TestArchive_ChecksWithAKeyReachANodeAtASetRate(t *testing.T) {
	const perSecond = 20 // the default, of which a second's worth may come at once
	n := longAgo(t, 3*expiryWindow+100)
	past := grow(n.A, 50)
	n.A.Move(n.A.Head().ChildAt(n.A.Head().Time + 3*expiryWindow))
	n.A.Add()
	n.B.Move(n.B.Head().ChildAt(n.A.Head().Time)) // Logs expire by the chain that is furthest behind.
	n.C.Move(n.C.Head().ChildAt(n.A.Head().Time))
	v := n.configure("validator-0")
	v.start().status()
	key, err := v.admin.IssueKey(t.Context(), api.KeyRequest{Name: "entry"})
	must(t, err)
	entry, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Key: key.Key, Timeout: patience})
	must(t, err)
	defer entry.Close()
	waitFor(t, "the history", func() bool { node, err := v.client.Node(t.Context()); return err == nil && len(node.Backfill) == 0 })

	count(v.endpoints[n.A], chaintest.Receipts)
	began, check := time.Now(), checkOf(past[0].Message(0), api.Finalized)
	for _, b := range past[1:20] {
		check.Messages = append(check.Messages, b.Message(0))
	}
	waitFor(t, "the check to be valid", func() bool {
		answer, _ := entry.Check(t.Context(), check)
		return answer.Verdict == api.Valid
	})
	// A block takes three requests for its header, and one for its receipts.
	if asked, allowed := 4*v.endpoints[n.A].Faulted(), perSecond*(1+time.Since(began).Seconds()); asked == 0 || float64(asked) > allowed+2 {
		t.Errorf("the node was asked %d times, where %.0f are allowed", asked, allowed)
	}
}

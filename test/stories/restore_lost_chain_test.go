package stories

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// The store goes down just as D is added, so the log's copy lacks D. The machine is then lost, with its note.
// D and E have each consumed a message by the time of the restore, and the cluster never had E.
func TestRestore_OnlyAChainThatTheArchiveKnowsOfIsTakenForALostOne(t *testing.T) {
	var refusesAll, refusesTheLog atomic.Bool
	v, backup := backedUpBehindGateway(t, func(w http.ResponseWriter, r *http.Request) bool {
		isRefused := refusesAll.Load() || (refusesTheLog.Load() && !strings.Contains(r.URL.Path, "/chains/"))
		return r.Method == http.MethodPut && isRefused && slowDown(w)
	})
	d, e := chaintest.New("D", 4, genesisTime), chaintest.New("E", 5, genesisTime)
	refusesAll.Store(true)
	wantCode(t, v.addChain(d, d.Serve(t)), api.CodeRetry)
	refusesTheLog.Store(true)
	refusesAll.Store(false)
	must(t, v.addChain(d, d.Serve(t)))
	source := v.A.Add(hello)
	consumer := d.Add(consume(source.Message(0)))
	e.Add(consume(source.Message(0)))
	v.kill()
	refusesTheLog.Store(false)
	must(t, os.Remove(v.configPath+".memory.chains"))
	v.mustRestore(backup, "")
	v.start().confirm()

	time.Sleep(10 * time.Second) // The confirmation allows for timestamps that are ahead of the clock.
	now := uint64(time.Now().Unix())
	d.Move(d.Head().ChildAt(now))
	e.Move(e.Head().ChildAt(now))
	var final []*block
	for _, c := range []*chain{v.A, v.B, v.C} {
		final = append(final, c.Move(c.Head().ChildAt(now+1)))
	}
	v.S.Finalize(v.S.Add(post(source, final[0]), post(final[1]), post(final[2])))
	v.shows("finalized", final...)
	want := fmt.Sprintf("its block %d consumed a message", consumer.Number)
	if err := v.addChain(d, d.Serve(t)); !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("adding the lost chain gives %v", err)
	}
	must(t, v.addChain(e, e.Serve(t)))
}

package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/rpc/console"
	"github.com/meridian-network/belay/message"
)

// script is a validator that says what the test tells it to, for states that are
// too large or too brief to stage on a real network.
type script struct {
	mu       sync.Mutex
	status   api.Status
	notices  []api.Notice
	refusal  error
	timeline console.Timeline
}

const head = 5000

func id(chain int) message.ChainID { return message.ChainIDFromUint64(901 + uint64(chain)) }

func block(number int) *api.Block {
	return &api.Block{Number: uint64(number), Hash: common.Hash{0xb1, byte(number >> 8), byte(number)}}
}

func serve(t *testing.T, chains int) (*script, *httptest.Server) {
	s := &script{status: api.Status{Settlement: api.SettlementStatus{ChainID: id(-1), Head: block(800), Finalized: block(736)}}}
	for chain := range chains {
		s.status.Chains = append(s.status.Chains, api.ChainStatus{ChainID: id(chain), Heads: api.Heads{
			LocalUnsafe: block(head), CrossUnsafe: block(head - chain%3), CrossSafe: block(head - 8 - chain%5), Finalized: block(head - 450),
		}})
	}
	methods, mux := rpc.NewServer(), http.NewServeMux()
	if err := methods.RegisterName("belay", s); err != nil {
		t.Fatal(err)
	}
	mux.Handle("POST /", methods)
	mux.Handle("GET /", console.Handler(&s.timeline))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return s, server
}

func (s *script) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// cascade rolls chain 0 back, and pulls down each other chain by way of via(chain).
func (s *script) cascade(via func(chain int) int) {
	s.change(func() {
		s.status.Notice++
		notice := api.Notice{Number: s.status.Notice, Time: time.Now(), Cause: api.CauseRollback, Fault: api.ChainBlock{ChainID: id(0), Block: *block(head - 3)}}
		for chain := range s.status.Chains {
			status := &s.status.Chains[chain]
			fall := api.Fall{
				ChainID: id(chain), FirstReplaced: block(head - 3), LastReplaced: block(head), RebuildOn: block(head - 4),
				Via: &api.ChainBlock{ChainID: id(via(chain)), Block: *block(head - 3)}, MessagesLost: 1000, Old: status.Heads,
			}
			if chain%10 == 5 {
				status.Heads.LocalUnsafe, status.Heads.CrossUnsafe = fall.RebuildOn, fall.RebuildOn
				status.Rebuild = &api.Rebuild{FirstReplaced: *fall.FirstReplaced, RebuildOn: *fall.RebuildOn, Notice: notice.Number}
			}
			fall.New = status.Heads
			notice.Chains = append(notice.Chains, fall)
		}
		s.notices = append(s.notices, notice)
	})
}

func (s *script) Status() (api.Status, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.status
	status.Chains = slices.Clone(status.Chains)
	new(diagnosis.Timeline).Explain(time.Now(), &status)
	status.Summary = diagnosis.Summarize(status)
	return status, s.refusal
}

func (s *script) LastKnown() api.LastKnown {
	status, _ := s.Status()
	status.Diagnosis = []api.Trouble{diagnosis.Unready(api.TroubleNoQuorum, "none answers. Start validator-2")}
	return api.LastKnown{Stale: true, AsOf: time.Now(), Status: status, Halts: status.Halts, Notices: append([]api.Notice{}, s.Notices(0)...)}
}

func (s *script) Notices(after hexutil.Uint64) []api.Notice {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.notices[after:])
}

func (s *script) Halts() []api.Halt {
	status, _ := s.Status()
	return status.Halts
}

func (s *script) Acts() []api.RecordedAct {
	return []api.RecordedAct{{Number: 1, Method: "admin_voidBlock", Credential: "ada", Notice: 7}}
}

func (s *script) Node() api.Node {
	node := api.Node{Name: "validator-0", Cluster: "scripted", Ready: true, Leader: "validator-1"}
	for i := range 3 {
		node.Members = append(node.Members, api.Member{Name: fmt.Sprint("validator-", i), RPC: fmt.Sprint("v", i, ".example:9650"), Voter: true, Alive: i < 2})
		node.Members[i].Version = fmt.Sprint("v1.", i)
	}
	return node
}

func (s *script) Block(chain message.ChainID, _ string) api.BlockReport {
	return api.BlockReport{
		ChainID: chain, Block: *block(head), Standing: api.Live, Level: api.LocalUnsafe,
		Waiting: &api.Wait{For: api.NeedSource, ChainID: id(7), Number: head + 1},
	}
}

func TestEveryChainOfALargeNetworkFitsOneScreen(t *testing.T) {
	s, server := serve(t, 120)
	// The cascade comes back to its source, so following Via alone would never end.
	s.cascade(func(chain int) int {
		if chain == 0 || chain > 90 {
			return 3 + chain%2
		}
		return 0
	})
	s.change(func() {
		s.status.Chains[7].Problems = []api.Problem{{Kind: api.ProblemSilent, Detail: "no node answers"}}
		s.status.Chains[7].Heads.LocalUnsafe = nil
	})
	p := open(t, server.URL)

	p.until(`all("[data-chain]").length === 120 && all("#cascade .fall").length === 120`)
	p.screenshot("many-chains")
	p.until(`all("#cascade .fall").every(fall => fall.getBoundingClientRect().bottom <= innerHeight)`)
	p.until(`all("#chains")[0].offsetHeight <= innerHeight - 200`)
	p.until(`all(".lane .run").every(run => run.firstChild.getBoundingClientRect().left >= run.getBoundingClientRect().left - 1)`)
	p.until(`text("#cascade-title").includes("480 blocks on 120 chains")`)

	p.click("#troubled")
	p.until(`all("[data-chain]").length === 13 && text("[data-chain='908']").includes("silent")`)
	p.until(`text("[data-chain='906']").includes("rebuild owed") && all("[data-chain='906'] .fallen").length === 4`)
	p.do(chromedp.SendKeys("#filter", "916"))
	p.until(`all("[data-chain]").length === 1`)

	t.Log("once the incident is over, its cascade makes way for the chains")
	s.change(func() {
		for i := range s.status.Chains {
			s.status.Chains[i] = s.status.Chains[1]
			s.status.Chains[i].ChainID = id(i)
		}
		s.notices[0].Time = time.Now().Add(-7 * time.Minute)
	})
	p.do(chromedp.Navigate(server.URL + "?again"))
	p.until(`all("#cascades.old").length && text("#cascade-title").includes("7 min ago") && all("[data-chain]").length === 120`)
	p.until(`all("[data-chain]").every(lane => lane.getBoundingClientRect().bottom <= innerHeight)`)
	p.screenshot("many-chains-calm")
}

func TestPageSaysWhatItCannotVouchFor(t *testing.T) {
	s, server := serve(t, 12)
	s.cascade(func(chain int) int { return chain / 3 })
	p := open(t, server.URL)
	p.click("[data-chain='902'] .local-unsafe")
	p.until(`text("#block").includes("It waits for chain 908, block 5001, which has not been seen yet")`)
	p.until(`text("#banners") === "" && text("#members").includes("down")`)
	p.screenshot("waiting")

	s.change(func() {
		s.status.Halts = []api.Halt{{Number: 1, ChainID: id(2), Act: api.Act{At: time.Now(), Reason: "<b id=x>markup</b>"}}}
	})
	p.until(`text(".halted").includes("from or to chain 903") && text(".halted").includes("<b id=x>") && !all("#x").length`)
	p.until(`/ada\s*voidBlock · notice 7/.test(text("#acts")) && text("#members").includes("v1.2")`)

	s.change(func() { s.refusal = &api.Error{Code: api.CodeRetry, Message: "no quorum"} })
	p.until(`text(".cut-off").includes("cannot vouch") && document.title.startsWith("CUT OFF") && all("body.stale").length`)
	p.until(`!text("#members").includes("down") && all(".cut-off a[href='http://v1.example:9650/']").length`)
	p.do(chromedp.Reload())
	p.until(`text("#diagnosis").includes("Start validator-2") && text(".cut-off").includes("is stale")`)
	p.until(`text("#halts").includes("in force") && all("[data-chain]").length`)
	p.screenshot("cut-off")
	s.change(func() { s.refusal = nil })
	p.until(`!all(".cut-off, body.stale").length`)

	server.Close()
	p.until(`text(".cut-off").includes("cannot reach") && !text("#members").includes("✓ up")`)
}

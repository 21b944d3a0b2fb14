package agenttest

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

// Belay is a validator that tells an agent what a test wants it to.
type Belay struct {
	*optest.Server
	Client *client.Client

	mu     sync.Mutex
	script Script
}

// Script is what a [Belay] says, and what it has been told.
type Script struct {
	// Gate and Answer get the number of the last of Notices. Answer is for every check.
	Gate    api.Gate
	Answer  api.Answer
	Notices []api.Notice
	// Young has the source blocks whose messages are too young, whatever Answer says.
	Young []uint64
	// Former are the notices from before the numbers leapt to Leap.
	Former []api.Notice
	Leap   hexutil.Uint64
	// Blocks has reports by the hash or the number, in hex.
	Blocks map[string]api.BlockReport
	// Record is that of the chain's rebuild.
	Record   api.RebuildRecord
	Checks   []api.Check
	Declared []api.Declaration
}

// Notify adds a notice.
func (s *Script) Notify(falls ...api.Fall) {
	s.Notices = append(s.Notices, api.Notice{Number: s.lastNotice() + 1, Chains: falls})
}

func (s *Script) lastNotice() hexutil.Uint64 { return s.Leap + hexutil.Uint64(len(s.Notices)) }

// Restore makes the notices' numbers leap, as a restore does. It can be called once.
func (s *Script) Restore() { s.Former, s.Notices, s.Leap = s.Notices, nil, 1<<40 }

// NewBelay starts a validator. At first it calls every message valid at cross-unsafe.
func NewBelay(t testing.TB) *Belay {
	t.Helper()
	b := &Belay{script: Script{
		Answer: api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}, Blocks: map[string]api.BlockReport{},
	}}
	b.Server = optest.Serve(t, b.handle)
	var err error
	if b.Client, err = client.New([]string{b.URL}, client.Options{JSON: true}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Client.Close)
	return b
}

// With lets a test read or change the script.
func (b *Belay) With(use func(*Script)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	use(&b.script)
}

func (b *Belay) handle(c optest.Call) (any, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.script
	notice := s.lastNotice()
	switch c.Method {
	case "belay_gate":
		gate := s.Gate
		gate.Notice, gate.SourcesNotice, gate.Halts = notice, notice, append([]api.Halt{}, gate.Halts...)
		return gate, nil
	case "belay_status":
		chain := api.ChainStatus{ChainID: message.ChainIDFromUint64(901), Rebuild: s.Gate.Rebuild}
		status := map[string]any{"chains": []api.ChainStatus{chain}, "oldestNotice": s.Leap + 1}
		if len(s.Former) > 0 {
			status["formerNotices"] = []api.NoticeRange{{First: 1, Last: hexutil.Uint64(len(s.Former))}}
		}
		return status, nil
	case "belay_check":
		s.Checks, s.Answer.Notice = append(s.Checks, optest.Param[api.Check](c, 0)), notice
		claims, _ := message.ParseAccessList(s.Checks[len(s.Checks)-1].AccessList)
		if slices.ContainsFunc(claims, func(c message.Claim) bool { return slices.Contains(s.Young, c.BlockNumber) }) {
			return api.Answer{Verdict: api.Retry, Reason: api.ReasonTooYoung}, nil
		}
		return s.Answer, nil
	case "belay_notices":
		after := optest.Param[hexutil.Uint64](c, 0)
		if after < s.Leap {
			return nil, &api.Error{Code: api.CodeCursorTooOld, Message: "the cursor is too old"}
		}
		return slices.Clone(s.Notices[after-s.Leap:]), nil
	case "belay_formerNotices":
		return slices.Clone(s.Former[optest.Param[hexutil.Uint64](c, 0):]), nil
	case "belay_block":
		return s.Blocks[optest.Param[string](c, 1)], nil
	case "belay_rebuildRecord":
		return s.Record, nil
	case "belay_setRebuildRecord":
		change := optest.Param[api.RebuildRecordChange](c, 0)
		if err := change.Record.Check(); err != nil || change.After != s.Record.Version {
			return nil, &api.Error{Code: api.CodeRefused, Message: fmt.Sprint("it is stale, or malformed: ", err)}
		}
		s.Record = change.Record
		return nil, nil
	case "belay_declareLinks":
		s.Declared = append(s.Declared, optest.Param[api.Declaration](c, 1))
		return nil, nil
	}
	return nil, optest.ErrNoMethod
}

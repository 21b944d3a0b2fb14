package safety

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/benbjohnson/immutable"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// The state keeps a record of what operators have done. An entry travels with the record that makes the change, as
// [Dated.Call]. So the change and its entry are agreed together, or neither is.

const (
	// KeptActs bounds the record. The oldest entries make room.
	KeptActs = 4096
	// maxCallBytes bounds the text of one entry.
	maxCallBytes = 4096
)

// Call is an operator's request, with the fields of [api.RecordedAct] that its validator knows.
type Call struct {
	Act
	Method, Credential, Detail, Validator, Address string
}

// NoteCall enters a call whose change is no record of the core's, such as one of the members.
// One that is noted as unfinished may be noted again, as finished.
type NoteCall struct {
	Call       Call
	Unfinished bool
}

type recordedAct struct {
	NoteCall
	// Halt and Notice are those that the act made, or zero.
	Number, Halt, Notice uint64
}

func (c *Call) check() error {
	if c.textBytes()+len(c.Method)+len(c.Credential)+len(c.Detail)+len(c.Validator)+len(c.Address) > maxCallBytes {
		return fmt.Errorf("%w: an act may take at most %d bytes of text", ErrInvalidRecord, maxCallBytes)
	}
	return nil
}

func (r *NoteCall) apply(t *step) error {
	k := slices.IndexFunc(t.allActs(), func(a *recordedAct) bool { return a.Call == r.Call })
	switch {
	case k < 0:
		return t.enterAct(*r)
	case r.Unfinished || !t.acts.Get(k).Unfinished:
		return ErrNoNews
	}
	finished := *t.acts.Get(k)
	finished.Unfinished = false
	t.acts = t.acts.Set(k, &finished)
	return nil
}

// enterAct is called once the step has made its change. After a restore the numbers leap, as the notices' do.
func (t *step) enterAct(call NoteCall) error {
	act := recordedAct{NoteCall: call, Number: max(t.LatestAct()+1, t.notices.base)}
	if t.lastHalt() != t.before.lastHalt() {
		act.Halt = t.lastHalt()
	}
	if t.LatestNotice() != t.before.LatestNotice() {
		act.Notice = t.before.LatestNotice() + 1
	}
	acts := cmp.Or(t.acts, immutable.NewList[*recordedAct]()).Append(&act)
	t.acts = acts.Slice(max(0, acts.Len()-KeptActs), acts.Len())
	return call.Call.check()
}

// WithAct enters a command that was run on a stopped validator's files. It changes nothing else.
func (s *State) WithAct(call Call) (*State, error) {
	t := s.begin()
	return t.State, t.enterAct(NoteCall{Call: call})
}

// LatestAct returns the number of the newest act, or zero.
func (s *State) LatestAct() uint64 {
	if s.acts == nil {
		return 0
	}
	return s.acts.Get(s.acts.Len() - 1).Number
}

func (s *State) allActs() []*recordedAct {
	if s.acts == nil {
		return nil
	}
	return listed(s.acts)
}

// Acts returns the newest acts whose numbers are below some number, newest first.
func (s *State) Acts(before uint64, limit int) []api.RecordedAct {
	acts := []api.RecordedAct{}
	if s.acts == nil {
		return acts
	}
	end := sort.Search(s.acts.Len(), func(k int) bool { return s.acts.Get(k).Number >= before })
	for k := end - 1; k >= max(0, end-limit); k-- {
		acts = append(acts, s.acts.Get(k).wire())
	}
	return acts
}

func (a *recordedAct) wire() api.RecordedAct {
	call, act := a.Call, a.Call.wire()
	return api.RecordedAct{
		Number: hexutil.Uint64(a.Number), At: act.At, Method: call.Method, Credential: call.Credential,
		Halt: hexutil.Uint64(a.Halt), Notice: hexutil.Uint64(a.Notice), Unfinished: a.Unfinished,
		By: act.By, Reason: act.Reason, Detail: call.Detail, Validator: call.Validator, Address: call.Address,
	}
}

package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// deedsFile has what an operator did and saw, for which meridian's history has no records.
const deedsFile = "deeds.jsonl"

// Events that only an operator's scenes have.
const (
	// absent is no fault: Node has yet to join, or has left for good.
	absent = "absent"
	// newVoters is a change of members, after which the first side votes.
	newVoters = "voters"
	// disaster is a restore or a recovery. Applied is when the command began, Lifted when the operator began to confirm, and End when that was done.
	disaster = "disaster"
)

// What a deed can be.
const (
	began     = "began"     // the halt or key Name was asked for
	ended     = "ended"     // it was resumed or revoked
	backedUp  = "backup"    // into the file Name
	wentBack  = "restore"   // from the backup Name, or by recovery if there is none
	reopened  = "reopen"    // the operator began to lift the halts that a restore left
	limited   = "auto_halt" // each notice of Number blocks is to halt
	expected  = "expect"    // Rule says that Name gives Want, and it gave Got
	sawLedger = "ledger"    // of the halts or keys in Asked, those in On were in force; and Belay had made Number halts by itself
	sawGate   = "gate"      // Chain owed Rebuild
	sawCursor = "cursor"    // the cursor Number, from before a restore, gave Notices, or the error Got

	sawRoutes   = "routes"   // belay_routes gave Routes
	sawHeads    = "heads"    // the subscription that began at Sent pushed Heads, or ended if there are none
	sawHead     = "head"     // belay_block gave Block as the head at Level
	released    = "released" // the agent showed the batcher Block
	sawTransfer = "transfer" // belay_transaction gave Transfer
	sawUndone   = "undone"   // the pages of belay_undone for notice Number add up to Undone
	called      = "call"     // the credential of Role called Method, with the reason Name, and got the error Code
	sawActs     = "acts"     // the calls in On had taken effect, and after that belay_acts gave Acts
	upgraded    = "upgrade"  // the validators were upgraded one at a time
	served      = "served"   // a voter called a final log valid
	admitted    = "admitted" // the agent's filter let Message into the pool
	polled      = "failsafe" // the agent's filter said that the failsafe is Got
	sealed      = "sealed"   // the agent gave the sequencer Block
	replaced    = "replaced" // the agent took Block off its node's branch
)

// A deed is one call or command. Received is zero if it failed, though it may have taken effect.
type deed struct {
	Do             string
	Sent, Received moment
	Validator      int          `json:",omitempty"`
	Chain          int          `json:",omitempty"`
	Number         uint64       `json:",omitempty"`
	Name           string       `json:",omitempty"`
	Rule           string       `json:",omitempty"`
	Want, Got      string       `json:",omitempty"`
	Asked, On      []string     `json:",omitempty"`
	Notices        []uint64     `json:",omitempty"`
	Rebuild        *api.Rebuild `json:",omitempty"`

	Routes   []api.RouteStatus      `json:",omitempty"`
	Heads    *api.HeadsUpdate       `json:",omitempty"`
	Transfer *api.TransactionReport `json:",omitempty"`
	Undone   *api.UndonePage        `json:",omitempty"`
	Role     api.AdminRole          `json:",omitempty"`
	Level    api.Level              `json:",omitzero"`
	Misspelt bool                   `json:",omitempty"` // the call had a field that its method lacks
	Method   string                 `json:",omitempty"`
	Code     int                    `json:",omitempty"`
	Acts     []api.RecordedAct      `json:",omitempty"`
	Message  *history.Message       `json:",omitempty"`
	Block    *api.Block             `json:",omitempty"`
}

func readDeeds(dir string) (deeds []*deed, err error) {
	text, err := os.ReadFile(filepath.Join(dir, deedsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for lines := json.NewDecoder(bytes.NewReader(text)); err == nil && lines.More(); {
		deeds = append(deeds, new(deed))
		err = lines.Decode(deeds[len(deeds)-1])
	}
	slices.SortStableFunc(deeds, func(a, b *deed) int { return cmp.Compare(a.Sent, b.Sent) })
	return deeds, err
}

func (r *record) done(do string) (found []*deed) {
	for _, d := range r.deeds {
		if d.Do == do {
			found = append(found, d)
		}
	}
	return found
}

// era counts the restores and recoveries before a moment. Numbers of notices and halts can be compared only within an era.
// The operator lets every call time out before it begins one.
func (r *record) era(at moment) (count int) {
	for _, e := range r.events {
		if e.Do == disaster && e.Applied <= at {
			count++
		}
	}
	return count
}

func (r *record) eraEnd(at moment) moment {
	for _, e := range r.events {
		if e.Do == disaster && e.Applied > at {
			return e.Applied
		}
	}
	return never
}

// restoring returns when "the cascade's clock stops": until the confirmation, "and until it has read settlement and every chain to their heads".
func (r *record) restoring() (stopped spans) {
	for _, e := range r.events {
		if e.Do != disaster {
			continue
		}
		until := r.end
		if i := slices.IndexFunc(r.statuses, func(s *history.Status) bool {
			return s.Sent > e.Lifted && !slices.ContainsFunc(s.Status.Chains, func(c api.ChainStatus) bool { return c.Heads.Finalized == nil })
		}); i >= 0 {
			until = r.statuses[i].Received
		}
		stopped = append(stopped, span{e.Applied, until})
	}
	return stopped
}

func (r *record) isAbsent(node string, when span) bool {
	return slices.ContainsFunc(r.events, func(e *history.Event) bool {
		return e.Do == absent && e.Node == node && e.Start <= when.to && when.from <= e.End
	})
}

package judge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// facts is all of a history but its polls and checks.
type facts struct {
	run *history.Run
	// end is the end of the recovery period, or zero if the run was interrupted.
	end moment
	// horizon is when the facts were read, if the run may still be going. Later answers
	// may speak of blocks that the facts lack, and cannot be judged.
	horizon moment
	chains  []*chain
	// settler is settlement, as a chain without logs. Its index follows the chains'.
	settler    *chain
	byID       map[message.ChainID]*chain
	blocks     []*block // those above the anchors, by timestamp
	heads      []*history.Head
	settlement []*history.Settlement
	replies    []*history.Notices
	seals      []*history.Seal
	events     []*history.Event
	// faults has those of the events that part or spoil a process, and the spells of the nodes.
	faults   []*history.Event
	abandons []*history.Abandon
	voids    []*history.Void
	halts    []halt
	routes   []routeLevel
	ages     []routeAge
	usage    []*history.Usage
	intakes  []*history.Intake
	lateness []*history.Lateness
	pushing  []*history.Pushing
	rebuilt  []*history.Rebuilt
	floors   []*history.Floor
	returns  []*history.Return
	offered  map[string]history.Offered // summed for each node
	// owedChecks counts the checks offered, less those that may have died with their entry point.
	owedChecks int64
}

func loadFacts(dirs []string) (*facts, error) {
	began := history.Now()
	files, err := history.Find(history.Facts, dirs...)
	if err != nil {
		return nil, err
	}
	records, err := inParallel(files, readFacts)
	if err != nil {
		return nil, err
	}
	all := slices.Concat(records...)
	runs := only[*history.Run](all)
	if len(runs) == 0 {
		return nil, fmt.Errorf("no run is recorded in %v: is the runner's folder among them?", dirs)
	}
	if slices.ContainsFunc(runs, func(r *history.Run) bool { return r.Start != runs[0].Start }) {
		return nil, errors.New("the folders hold the histories of different runs")
	}
	f := &facts{
		run:        runs[0],
		heads:      only[*history.Head](all),
		settlement: only[*history.Settlement](all),
		replies:    only[*history.Notices](all),
		seals:      only[*history.Seal](all),
		events:     only[*history.Event](all),
		abandons:   only[*history.Abandon](all),
		voids:      only[*history.Void](all),
		usage:      only[*history.Usage](all),
		intakes:    only[*history.Intake](all),
		lateness:   only[*history.Lateness](all),
		pushing:    only[*history.Pushing](all),
		rebuilt:    only[*history.Rebuilt](all),
		floors:     only[*history.Floor](all),
		returns:    only[*history.Return](all),
		ages:       routeAges(only[*history.SetRoute](all)),
		routes:     routeLevels(only[*history.SetRoute](all)),
		halts:      pairHalts(only[*history.Halt](all), only[*history.Resume](all)),
		offered:    map[string]history.Offered{},
	}
	for _, end := range only[*history.End](all) {
		f.end = max(f.end, end.At)
	}
	if f.horizon = never; f.end == 0 {
		f.horizon = began
		f.replies = slices.DeleteFunc(f.replies, func(r *history.Notices) bool { return r.Received > began })
	}
	for i, file := range files {
		f.countOffered(file.Node, only[*history.Offered](records[i]))
	}
	f.sort()
	if err := f.buildChains(only[*history.Block](all), only[*history.Told](all)); err != nil {
		return nil, err
	}
	if err := f.buildSources(only[*history.View](all), only[*history.MadeUp](all)); err != nil {
		return nil, err
	}
	safe := only[*history.Safe](all)
	for _, c := range f.chains {
		c.noteSafe(safe)
	}
	if err := f.gatherAnnouncements(only[*history.Announce](all)); err != nil {
		return nil, err
	}
	f.gatherDeclarations(only[*history.Declare](all))
	f.gatherFaults()
	return f, f.compareMessages(files)
}

func (f *facts) countOffered(node string, offers []*history.Offered) {
	for _, o := range offers {
		sum := f.offered[node]
		f.offered[node] = history.Offered{Checks: sum.Checks + o.Checks, Messages: sum.Messages + o.Messages}
		if !f.killedSoonAfter(node, o.At) {
			f.owedChecks += int64(o.Checks)
		}
	}
}

// readFacts leaves out the blocks' messages, which are many, and cannot be
// compared until every log is known. [facts.compareMessages] reads them again.
func readFacts(file history.File) (records []history.Record, _ error) {
	for record, err := range file.Records() {
		if err != nil {
			return nil, err
		}
		if b, ok := record.(*history.Block); ok {
			b.Consumed = nil
		}
		records = append(records, record)
	}
	return records, nil
}

func only[T history.Record](records []history.Record) (some []T) {
	for _, record := range records {
		if r, ok := record.(T); ok {
			some = append(some, r)
		}
	}
	return some
}

func (f *facts) sort() {
	slices.SortStableFunc(f.heads, func(a, b *history.Head) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(f.settlement, func(a, b *history.Settlement) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(f.replies, func(a, b *history.Notices) int { return cmp.Compare(a.Received, b.Received) })
	slices.SortStableFunc(f.events, func(a, b *history.Event) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(f.usage, func(a, b *history.Usage) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(f.returns, func(a, b *history.Return) int { return cmp.Compare(a.Started, b.Started) })
	for _, e := range f.events {
		e.End = max(e.End, e.Lifted, e.Applied, e.Start)
	}
}

func (f *facts) buildChains(blocks []*history.Block, told []*history.Told) error {
	f.byID = map[message.ChainID]*chain{}
	for i, described := range f.run.Chains {
		c := &chain{Chain: described, index: i, byHash: map[common.Hash]*block{}, madeUp: map[uint64][]*block{}}
		f.chains, f.byID[c.ID] = append(f.chains, c), c
	}
	slices.SortFunc(blocks, func(a, b *history.Block) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	for _, record := range blocks {
		if err := f.addBlock(record); err != nil {
			return err
		}
	}
	slices.SortStableFunc(f.blocks, func(a, b *block) int { return cmp.Compare(a.timestamp, b.timestamp) })
	for _, c := range f.chains {
		if c.anchor = c.find(&c.Anchor); c.anchor == nil {
			return fmt.Errorf("chain %d's anchor %v is not recorded: is its folder missing?", c.index, c.Anchor)
		}
	}
	for _, t := range told {
		if c := f.chain(t.Chain); c != nil {
			c.told = append(c.told, t)
		}
	}
	return nil
}

// addBlock must be given each chain's blocks from the lowest up.
func (f *facts) addBlock(record *history.Block) error {
	c := f.chain(record.Chain)
	if c == nil {
		return fmt.Errorf("a block of chain %d is recorded, but the run has no such chain", record.Chain)
	}
	if c.byHash[record.Hash] != nil {
		return nil
	}
	b := newBlock(c, api.Block{Number: record.Number, Hash: record.Hash}, c.byHash[record.Parent])
	b.timestamp, b.logs = record.Timestamp, record.Logs
	if len(c.heights) == 0 {
		c.base = b.number
	} else if b.parent == nil || b.parent.number+1 != b.number {
		return fmt.Errorf("the parent of %v is not recorded", b)
	}
	if len(c.rivals(b.number)) == 0 {
		c.heights = append(c.heights, nil)
	} else if len(c.rivals(b.number)) == maxRivals {
		return fmt.Errorf("%v has more than %d rivals at its height", b, maxRivals)
	}
	c.heights[b.number-c.base] = append(c.rivals(b.number), b)
	c.byHash[b.hash] = b
	if b.number > c.Anchor.Number {
		f.blocks = append(f.blocks, b)
	}
	return nil
}

// chain returns the chain with that index, or nil.
func (f *facts) chain(index int) *chain {
	if index < 0 || index >= len(f.chains) {
		return nil
	}
	return f.chains[index]
}

// lastMoment is when the run ended, or was interrupted.
func (f *facts) lastMoment() moment {
	if f.end == 0 && len(f.heads) > 0 {
		return f.heads[len(f.heads)-1].At
	}
	return max(f.end, f.run.Start)
}

// window returns all the moments at which an answer may have been given.
func (f *facts) window(sent, received moment) window {
	return window{sent - f.run.ClockError, received + f.run.ClockError}
}

// clock prints a moment as the report gives times.
func (f *facts) clock(at moment) string { return fmt.Sprintf("%.6f s", seconds(at-f.run.Start)) }

// knows reports whether a record says which validator answered.
func (f *facts) knows(validator int) bool { return validator >= 0 && validator < len(f.run.Validators) }

// sources returns the chains, and then settlement.
func (f *facts) sources() []*chain { return append(slices.Clone(f.chains), f.settler) }

func (f *facts) validator(index int) string {
	if !f.knows(index) {
		return "a validator"
	}
	return f.run.Validators[index].Name
}

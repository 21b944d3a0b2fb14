package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
)

// Action is what an event does.
type Action string

// The actions. meridian/README.md says what each does.
const (
	Rollback          Action = "rollback"
	FalseWord         Action = "false_word"
	Cycle             Action = "cycle"
	Forge             Action = "forge"
	IgnoreNotices     Action = "ignore_notices"
	SettleOtherBlocks Action = "settle_other_blocks"
	WithholdBatches   Action = "withhold_batches"
	SettlementReorg   Action = "settlement_reorg"
	Kill              Action = "kill"
	Pause             Action = "pause"
	Partition         Action = "partition"
	SlowLink          Action = "slow_link"
	Burst             Action = "burst"
	Halt              Action = "halt"
	SetRoute          Action = "set_route"
	Freeze            Action = "freeze"
	Lag               Action = "lag"
	Lie               Action = "lie"
	Reset             Action = "reset"
	Abandon           Action = "abandon"
	ForceAbandon      Action = "force_abandon"
	Void              Action = "void"
	Flood             Action = "flood"
	Flap              Action = "flap"
	FullDisk          Action = "full_disk"
	SlowDisk          Action = "slow_disk"
	SlowCPU           Action = "slow_cpu"
	WrongClock        Action = "wrong_clock"
	LosePackets       Action = "lose_packets"
	NarrowLink        Action = "narrow_link"
	CapCPU            Action = "cap_cpu"
)

// How a node lies.
const (
	LieFork     = "fork"
	LieLower    = "lower"
	LieReceipts = "receipts"
	LieFinality = "finality"
)

// What a flood is made of.
const (
	FloodChecks        = "checks"
	FloodReads         = "reads"
	FloodSubscriptions = "subscriptions"
	FloodConnections   = "connections"
	FloodJunk          = "junk"
)

// Disk is what a killed node finds in its data folder when it comes back.
type Disk string

// The disks. An event that names none keeps its disk.
const (
	DiskKeep    Disk = "keep"
	DiskEmpty   Disk = "empty"
	DiskOld     Disk = "old"
	DiskDamaged Disk = "damaged"
	// DiskUnsynced has lost power, and with it whatever was written and not synced.
	DiskUnsynced Disk = "unsynced"
)

// LeastClockStep is the smallest jump of a clock that can be seen from outside.
const LeastClockStep = 10 * time.Second

// What a burst multiplies.
const (
	OfChecks   = "checks"
	OfMessages = "messages"
)

// Event is something that happens in a run. Which fields it has depends on Do.
type Event struct {
	// At counts from the start of the run.
	At time.Duration `yaml:"at"`
	Do Action        `yaml:"do"`
	// Every and Times repeat the event; Times counts the first too.
	// Every alone repeats it until the run ends.
	Every time.Duration `yaml:"every,omitempty"`
	Times int           `yaml:"times,omitempty"`
	// For is how long a lasting event lasts.
	For time.Duration `yaml:"for,omitempty"`

	Chain  int   `yaml:"chain,omitempty"`
	Chains []int `yaml:"chains,omitempty"`
	Depth  int   `yaml:"depth,omitempty"`
	// Reemit is the share of rolled-back logs that come back identical.
	Reemit float64 `yaml:"reemit,omitempty"`
	// Sent says that the batcher had the rolled-back blocks, in a batch that never lands.
	Sent     bool `yaml:"sent,omitempty"`
	Circular bool `yaml:"circular,omitempty"`

	Node  Node     `yaml:"node,omitempty"`
	Disk  Disk     `yaml:"disk,omitempty"`
	Sides [][]Node `yaml:"sides,omitempty"`
	// OneWay drops only what the first side sends to the second.
	OneWay bool          `yaml:"one_way,omitempty"`
	Delay  time.Duration `yaml:"delay,omitempty"`
	// By is how far a wrong clock is ahead, and Share how much is lost: of all packets, or of a node's CPU time.
	By    time.Duration `yaml:"by,omitempty"`
	Share float64       `yaml:"share,omitempty"`
	// Mbit, Queue and Cores are as in [Limits].
	Mbit  float64       `yaml:"mbit,omitempty" json:",omitzero"`
	Queue time.Duration `yaml:"queue,omitempty" json:",omitzero"`
	Cores float64       `yaml:"cores,omitempty" json:",omitzero"`
	// A killed node comes back Behind blocks lower, and takes CatchUp to go through them again.
	Behind  int           `yaml:"behind,omitempty"`
	CatchUp time.Duration `yaml:"catch_up,omitempty"`
	How     string        `yaml:"how,omitempty"`
	// PerSecond is how often a flapping chain changes branches.
	PerSecond float64 `yaml:"per_second,omitempty"`

	Factor float64 `yaml:"factor,omitempty"`
	Of     string  `yaml:"of,omitempty"`
	With   string  `yaml:"with,omitempty"`
	// Via is the validator asked to halt, or to set a route. If empty, any that answers will do.
	Via Node `yaml:"via,omitempty"`
	// From and To are the ends of a route. One that is nil means every chain.
	From     *int      `yaml:"from,omitempty"`
	To       *int      `yaml:"to,omitempty"`
	MinLevel api.Level `yaml:"min_level,omitempty" json:",omitzero"`
	// MinAge is nil to keep the route's age, and zero to lift it.
	MinAge *time.Duration `yaml:"min_age,omitempty" json:",omitzero"`
}

// fields lists, for each action, the fields that it needs and those that it may have,
// beyond at, do, every and times.
var fields = map[Action]struct{ needs, may []string }{
	Rollback:          {[]string{"chain"}, []string{"depth", "reemit", "sent"}},
	FalseWord:         {[]string{"chain", "delay"}, []string{"depth"}},
	Cycle:             {[]string{"chains"}, []string{"circular"}},
	Forge:             {[]string{"chain"}, nil},
	IgnoreNotices:     {[]string{"chain", "for"}, nil},
	SettleOtherBlocks: {[]string{"chain"}, []string{"depth"}},
	WithholdBatches:   {[]string{"chain", "for"}, nil},
	SettlementReorg:   {nil, []string{"depth"}},
	Kill:              {[]string{"node", "for"}, []string{"disk", "behind", "catch_up"}},
	Pause:             {[]string{"node", "for"}, nil},
	Partition:         {[]string{"sides", "for"}, []string{"one_way"}},
	SlowLink:          {[]string{"node", "delay", "for"}, nil},
	Burst:             {[]string{"factor", "for"}, []string{"of"}},
	Halt:              {[]string{"for"}, []string{"via", "from", "to"}},
	SetRoute:          {nil, []string{"min_level", "min_age", "via", "from", "to"}},
	Freeze:            {[]string{"node", "for"}, nil},
	Lag:               {[]string{"node", "delay", "for"}, nil},
	Lie:               {[]string{"node", "how", "for"}, nil},
	Reset:             {[]string{"node", "for"}, nil},
	Abandon:           {[]string{"chain"}, nil},
	ForceAbandon:      {[]string{"chain", "for"}, nil},
	Void:              {[]string{"chain"}, []string{"depth"}},
	Flood:             {[]string{"with", "factor", "for"}, nil},
	Flap:              {[]string{"chain", "per_second", "for"}, nil},
	FullDisk:          {[]string{"node", "for"}, nil},
	SlowDisk:          {[]string{"node", "delay", "for"}, nil},
	SlowCPU:           {[]string{"node", "share", "for"}, nil},
	WrongClock:        {[]string{"node", "by", "for"}, nil},
	LosePackets:       {[]string{"share", "for"}, nil},
	NarrowLink:        {[]string{"node", "mbit", "for"}, []string{"queue"}},
	CapCPU:            {[]string{"node", "cores", "for"}, nil},
}

// has reports whether the event's action takes the field.
func (e Event) has(field string) bool {
	f := fields[e.Do]
	return slices.Contains(f.needs, field) || slices.Contains(f.may, field)
}

// String writes the event, without its times, as a workload would.
func (e Event) String() string {
	parts := []string{"do: " + string(e.Do)}
	sides := make([]string, len(e.Sides))
	for i, side := range e.Sides {
		sides[i] = list(side)
	}
	for _, f := range []struct {
		name  string
		value any
	}{
		{"chain", e.Chain}, {"chains", list(e.Chains)}, {"depth", e.Depth}, {"reemit", e.Reemit},
		{"circular", e.Circular}, {"node", e.Node}, {"disk", e.Disk}, {"sides", list(sides)},
		{"one_way", e.OneWay}, {"delay", e.Delay}, {"how", e.How}, {"with", e.With}, {"factor", e.Factor},
		{"of", e.Of}, {"via", e.Via}, {"per_second", e.PerSecond}, {"by", e.By}, {"share", e.Share},
		{"mbit", e.Mbit}, {"queue", e.Queue}, {"cores", e.Cores}, {"for", e.For},
		{"from", optionalText(e.From)}, {"to", optionalText(e.To)}, {"min_age", optionalText(e.MinAge)},
	} {
		if text := fmt.Sprint(f.value); e.has(f.name) && text != "" {
			parts = append(parts, f.name+": "+text)
		}
	}
	if e.MinLevel != 0 {
		parts = append(parts, fmt.Sprint("min_level: ", e.MinLevel))
	}
	if e.Sent {
		parts = append(parts, "sent: true")
	}
	if e.Behind > 0 {
		parts = append(parts, fmt.Sprintf("behind: %d, catch_up: %s", e.Behind, e.CatchUp))
	}
	return strings.Join(parts, ", ")
}

func optionalText[T any](value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}

// MarshalYAML writes the event on one line, with just the fields of its action.
func (e Event) MarshalYAML() ([]byte, error) {
	repeat := ""
	if e.Every > 0 {
		repeat = fmt.Sprintf(", every: %s, times: %d", e.Every, e.Times)
	}
	return fmt.Appendf(nil, "{at: %s, %s%s}", e.At, e, repeat), nil
}

func list[T any](items []T) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = fmt.Sprint(item)
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

// Schedule returns every occurrence of every event in order of time, and among equals in the
// order written. An occurrence's index here identifies it throughout the run.
// If there are no agents, it leaves out what befalls only them.
func (w *Workload) Schedule() (events []Event) {
	if w.Cluster.Agents {
		return w.unrolled()
	}
	for _, e := range w.unrolled() {
		e.Sides = withoutAgents(e.Sides)
		partsNobody := e.Do == Partition && len(e.Sides) < 2
		if !e.Node.IsAgent() && !partsNobody {
			events = append(events, e)
		}
	}
	return events
}

func (w *Workload) unrolled() []Event {
	var all []Event
	for _, e := range w.Events {
		every, times := e.Every, w.occurrences(e)
		e.Every, e.Times = 0, 0
		for range times {
			all = append(all, e)
			e.At += every
		}
	}
	slices.SortStableFunc(all, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return all
}

// Shorten ends the workload sooner. Events that would begin later are left out, and those under way end with it.
func (w *Workload) Shorten(duration time.Duration) error {
	if duration < time.Second || duration > w.Duration {
		return fmt.Errorf("is %v, but must be from 1s to the workload's %v", duration, w.Duration)
	}
	w.Events = slices.DeleteFunc(w.unrolled(), func(e Event) bool { return e.At >= duration })
	for i, e := range w.Events {
		w.Events[i].For = min(e.For, max(duration-e.At, time.Millisecond))
	}
	if limits := w.Cluster.Limits; limits != nil {
		limits.From = min(limits.From, duration)
	}
	w.Duration = duration
	return nil
}

func withoutAgents(sides [][]Node) (rest [][]Node) {
	for _, side := range sides {
		if side = slices.DeleteFunc(slices.Clone(side), Node.IsAgent); len(side) > 0 {
			rest = append(rest, side)
		}
	}
	return rest
}

func (w *Workload) occurrences(e Event) int {
	if e.Every > 0 && e.Times == 0 {
		return int((w.Duration-e.At-1)/e.Every) + 1
	}
	return max(e.Times, 1)
}

// NamesChain reports whether the event befalls the one chain in its Chain field.
func (e Event) NamesChain() bool { return e.has("chain") }

// IsDecree reports whether the event is something that an operator tells Belay of a chain.
func (e Event) IsDecree() bool { return e.Do == Abandon || e.Do == ForceAbandon || e.Do == Void }

// Distorts reports whether the event changes what its node shows Belay, and nothing else.
func (e Event) Distorts() bool { return e.Do == Freeze || e.Do == Lag || e.Do == Lie || e.Do == Reset }

// HarmsMachine reports whether the event befalls the disk or the clock of a validator that runs on.
func (e Event) HarmsMachine() bool { return e.Do == FullDisk || e.Do == SlowDisk || e.Do == WrongClock }

// CastByRole reports whether the event names the leader or a follower.
func (e Event) CastByRole() bool { return e.Names(Leader) || e.Names(Follower) }

// Names reports whether the event has a node's name in it.
func (e Event) Names(n Node) bool {
	return slices.Contains(append(slices.Concat(e.Sides...), e.Node, e.Via), n)
}

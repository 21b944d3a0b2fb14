package diagnosis

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// troubles lists all that is wrong. Each chain's come in order, from the likeliest cause of the others.
func (h *Timeline) troubles(status api.Status, present []api.Trouble) (all []api.Trouble) {
	name := namesIn(status)
	if status.AwaitsConfirmation {
		all = append(all, api.Trouble{
			Kind:   api.TroubleRestored,
			Text:   "The cluster has been restored, and follows no chain until its chains are confirmed.",
			Advice: "Add any chain that the backup lacks with `belay chains add`, and then `belay chains confirm`.",
		})
	}
	for _, halt := range status.Halts {
		all = append(all, halted(name, halt))
	}
	blind, short := h.blind(status), h.short()
	all = append(all, sourceTroubles(name, status.Settlement.ChainID, status.Settlement.Source, outlook{blind: blind})...)
	for _, c := range status.Chains {
		derived := slices.Contains(h.derived, c.ChainID)
		o := outlook{blind: blind, short: short, fallsBehind: h.fallsBehind(), derived: derived}
		switch {
		case c.Retired && !derived:
		case c.Abandoned || c.Retired:
			if !c.Retired {
				all = append(all, abandoned(name, c))
			}
			for _, problem := range c.Problems {
				if problem.Block != nil { // It is posted, so the abandon leaves it.
					all = append(all, cannotFollow(name, c.ChainID, c.Source, problem, o))
				}
			}
		default:
			all = append(all, sourceTroubles(name, c.ChainID, c.Source, o)...)
		}
		if c.Rebuild != nil && !c.Retired {
			all = append(all, rebuildOwed(name, c))
		}
	}
	for _, s := range h.stalls {
		all = s.addTo(all, status, h)
	}
	for _, t := range h.overdue {
		if !blind || t.Kind != api.TroubleNotPosting { // The status may be a second newer than the last survey.
			all = append(all, t)
		}
	}
	if !slices.ContainsFunc(all, func(t api.Trouble) bool { return !t.Warning && t.Kind != api.TroubleHalted }) {
		all = append(all, unconfirmed(name, status)...)
	}
	return append(all, without(h.ofValidators(present), all)...) // A peer may accuse a node that is listed already.
}

// ofValidators adds to some troubles those that need no agreed state.
func (h *Timeline) ofValidators(present []api.Trouble) []api.Trouble {
	all := slices.Clone(present)
	for _, member := range h.self.Members {
		if !member.Alive {
			all = append(all, validatorDown(member))
		}
	}
	for _, name := range h.self.ListedInVain {
		all = append(all, ListedInVain(name, h.self.Name))
	}
	// The chains share one store, so the first failure stands for all.
	if k := slices.IndexFunc(h.self.History, func(c api.History) bool { return c.ArchiveProblem != "" }); k >= 0 {
		all = append(all, api.Trouble{
			Kind: api.TroubleArchiveFailing, Warning: true,
			Text:   sentence("the archive is failing, so checks of old messages may get retry: %s", h.self.History[k].ArchiveProblem),
			Advice: "`belay doctor` tests the store.",
		})
	}
	return append(all, h.reported...)
}

// names gives each chain's name as the subject of a sentence.
type names func(message.ChainID) string

func namesIn(status api.Status) names {
	return func(id message.ChainID) string {
		if id == status.Settlement.ChainID {
			return "settlement"
		}
		return "chain " + status.Label(id)
	}
}

func sentence(format string, args ...any) string {
	text := strings.TrimSuffix(fmt.Sprintf(format, args...), ".")
	return strings.ToUpper(text[:1]) + text[1:] + "."
}

func halted(name names, halt api.Halt) api.Trouble {
	scope := halt.Scope().Describe(name)
	return api.Trouble{
		Kind: api.TroubleHalted, ChainID: halt.ChainID, Halt: halt.Number, Since: halt.At,
		Text:   sentence("halt %d is in force, so no message %s is valid. %s began it: %q", halt.Number, scope, cmp.Or(halt.By, "Someone"), halt.Reason),
		Advice: sentence("once its cause is gone, `belay resume %d`", halt.Number),
	}
}

// IgnoresHalt is the trouble of a chain that has consumed some messages while a halt forbade it.
func IgnoresHalt(status api.Status, id message.ChainID, halt api.Halt, messages uint64) api.Trouble {
	chain := namesIn(status)(id)
	return api.Trouble{
		Kind: api.TroubleIgnoresHalt, ChainID: id, Halt: halt.Number,
		Text: sentence("halt %d is in force", halt.Number) + " " +
			sentence("%s ignores it, and has consumed %s since", chain, count(messages, "message")),
		Advice: sentence("have the operator of %s stop its sequencer", chain),
	}
}

// Lie is the trouble of a node that another validator has caught serving false data.
func Lie(status api.Status, witness string, id message.ChainID, node string) api.Trouble {
	if !plainName.MatchString(node) {
		node = "(unprintable)"
	}
	return api.Trouble{
		Kind: api.TroubleKind(api.NodeDissenting), Warning: true, ChainID: id, Name: node,
		Text:   sentence("node %s of %s dissents: it has served false data to the validator %s", node, namesIn(status)(id), witness),
		Advice: sentence("it may have been broken into. See `belay nodes` at %s, and repair or replace it", witness),
	}
}

// plainName matches a host and port. A peer's word goes to an operator's terminal, and must not write advice of its own there.
var plainName = regexp.MustCompile(`^[\pL\pN_.:%\[\]-]{1,300}$`)

// Excuse returns a source as it is to be shown while the agreed log is out of date: without a quorum, until it has caught up after
// a restore, or while a rollback's notice waits. If enough nodes to agree differ from that log, the chain has moved on, and they have done no wrong.
// movedOn says that enough differ, though some have not done so for long enough to be called dissenting.
func Excuse(source api.Source, movedOn bool) api.Source {
	dissenting := func(node api.NodeStatus) bool { return node.State == api.NodeDissenting }
	if others := slices.DeleteFunc(slices.Clone(source.Nodes), dissenting); !movedOn && len(source.Nodes)-len(others) < int(source.Agree) {
		return source
	}
	for k, node := range source.Nodes {
		if dissenting(node) {
			source.Nodes[k].State = api.NodeHealthy
		}
	}
	source.Problems = slices.DeleteFunc(source.Problems, func(p api.Problem) bool { return p.Kind == api.ProblemNoAgreement })
	return source
}

var problemAdvice = map[api.ProblemKind]string{
	api.ProblemSilent:      "repair its nodes, which `belay doctor` tests, or `belay nodes replace CHAIN OLD URL`",
	api.ProblemNoAgreement: "compare their heads in `belay nodes`, and repair or replace those that are wrong",
	api.ProblemUnrecordable: "see the validator's log, and ask the chain's operator about its newest blocks. " +
		"If too many are unposted, it is followed again as it posts them",
	api.ProblemUnreadable: "`belay doctor` shows which nodes serve receipts. Add one with `belay nodes add CHAIN URL`, or to any other chain whose block is named here",
	api.ProblemOversize:   "raise tuning.max_block_logs and limits.memory_mb on every validator, or have the chain drop that block",
	api.ProblemAwaitsSettlement: "see that settlement makes blocks, and that its nodes serve their receipts, which `belay doctor` tests. " +
		"Until then Belay cannot see whether the block is posted",
	api.ProblemAwaitsNextBlock: "wait for that block",
	api.ProblemInDoubt: "compare the heads in `belay nodes`. If the chain has dropped those blocks, " +
		"its sequencer can say so with `belay_announceRewind`, or an operator can void the first",
	api.ProblemNoActivation: "compare its rollup nodes' configurations, which `belay doctor` reads",
	api.ProblemNoSafeHead:   "see that the chain posts, and that its rollup nodes are well, which `belay doctor` tests",
	api.ProblemSafeInvalid: "its sequencer cannot rewind below a safe block. Belay judges the block afresh if its " +
		"source builds again. Otherwise the chain's own consensus must replace it. `belay why CHAIN BLOCK` has the cause",
	api.ProblemUnreadRival: "add a node that has the posted block, with `belay nodes add CHAIN URL`",
	api.ProblemUnknownSource: "if the cluster had that chain, put a validator's *.memory.chains file that lists it back, " +
		"run `belay recover`, and add the chain before you confirm. Only if it never had, void the block",
	api.ProblemAwaitsHashing: "start any validator that is down, and see that a node serves the block's receipts",
	api.ProblemAwaitsDisk:    "make room on any one voter's disk, or mend the archive, and restart no validator until then",
	api.ProblemBacklog:       "see that its posted blocks can be read, and that settlement finalizes",
}

// outlook is what decides whether undoing a chain's blocks is advised: [Timeline.blind], [Timeline.short],
// [Timeline.fallsBehind], and its kind.
type outlook struct{ blind, short, fallsBehind, derived bool }

// sourceTroubles lists what keeps Belay from following a chain, and then its nodes that are unwell.
func sourceTroubles(name names, id message.ChainID, source api.Source, o outlook) (all []api.Trouble) {
	for _, problem := range source.Problems {
		all = append(all, cannotFollow(name, id, source, problem, o))
	}
	for _, node := range source.Nodes {
		// A silent chain's own trouble names its nodes, but a liar among them needs its own entry.
		if node.State == api.NodeDissenting || node.State != api.NodeHealthy && !source.Silent {
			all = append(all, unwellNode(name, id, source, node))
		}
	}
	return append(all, agentTroubles(name, id, source.Agent)...)
}

func cannotFollow(name names, id message.ChainID, source api.Source, problem api.Problem, o outlook) api.Trouble {
	text := sentence("Belay cannot follow %s: %s", name(id), problem.Detail)
	advice := strings.ReplaceAll(cmp.Or(problemAdvice[problem.Kind], "see the runbook's BelayCannotFollow"), "CHAIN", id.String())
	answers := false
	if problem.Kind == api.ProblemSilent {
		for _, node := range source.Nodes {
			if node.Cause == api.NodeHasUnknownField {
				text += fmt.Sprintf(" Node %s answers, but %s.", node.Name, ethrpc.UnknownField)
				advice, answers = ethrpc.UnknownFieldAdvice, true
			} else {
				text += fmt.Sprintf(" Node %s is %s.", node.Name, node.State)
			}
		}
	}
	switch {
	case o.short && (problem.Kind == api.ProblemUnreadable || problem.Kind == api.ProblemAwaitsHashing):
		advice = shortageAdvice + " Otherwise, " + advice
	case o.fallsBehind && problem.Kind == api.ProblemSilent:
		advice = "this validator is falling behind, and may only be slow to hear them. If the others say the same, " + advice
	case problem.Kind == api.ProblemAwaitsHashing: // The block is cross-safe, and its batch is final.
	case problem.Kind == api.ProblemAwaitsDisk:
		advice += fmt.Sprintf(". If no node will ever serve the block again, and every validator has restarted, `%s` gives its logs up",
			giveUpCommand(id, o.derived))
	case problem.Kind == api.ProblemAwaitsSettlement && problem.Block != nil:
		advice += fmt.Sprintf(". Only if you know that it is not, and never will be, `%s` ends the wait", voidCommand(id, *problem.Block))
	case problem.Kind == api.ProblemAwaitsNextBlock && !o.derived:
		advice += fmt.Sprintf(". If the chain will build none, `%s` frees the other chains", abandonCommand(id, true))
	case name(id) == "settlement" || o.blind || answers:
	case problem.Kind == api.ProblemSilent && o.derived:
		advice += fmt.Sprintf(". If the chain itself is dead, `belay chains retire %v --reason TEXT` "+
			"once its blocks are finalized or voided", id)
	case problem.Kind == api.ProblemSilent:
		advice += fmt.Sprintf(". If the chain itself is dead, `%s` frees those that wait for its unposted blocks", abandonCommand(id, false))
	case problem.Kind == api.ProblemUnreadRival && problem.Block != nil:
		advice += fmt.Sprintf(". If the chain has that block at no height, `%s` skips it. If it has posted many such, `%s` frees the other chains",
			voidCommand(id, *problem.Block), abandonCommand(id, true))
	case problem.Block != nil && !o.short:
		advice += fmt.Sprintf(". Failing that, `%s` makes the block invalid, so that the chain can rebuild", voidCommand(id, *problem.Block))
	}
	return api.Trouble{Kind: api.TroubleKind(problem.Kind), ChainID: id, Text: text, Advice: sentence("%s", advice)}
}

// giveUpCommand ends the wait for a dead chain's logs. A derived chain cannot be abandoned.
func giveUpCommand(id message.ChainID, derived bool) string {
	if derived {
		return fmt.Sprintf("belay chains retire %v --reason TEXT", id)
	}
	return abandonCommand(id, false)
}

func abandonCommand(id message.ChainID, force bool) string {
	if force {
		return fmt.Sprintf("belay chains abandon %v --force --reason TEXT", id)
	}
	return fmt.Sprintf("belay chains abandon %v --reason TEXT", id)
}

func voidCommand(id message.ChainID, b api.Block) string {
	return fmt.Sprintf("belay void %v %v --reason TEXT", id, b.Hash.Hex())
}

func unwellNode(name names, id message.ChainID, source api.Source, node api.NodeStatus) api.Trouble {
	how := map[api.NodeState]string{
		api.NodeBehind:      fmt.Sprintf("is %s behind", count(uint64(node.LagBlocks), "block")),
		api.NodeFrozen:      "is frozen: it answers, but its head does not change",
		api.NodeUnreachable: "is unreachable",
		api.NodeDissenting:  "dissents: it shows another branch than the agreed one",
	}[node.State]
	advice := fmt.Sprintf("repair it, or `belay nodes replace %v %s URL`", id, node.Name)
	switch {
	case node.Cause == api.NodeServedFalseData:
		how, advice = "dissents: it has served false data", "it may have been broken into. Repair"+strings.TrimPrefix(advice, "repair")
	case node.Cause == api.NodeHasUnknownField:
		how, advice = "answers, but "+ethrpc.UnknownField, ethrpc.UnknownFieldAdvice
	case node.State == api.NodeDissenting:
		advice = "it may only be slow to follow a rollback. If it stays there, " + advice
	}
	t := api.Trouble{
		Kind: api.TroubleKind(node.State), Warning: true, ChainID: id, Name: node.Name,
		Text: sentence("node %s of %s %s", node.Name, name(id), how), Advice: sentence("%s", advice),
	}
	if source.Healthy() == int(source.Agree) {
		t.Text += " No node is left to spare."
	}
	return t
}

func abandoned(name names, c api.ChainStatus) api.Trouble {
	if c.Forced {
		return api.Trouble{
			Kind: api.TroubleAbandoned, Warning: true, ChainID: c.ChainID,
			Text:   sentence("%s was abandoned by force. No chain waits for its new blocks, and only its batches are followed", name(c.ChainID)),
			Advice: sentence("once it is well again, `belay chains readmit %v`", c.ChainID),
		}
	}
	return api.Trouble{
		Kind: api.TroubleAbandoned, Warning: true, ChainID: c.ChainID,
		Text:   sentence("%s was abandoned, and has not returned. No chain waits for its new blocks", name(c.ChainID)),
		Advice: sentence("it carries on by itself when its nodes are back. If they never will be, `belay chains retire %v --reason TEXT`", c.ChainID),
	}
}

func rebuildOwed(name names, c api.ChainStatus) api.Trouble {
	return api.Trouble{
		Kind: api.TroubleRebuildOwed, ChainID: c.ChainID,
		Text: sentence("%s owes a rebuild on block %v, by notice %d. All that it builds until then is invalid",
			name(c.ChainID), c.Rebuild.RebuildOn, c.Rebuild.Notice),
		Advice: sentence("have its sequencer rewind to that block. `belay why %v %v` traces the fault", c.ChainID, c.Rebuild.FirstReplaced),
	}
}

func notPosting(name names, c api.ChainStatus, p pace) api.Trouble {
	return api.Trouble{
		Kind: api.TroubleNotPosting, ChainID: c.ChainID, Since: p.since,
		Text:   sentence("%s is late in posting blocks %d to %d on settlement%s", name(c.ChainID), c.Posted.Number+1, p.goal, usually(p)),
		Advice: "Have its operator look at its batcher. If it has never posted, `belay doctor` tests the inbox's address.",
	}
}

func neverPosted(name names, c api.ChainStatus, p pace) api.Trouble {
	return api.Trouble{
		Kind: api.TroubleNotPosting, ChainID: c.ChainID, Since: p.since,
		Text: sentence("%s has posted nothing since its anchor, so its blocks stop at cross-unsafe", name(c.ChainID)),
		Advice: "Have its operator look at its batcher. A stock rollup emits no BatchPosted, and must be derived. " +
			"`belay doctor` tests for that, and the inbox's address.",
	}
}

func notFinalizing(s api.SettlementStatus, p pace) api.Trouble {
	return api.Trouble{
		Kind: api.TroubleNotFinalizing, ChainID: s.ChainID, Since: p.since,
		Text:   sentence("settlement has finalized nothing after block %d%s", s.Finalized.Number, usually(p)),
		Advice: "Look at the consensus clients of its nodes, and at settlement itself. Validators use more memory until finality returns.",
	}
}

func usually(p pace) string {
	if len(p.waits) < minWaits {
		return ""
	}
	return fmt.Sprintf(", though it lately did so within %v", slices.Max(p.waits).Round(time.Second))
}

const unconfirmedAdvice = "For a moment during a rollback, or until the cluster has caught up after a restore, that is normal. " +
	"If it lasts, see `belay nodes`."

// unconfirmed is the last resort: a head that is withheld must never pass for all being well.
func unconfirmed(name names, status api.Status) (all []api.Trouble) {
	add := func(id message.ChainID) {
		all = append(all, api.Trouble{
			Kind: api.TroubleUnconfirmed, ChainID: id,
			Text:   sentence("this validator cannot vouch for the newest blocks of %s, so checks of them get retry", name(id)),
			Advice: unconfirmedAdvice,
		})
	}
	if status.Settlement.Head == nil {
		add(status.Settlement.ChainID)
		return all
	}
	for _, c := range status.Chains {
		if !c.Abandoned && slices.ContainsFunc(api.Levels[:], func(level api.Level) bool { return c.Heads.At(level) == nil }) {
			add(c.ChainID)
		}
	}
	return all
}

// ListedInVain is the trouble with a configuration that lists a voter which is none, and would be waited for. self is that validator's name.
func ListedInVain(name, self string) api.Trouble {
	if name == self {
		return api.Trouble{
			Kind: api.TroubleListedInVain, Warning: true, Name: name,
			Text: "This validator was set up to be a voter, and is still a reader.",
			Advice: sentence("if a voter has invited it, see that voter's status. Or run `belay members add %s`, "+
				"or `belay members replace OLD %[1]s`, on a voter", name),
		}
	}
	return api.Trouble{
		Kind: api.TroubleListedInVain, Warning: true, Name: name,
		Text:   sentence("this validator's configuration lists %s as a voter, and it is none. If every voter stops, the cluster waits for it", name),
		Advice: sentence("take %s out of `voters` in every validator's file; no restart is needed", name),
	}
}

func validatorDown(member api.Member) api.Trouble {
	t := api.Trouble{
		Kind: api.TroubleValidatorDown, Warning: true, Name: member.Name,
		Text:   sentence("the validator %s is not heard from", member.Name),
		Advice: sentence("start it, or if it is gone for good, `belay members remove %s`", member.Name),
	}
	if member.Voter {
		t.Advice = sentence("start it, and restart no other voter meanwhile. If it is gone for good, `belay members invite NAME HOST --replace %s`", member.Name)
	}
	return t
}

func count(n uint64, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

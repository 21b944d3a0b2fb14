package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// The rules for P79 to P90. In their scenes settlement never reorganizes, no block returns, and nothing is restored.
const (
	ruleExposed     = "P79 a route counts the messages whose consumers are read, and not yet cross-safe"
	ruleListed      = "P79 a route is listed with its acknowledged level"
	rulePushedTrue  = "P80 a pushed head has its level, and falls only with a notice"
	rulePushed      = "P80 what a validator's statuses have said for 1 s has been pushed"
	ruleTransfer    = "P63 P81 a transaction's standing and messages are true, or it is incomplete"
	ruleDeliveries  = "P81 a message's deliveries are its consumers that stand, on every chain that was searched"
	ruleUndoneList  = "P63 P81 belay_undone lists the notice's transactions, or is incomplete"
	ruleRole        = "P82 a call is refused, and does nothing, just if it is beyond its role"
	ruleActs        = "P83 each change has one act, with its credential, the same everywhere"
	ruleService     = "P84 in a rolling upgrade, no second passes without a valid answer"
	ruleReplaced    = "P85 an agent replaces only a block that a notice began with"
	ruleAdmitted    = "P86 the filter admits no message that is barred"
	ruleFailsafe    = "P86 the failsafe is on at the first poll after an admitted message is barred"
	ruleSealed      = "P86 the agent gives the sequencer no block with a message that is barred"
	ruleHeadByLevel = "P80 belay_block gives a level's head"
	ruleMisspelt    = "P88 a change with an unknown field gets -32602, and does nothing"
	ruleHeld        = "P90 the batcher is shown no block until it has been held for 3 s"

	// These are expectations.
	ruleNoQuorum   = "P89 a voter with no quorum logs that, and belay status fails and names the dead"
	ruleRemembered = "P81 what was undone is known after its nodes dropped it, and an incomplete command fails"
	ruleSecrets    = "P82 a secret is added, rotated and revoked with no restart"
	ruleActivated  = "P84 new rules are activated once every validator has them, and no sooner"
	ruleObeys      = "P85 an agent rebuilds with only the deposits, and goes on after its crash"
	ruleDeposits   = "P86 a block that may not be sealed gives way to the same one with only its deposits"
	ruleHolders    = "P87 an empty disk answers at once from the holders, even with one dead"
)

func (j *judge) judgeFeatures(f findings) {
	judges := map[string]func(findings, *deed){
		sawRoutes: j.judgeListedRoutes, sawTransfer: j.judgeTransfer, sawUndone: j.judgeUndone, upgraded: j.judgeService,
		replaced: j.judgeReplacement, admitted: j.judgeAdmission, sealed: j.judgeSealed,
		sawHead: j.judgeHeadByLevel,
	}
	for _, d := range j.deeds {
		if judge := judges[d.Do]; judge != nil && d.Received < j.end {
			judge(f, d)
		}
	}
	j.judgePushes(f)
	j.judgeCalls(f)
	j.judgeFailsafe(f)
	j.judgeReleases(f)
}

// shownBefore reports whether the last status before a moment gave a block a level.
func (j *judge) shownBefore(b *block, level api.Level, at moment) bool {
	i := j.before(at)
	return i >= 0 && j.find(j.heads(j.statuses[i], b.Chain).At(level)).covers(b)
}

// mayBeLive and surelyLive bound what a validator can hold of a block during a call.
func mayBeLive(b *block, d *deed) bool { return b.born <= d.Received && d.Sent <= b.undone }

func (j *judge) surelyLive(b *block, level api.Level, d *deed) bool {
	made := func(n *notice) bool { return history.At(n.Time) <= d.Received }
	return j.shownBefore(b, level, d.Sent) && !slices.ContainsFunc(j.named[b], made)
}

func (j *judge) judgeListedRoutes(f findings, d *deed) {
	listed := func(from, to int) api.RouteStatus {
		route := api.Route{From: j.run.Chains[from].ID, To: j.run.Chains[to].ID}
		if i := slices.IndexFunc(d.Routes, func(r api.RouteStatus) bool { return r.Route == route }); i >= 0 {
			return d.Routes[i]
		}
		return api.RouteStatus{MinLevel: api.LocalUnsafe}
	}
	for _, set := range j.routes {
		got := listed(set.Route.From, set.Route.To).MinLevel
		if j.inForce(set, history.Attempt{Sent: d.Sent, Received: d.Received}) && f.broke(ruleListed, got == set.MinLevel) {
			f.say(ruleListed, d.Sent, "validator %d lists %v, and not %v", d.Validator, got, set.MinLevel)
		}
	}
	least, most := j.exposed(d)
	for from := range j.run.Chains {
		for to := range j.run.Chains {
			route, got := history.Route{From: from, To: to}, int(listed(from, to).Exposed)
			if got+most[route] > 0 && f.broke(ruleExposed, least[route] <= got && got <= most[route]) {
				f.say(ruleExposed, d.Sent, "validator %d counts %d on %+v, and not %d to %d",
					d.Validator, got, route, least[route], most[route])
			}
		}
	}
}

// exposed bounds the exposed messages of each route during a call.
func (j *judge) exposed(d *deed) (least, most map[history.Route]int) {
	least, most = map[history.Route]int{}, map[history.Route]int{}
	for _, b := range j.all {
		if !mayBeLive(b, d) || j.shownBefore(b, api.CrossSafe, d.Sent) {
			continue
		}
		surely := j.surelyLive(b, api.CrossUnsafe, d) && !b.level[api.CrossSafe].meets(0, d.Received)
		for _, c := range b.Consumed {
			route := history.Route{From: c.Chain, To: b.Chain}
			if most[route]++; surely {
				least[route]++
			}
		}
	}
	return least, most
}

func asStatus(d *deed) *history.Status {
	s := &history.Status{Validator: d.Validator, Sent: d.Received, Received: d.Received}
	s.Status.Halts, s.Status.Notice = d.Heads.Halts, d.Heads.Notice
	for _, c := range d.Heads.Chains {
		s.Status.Chains = append(s.Status.Chains, api.ChainStatus{ChainID: c.ChainID, Heads: c.Heads})
	}
	return s
}

func (j *judge) judgePushes(f findings) {
	type subscription struct {
		validator int
		began     moment
	}
	pushes, ends := map[subscription][]*history.Status{}, map[subscription]moment{}
	for _, d := range j.done(sawHeads) {
		if s := (subscription{d.Validator, d.Sent}); d.Heads == nil {
			ends[s] = min(d.Received, j.end)
		} else if d.Received < j.end {
			pushes[s], ends[s] = append(pushes[s], asStatus(d)), j.end
		}
	}
	for s, list := range pushes {
		j.judgePushedHeads(f, list, s.began)
		j.judgePromptness(f, list, s.validator, span{list[0].Received, ends[s]})
	}
}

// judgePushedHeads holds one subscription to the rules for statuses, and counts what they find under its own.
func (j *judge) judgePushedHeads(f findings, pushes []*history.Status, began moment) {
	found := findings{}
	for c := range j.run.Chains {
		for _, level := range api.Levels {
			var earlier *history.Status
			for _, s := range pushes {
				head := j.heads(s, c).At(level)
				if b := j.find(head); b != nil {
					j.claim(found, "a push", s.Validator, b, level, began, s.Received)
					if earlier != nil {
						j.judgeFall(found, earlier, s, j.find(j.heads(earlier, c).At(level)), b, level)
					}
					earlier = s
				} else if head != nil && found.broke(ruleSupported, false) {
					found.say(ruleSupported, s.Received, "validator %d pushes %v, which was never built", s.Validator, head)
				}
			}
		}
	}
	for _, t := range found {
		f.add(findings{rulePushedTrue: t})
	}
}

func (j *judge) judgeHeadByLevel(f findings, d *deed) {
	b := j.find(d.Block)
	j.claim(f, "belay_block", d.Validator, b, d.Level, d.Sent, d.Received)
	hasLevel := func(x *block) bool { return j.surelyLive(x, d.Level, d) }
	if f.broke(ruleHeadByLevel, mayBeLive(b, d) && !slices.ContainsFunc(j.at[place{b.Chain, b.Number + 1}], hasLevel)) {
		f.say(ruleHeadByLevel, d.Sent, "validator %d gives %v as the %v head", d.Validator, b, d.Level)
	}
}

// pushedParts lists, in a fixed order, the things that both a status and a push say.
func (j *judge) pushedParts(s *history.Status) []string {
	var halts []hexutil.Uint64
	for _, h := range s.Status.Halts {
		halts = append(halts, h.Number)
	}
	parts := []string{fmt.Sprint("notice ", s.Status.Notice), fmt.Sprint("halts ", halts)}
	for c := range j.run.Chains {
		for _, level := range api.Levels {
			parts = append(parts, fmt.Sprint("chain-", c, " ", level, " ", j.heads(s, c).At(level)))
		}
	}
	return parts
}

func (j *judge) judgePromptness(f findings, pushes []*history.Status, v int, open span) {
	current := map[string]spans{} // when each part was in the latest push
	for i, s := range pushes {
		until := never
		if i+1 < len(pushes) {
			until = pushes[i+1].Received
		}
		for _, part := range j.pushedParts(s) {
			current[part] = append(current[part], span{s.Received, until})
		}
	}
	var since map[string]moment // since when every status has had each part
	var last moment
	for _, s := range j.statuses {
		if s.Validator != v || s.Sent < open.from || s.Received > open.to {
			continue
		}
		unbroken, next := s.Received-last < second/4, map[string]moment{}
		for _, part := range j.pushedParts(s) {
			if next[part] = s.Received; !unbroken || since[part] == 0 {
				continue
			}
			next[part] = since[part]
			if s.Sent-since[part] >= second && f.broke(rulePushed, current[part].meets(s.Sent-second, s.Received)) {
				f.say(rulePushed, s.Sent, "validator %d has shown %s since %s, and pushes otherwise", v, part, j.s(since[part]))
			}
		}
		since, last = next, s.Received
	}
}

// judgeTransfer relies on each block's having one transaction, with the block's hash.
func (j *judge) judgeTransfer(f findings, d *deed) {
	r, b := d.Transfer, j.blocks[d.Transfer.Hash]
	var kept bool
	switch r.Standing {
	case api.Live:
		kept = mayBeLive(b, d)
	case api.RolledBack, api.InvalidBlock:
		kept = !j.stood(b, d.Sent, d.Received)
	default:
		wasListed := func(n *notice) bool { return n.received < d.Sent && j.replacedBy(n)[b] }
		kept = r.Incomplete || (!j.shownBefore(b, api.LocalUnsafe, d.Sent) && !slices.ContainsFunc(j.named[b], wasListed))
	}
	if r.Block != nil {
		kept = kept && r.Block.Block.Hash == b.Hash && (r.Incomplete || len(r.Messages) == len(b.Logs) || r.Next > 0)
		if r.Standing == api.Live && r.Block.Level != 0 {
			j.claim(f, "belay_transaction", d.Validator, b, r.Block.Level, d.Sent, d.Received)
		}
	}
	for _, m := range r.Messages {
		if m.Role == api.Sent && m.Message != nil {
			sent := history.MessageOf(b.Chain, *m.Message)
			kept = kept && slices.Contains(j.holders(sent), b)
			j.judgeDeliveries(f, d, b, sent, m.Deliveries)
		}
	}
	if f.broke(ruleTransfer, kept) {
		f.say(ruleTransfer, d.Sent, "validator %d calls the transaction of %v %s, with %d messages; incomplete: %v",
			d.Validator, b, r.Standing, len(r.Messages), r.Incomplete)
	}
}

func (j *judge) judgeDeliveries(f findings, d *deed, source *block, m history.Message, listed []api.Delivery) {
	others := len(listed)
	for _, b := range source.users {
		if !slices.ContainsFunc(b.Consumed, func(c history.Consumed) bool { return c.Message == m }) {
			continue
		}
		id := j.run.Chains[b.Chain].ID
		delivery := api.Delivery{ChainID: id, Transaction: b.Hash, Block: api.Block{Number: b.Number, Hash: b.Hash}}
		unsearched := d.Transfer.Incomplete && slices.Contains(d.Transfer.UnsearchedChains, id)
		has, kept := slices.Contains(listed, delivery), unsearched || !j.surelyLive(b, api.LocalUnsafe, d)
		if has {
			others, kept = others-1, mayBeLive(b, d)
		}
		if (has || d.Transfer.Standing == api.Live) && f.broke(ruleDeliveries, kept) {
			f.say(ruleDeliveries, d.Sent, "validator %d lists %v for log %d of %v: %v", d.Validator, b, m.LogIndex, source, has)
		}
	}
	if others > 0 && f.broke(ruleDeliveries, false) {
		f.say(ruleDeliveries, d.Sent, "validator %d lists too much for log %d of %v: %v",
			d.Validator, m.LogIndex, source, listed)
	}
}

func (j *judge) replacedBy(n *notice) map[*block]bool {
	blocks := map[*block]bool{}
	for _, fall := range n.Chains {
		for b := j.find(fall.LastReplaced); b.covers(j.find(fall.FirstReplaced)); b = b.parent() {
			blocks[b] = true
		}
	}
	return blocks
}

func (j *judge) judgeUndone(f findings, d *deed) {
	i := slices.IndexFunc(j.notices, func(n *notice) bool { return uint64(n.Number) == d.Number })
	missing, kept := j.replacedBy(j.notices[i]), true
	for _, listed := range d.Undone.Blocks {
		b := j.find(&listed.Block)
		if listed.Unavailable == 0 {
			kept = kept && missing[b] && slices.Equal(listed.Transactions, []common.Hash{b.Hash})
			delete(missing, b)
		}
	}
	if f.broke(ruleUndoneList, kept && (len(missing) == 0 || d.Undone.Incomplete)) {
		f.say(ruleUndoneList, d.Sent, "validator %d lists %v for notice %d, and lacks %v",
			d.Validator, d.Undone.Blocks, d.Number, slices.Collect(maps.Keys(missing)))
	}
}

func (j *judge) judgeCalls(f findings) {
	calls := j.done(called)
	for _, c := range calls {
		rule, kept := ruleRole, c.Code != api.CodeUnauthorized
		if c.Misspelt {
			rule, kept = ruleMisspelt, c.Code == api.CodeMalformed
		} else if !slices.Contains(mayCall[c.Method], c.Role) {
			kept = c.Received == 0 && (c.Code == 0 || c.Code == api.CodeUnauthorized)
		}
		if (c.Received != 0 || c.Code != 0) && f.broke(rule, kept) {
			f.say(rule, c.Sent, "validator %d gave the code %d to %s by the role %s", c.Validator, c.Code, c.Method, c.Role)
		}
	}
	texts := map[hexutil.Uint64]string{}
	for _, view := range j.done(sawActs) {
		acts := map[string][]api.RecordedAct{}
		for _, act := range view.Acts {
			acts[act.Reason] = append(acts[act.Reason], act)
			if was, seen := texts[act.Number]; seen && f.broke(ruleActs, was == fmt.Sprint(act)) {
				f.say(ruleActs, view.Sent, "validator %d has %v in the place of %s", view.Validator, act, was)
			}
			texts[act.Number] = fmt.Sprint(act)
		}
		for _, c := range calls {
			judgeActsOf(f, c, view, acts[c.Name])
		}
	}
}

// judgeActsOf looks for one call in one reading of the record. A resume or a route's level may have changed nothing.
func judgeActsOf(f findings, c, view *deed, acts []api.RecordedAct) {
	acked := c.Received != 0 && c.Received < view.Sent
	changed := slices.Contains(view.On, c.Name) || (acked && (c.Method == "admin_halt" || c.Method == "admin_issueKey"))
	rule, kept := ruleActs, len(acts) == 1 && acts[0].Method == c.Method && acts[0].Credential == credentialOf(c.Role)
	if !slices.Contains(mayCall[c.Method], c.Role) && c.Sent < view.Sent {
		rule, kept = ruleRole, !changed && len(acts) == 0
	} else if c.Misspelt && c.Sent < view.Sent {
		rule, kept = ruleMisspelt, !changed && len(acts) == 0
	} else if !changed {
		return
	}
	if f.broke(rule, kept) {
		f.say(rule, view.Sent, "validator %d has the acts %v for %s, which was %s by the role %s; it changed something: %v",
			view.Validator, acts, c.Name, c.Method, c.Role, changed)
	}
}

func (j *judge) judgeService(f findings, upgrade *deed) {
	moments := []moment{upgrade.Sent, upgrade.Received}
	for _, d := range j.done(served) {
		if upgrade.Sent < d.Received && d.Received < upgrade.Received {
			moments = append(moments, d.Received)
		}
	}
	slices.Sort(moments)
	for i, at := range moments[1:] {
		gap := at - moments[i]
		f.of(ruleService).worst = max(f.of(ruleService).worst, gap)
		if f.broke(ruleService, gap <= second) {
			f.say(ruleService, moments[i], "no voter said valid for %s", seconds(gap))
		}
	}
}

func (j *judge) judgeReplacement(f findings, d *deed) {
	b := j.find(d.Block)
	ordered := func(n *notice) bool { return history.At(n.Time) <= d.Sent && slices.Contains(n.first, b) }
	if f.broke(ruleReplaced, slices.ContainsFunc(j.named[b], ordered)) {
		f.say(ruleReplaced, d.Sent, "the agent replaced %v", b)
	}
}

// judgeReleases leaves out only the first hold after each start of the agent, in which it "lets through the heights that
// the batcher may have had". A block counts when the batcher is first shown it.
func (j *judge) judgeReleases(f findings) {
	const hold = 3 * second
	shown, started := map[*block]bool{}, never
	for _, d := range j.done(released) {
		restarted := func(e *history.Event) bool {
			return e.Do == "kill" && e.Node == agentOfB && started < e.Start && e.Start < d.Received
		}
		b := j.find(d.Block)
		if b == nil {
			continue
		}
		if started == never || slices.ContainsFunc(j.events, restarted) {
			started = d.Received
		}
		if !shown[b] && b.born > started+hold && f.broke(ruleHeld, d.Received-b.born >= hold) {
			f.say(ruleHeld, d.Sent, "the batcher was shown %v after %s", b, seconds(d.Received-b.born))
		}
		shown[b] = true
	}
}

// barred says why a chain may surely not consume a message throughout a call, or nothing.
func (j *judge) barred(m history.Message, d *deed) string {
	sources := j.sources(m)
	if len(sources) == 0 || sources[0].tainted {
		return "it rests on a forgery"
	}
	if sources[0].undone < d.Sent {
		return "a notice undid it at " + j.s(sources[0].undone)
	}
	for _, h := range j.halted {
		if h.Acked < d.Sent && d.Received < h.until && h.covers(m.Chain, d.Chain) {
			return "it was halted at " + j.s(h.Acked)
		}
	}
	for _, set := range j.routes {
		applies := carries(set.Route, m.Chain, d.Chain) && j.inForce(set, history.Attempt{Sent: d.Sent, Received: d.Received})
		if applies && set.MinLevel > api.LocalUnsafe && !sources[0].level[set.MinLevel].meets(0, d.Received) {
			return "it is below the level that its route got at " + j.s(set.Acked)
		}
	}
	return ""
}

func (j *judge) judgeUnbarred(f findings, rule string, m history.Message, d *deed) {
	if why := j.barred(m, d); f.broke(rule, why == "") {
		f.say(rule, d.Sent, "a call of %s let %+v pass, though %s", seconds(d.Received-d.Sent), m, why)
	}
}

func (j *judge) judgeAdmission(f findings, d *deed) { j.judgeUnbarred(f, ruleAdmitted, *d.Message, d) }

func (j *judge) judgeSealed(f findings, d *deed) {
	for _, c := range j.find(d.Block).Consumed {
		j.judgeUnbarred(f, ruleSealed, c.Message, d)
	}
}

// judgeFailsafe takes each poll that says "off" to vouch for all that was admitted since the last that said "on".
func (j *judge) judgeFailsafe(f findings) {
	var emptied moment
	admissions := j.done(admitted)
	for _, poll := range j.done(polled) {
		if poll.Got == "true" {
			emptied = poll.Received
		}
		for _, a := range admissions {
			if emptied < a.Received && a.Received < poll.Sent {
				j.judgeUnbarred(f, ruleFailsafe, *a.Message, poll)
			}
		}
	}
}

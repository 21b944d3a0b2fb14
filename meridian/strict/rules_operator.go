package main

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// The rules about restores, members, keys and added chains. All of rules.go holds in those scenes too.
const (
	ruleFinalKept     = "P2 P8 no notice replaces a block that was shown as finalized"
	ruleFinalRestored = "P2 P41 a restore shows no lower finalized head"
	ruleLedger        = "P7 P13 P14 a halt or key that was acknowledged stays in force"
	ruleGate          = "P8 P61 the gate orders no rebuild of a sound block, or below a finalized one"
	ruleEnded         = "P14 P36 P56 a halt or key that has ended stays so, and one request gives one"
	ruleAutomatic     = "P37 one automatic halt for each incident"
	ruleCaughtUp      = "P38 P41 the truth at every level, 20 s after a confirmation and the last fault"
	ruleAwaits        = "P41 halted, no heads and only voids, until the confirmation"
	ruleRestoredHalt  = "P34 P41 never valid until a restore's halt is resumed"
	ruleCursor        = "P41 P62 a cursor from before a restore is right, or gets an error"
	ruleOwed          = "P61 a rebuild stays owed until it is obeyed"

	// These are expectations: the operator records what a command gave, beside what the documents say that it gives.
	ruleContradiction = "P26 a contradiction of finality halts"
	ruleCommands      = "P41 backup, restore, recover and confirm work as documented"
	ruleMembers       = "P42 members change wholly or not at all; too few, and a removed name, are refused"
	ruleRefuses       = "P43 a validator refuses another's folder, or another network"
	ruleIndex         = "P44 a damaged index calls no true log invalid, and is repaired"
	ruleRation        = "P58 clients' reads of a node are rationed"
	ruleTLS           = "P57 a cluster works over the certificates that init and renew wrote"
	ruleOldLogs       = "P65 every final log can be checked"
	ruleAdds          = "P66 init, chains add and nodes replace work on a live network"
	ruleOversize      = "P55 an oversize block stays local-unsafe, with an alert, and memory stays within its bound"
	ruleClients       = "P67 the Go and TypeScript clients fail closed, and miss no rebuild"
	ruleExposure      = "P60 an exposure is exact, and changes nothing"
	ruleRing          = "P59 a notice's ring is the cycle"
	ruleKept          = "P62 the last 4,096 notices are polled and pushed, and an older cursor gets -32010"
	ruleAnnounced     = "P20 P50 an announcement does what its reply says, once; nextNotice invalidates a late consumer"
	ruleTakeover      = "P14 P41 given-up voters fall silent before the new cluster is confirmed or halts"
	ruleCopied        = "P14 P41 a restore has every notice of the store's copy"
	ruleUpgraded      = "P43 an earlier release's folders open whole, with the same notices"
	ruleStream        = "P70 each check on the stream gets exactly one answer"
	ruleOverload      = "P53 P71 a flood on the stream refuses no sequencer's check, and delays no halt by 2 s"
	ruleUnsent        = "P4 P50 P72 unsent blocks fall within 300 ms, unless their batch has been read"
	ruleCleanRestart  = "P39 P75 service is back within 5 s of a clean restart beside a dead voter"
	ruleSkip          = "P76 beside a dead voter, one that crashes serves in 5 s; after a reboot or a lost disk it waits, or needs the operator's word"
	ruleAdmin         = "P36 P39 with a quorum, an operator's call is acknowledged and a validator gets ready"
)

var expectations = []string{
	ruleContradiction, ruleCommands, ruleMembers, ruleRefuses, ruleIndex, ruleRation, ruleTLS, ruleOldLogs, ruleAdds,
	ruleOversize, ruleClients, ruleExposure, ruleRing, ruleKept, ruleAnnounced, ruleTakeover, ruleCopied, ruleUpgraded,
	ruleStream, ruleOverload, ruleUnsent, ruleCleanRestart, ruleSkip, ruleAdmin,
	ruleRemembered, ruleSecrets, ruleActivated, ruleObeys, ruleDeposits, ruleHolders, ruleNoQuorum,
}

func (j *judge) judgeOperations(f findings) {
	j.judgeFinalKept(f)
	j.judgeAwaits(f)
	j.judgeCursors(f)
	j.judgeGates(f)
	j.judgeLedger(f)
	j.judgeAutomaticHalts(f)
	j.judgeFeatures(f)
	for _, d := range j.done(expected) {
		if f.broke(d.Rule, d.Got == d.Want) {
			f.say(d.Rule, d.Sent, "%s: got %s, want %s", d.Name, d.Got, d.Want)
		}
	}
}

func (j *judge) judgeFinalKept(f findings) {
	highest := make([]*block, len(j.run.Chains))
	for _, s := range j.statuses {
		highest = slices.Clone(highest)
		for c := range highest {
			if b := j.find(j.heads(s, c).Finalized); b != nil && !highest[c].covers(b) {
				highest[c] = b
			}
		}
		j.final = append(j.final, highest)
	}
	for _, n := range j.notices {
		for _, b := range n.first {
			if final := j.finalBefore(b.Chain, min(n.received, history.At(n.Time))); f.broke(ruleFinalKept, !final.covers(b)) {
				f.say(ruleFinalKept, n.received, "notice %d (%s) replaces %v, though %v was finalized", n.Number, n.Cause, b, final)
			}
		}
	}
}

// finalBefore returns the highest finalized head that anyone had been shown, or nil.
func (j *judge) finalBefore(chain int, at moment) *block {
	if i := j.before(at); i >= 0 {
		return j.final[i][chain]
	}
	return nil
}

func (j *judge) judgeAwaits(f findings) {
	for _, e := range j.events {
		if e.Do != disaster {
			continue
		}
		for _, s := range j.statuses {
			if s.Sent < e.Applied || s.Received > e.Lifted {
				continue
			}
			halted := slices.ContainsFunc(s.Status.Halts, func(h api.Halt) bool { return h.ChainID == (api.Halt{}).ChainID })
			heads := slices.ContainsFunc(s.Status.Chains, func(c api.ChainStatus) bool { return c.Heads != api.Heads{} })
			if f.broke(ruleAwaits, halted && !heads) {
				f.say(ruleAwaits, s.Sent, "validator %d: halted %v, shows heads %v", s.Validator, halted, heads)
			}
		}
		for _, n := range j.notices {
			if e.Applied < history.At(n.Time) && n.received < e.Lifted && f.broke(ruleAwaits, n.Cause == api.CauseVoided) {
				f.say(ruleAwaits, n.received, "notice %d (%s) came before the confirmation", n.Number, n.Cause)
			}
		}
	}
}

// whenClosed lists the stretches from each restore until the operator began to lift its halt.
func (r *record) whenClosed() (closed spans) {
	for _, d := range r.deeds {
		if d.Do == wentBack || d.Do == reopened {
			closed.set(d.Do == wentBack, d.Sent)
		}
	}
	return closed
}

func (j *judge) judgeRestoredAnswer(f findings, a history.Attempt) {
	if j.closed.holds(a.Sent, a.Received) && f.broke(ruleRestoredHalt, a.Answer.Verdict != api.Valid) {
		f.say(ruleRestoredHalt, a.Sent, "validator %d said valid", a.Validator)
	}
}

func (j *judge) judgeCursors(f findings) {
	for _, d := range j.done(sawCursor) {
		// To be right it must lead, with no gap, to this era's latest notice. The texts are compared by ruleSame.
		last, gapless := d.Number, true
		for _, number := range d.Notices {
			last, gapless = number, gapless && number == last+1
		}
		due, most := j.noticesBefore(d.Sent), j.noticesBefore(j.eraEnd(d.Sent)-1)
		if f.broke(ruleCursor, d.Got != "" || gapless && due <= last && last <= most) {
			f.say(ruleCursor, d.Sent, "validator %d gave %v after %d, and no error, when the latest was %d", d.Validator, d.Notices, d.Number, due)
		}
	}
}

func (j *judge) judgeGates(f findings) {
	for _, d := range j.done(sawGate) {
		kept := true
		if d.Rebuild != nil {
			first, on, final := j.find(&d.Rebuild.FirstReplaced), j.find(&d.Rebuild.RebuildOn), j.finalBefore(d.Chain, d.Sent)
			kept = first != nil && !j.stood(first, d.Sent, d.Received) && (final == nil || on.covers(final))
		}
		if f.broke(ruleGate, kept) {
			f.say(ruleGate, d.Sent, "validator %d tells chain-%d to rebuild on %v; finalized was %v", d.Validator, d.Chain, j.find(&d.Rebuild.RebuildOn), j.finalBefore(d.Chain, d.Sent))
		}
		for _, n := range j.notices {
			for _, fall := range n.Chains {
				b := j.find(fall.FirstReplaced)
				owed := b != nil && b.Chain == d.Chain && b.dead != nil && fall.RebuildOn != nil && b.onBranch.holds(n.received, d.Received)
				if owed && n.received < d.Sent && n.era == j.era(d.Sent) && f.broke(ruleOwed, d.Rebuild != nil) {
					f.say(ruleOwed, d.Sent, "validator %d shows no rebuild, though notice %d replaced %v and the chain is still on it", d.Validator, n.Number, b)
				}
			}
		}
	}
}

// holds reports whether the cluster must have had a deed at a moment. A restore keeps what its backup had.
// A recovery keeps all, as in each scene a disk survives that held everything.
func (j *judge) holds(d *deed, at moment) bool {
	for _, restore := range slices.Backward(j.done(wentBack)) {
		if restore.Sent < at && restore.Name != "" && d.Sent < restore.Sent {
			backups := j.done(backedUp)
			i := slices.IndexFunc(backups, func(b *deed) bool { return b.Name == restore.Name })
			return i >= 0 && j.holds(d, backups[i].Sent)
		}
	}
	return d.Received != 0 && d.Received < at
}

func (j *judge) judgeLedger(f findings) {
	beginnings, ends := j.done(began), j.done(ended)
	for _, view := range j.done(sawLedger) {
		for _, name := range view.Asked {
			held := func(d *deed) bool { return d.Name == name && j.holds(d, view.Sent) }
			endAsked := slices.ContainsFunc(ends, func(d *deed) bool { return d.Name == name && d.Sent <= view.Received })
			count := len(slices.DeleteFunc(slices.Clone(view.On), func(on string) bool { return on != name }))
			if slices.ContainsFunc(beginnings, held) && !endAsked && f.broke(ruleLedger, count > 0) {
				f.say(ruleLedger, view.Sent, "validator %d has lost %s", view.Validator, name)
			}
			if f.broke(ruleEnded, count == 0 || count == 1 && !slices.ContainsFunc(ends, held)) {
				f.say(ruleEnded, view.Sent, "validator %d has %s in force, %d times", view.Validator, name, count)
			}
		}
	}
}

// judgeAutomaticHalts allows a halt the 20 s of recovery, as validators die around each incident.
func (j *judge) judgeAutomaticHalts(f findings) {
	for _, limit := range j.done(limited) {
		incidents := func(before moment) (count uint64) {
			for _, n := range j.notices {
				if n.BlocksReplaced() >= limit.Number && history.At(n.Time) < before {
					count++
				}
			}
			return count
		}
		for _, view := range j.done(sawLedger) {
			least, most := incidents(view.Sent-20*second), incidents(view.Received)
			if view.Name == "halts" && most > 0 && f.broke(ruleAutomatic, least <= view.Number && view.Number <= most) {
				f.say(ruleAutomatic, view.Sent, "validator %d has %d automatic halts, for %d incidents", view.Validator, view.Number, most)
			}
		}
	}
}

package main

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func eachRoute(change func(*api.RouteStatus)) func(*record) {
	return alter(sawRoutes, func(_ *record, d *deed) {
		for i := range d.Routes {
			change(&d.Routes[i])
		}
	})
}

func eachPush(change func(*api.HeadsUpdate)) func(*record) {
	return alter(sawHeads, func(_ *record, d *deed) {
		if d.Heads != nil && len(d.Heads.Chains) > 0 {
			change(d.Heads)
		}
	})
}

func eachMessage(change func(*api.MessageReport)) func(*record) {
	return alter(sawTransfer, func(_ *record, d *deed) {
		for i := range d.Transfer.Messages {
			change(&d.Transfer.Messages[i])
		}
	})
}

// sealWithPool has the sequencer get the block that its node first built, in the place of the one with only deposits.
func sealWithPool(r *record, d *deed) {
	parent := parentOf(r, d.Block).Hash
	isFull := func(b *history.Block) bool { return b.Parent == parent && len(b.Consumed) > 0 }
	if i := slices.IndexFunc(r.blocks, isFull); i >= 0 {
		d.Block.Hash = r.blocks[i].Hash
	}
}

// featureLies need the records of the scenes for P79 to P90.
var featureLies = []lie{
	{"each route counts one message more", []string{ruleExposed}, eachRoute(func(r *api.RouteStatus) { r.Exposed++ })},
	{"each route counts half its messages", []string{ruleExposed}, eachRoute(func(r *api.RouteStatus) { r.Exposed /= 2 })},
	{"no route has a level", []string{ruleListed}, eachRoute(func(r *api.RouteStatus) { r.MinLevel = api.LocalUnsafe })},
	{"each push calls A's newest block cross-safe", []string{rulePushedTrue}, eachPush(func(u *api.HeadsUpdate) {
		u.Chains[0].Heads.CrossSafe = u.Chains[0].Heads.LocalUnsafe
	})},
	{"no push has a notice", []string{rulePushedTrue, rulePushed}, eachPush(func(u *api.HeadsUpdate) { u.Notice = 0 })},
	{"no push has a halt", []string{rulePushed}, eachPush(func(u *api.HeadsUpdate) { u.Halts = nil })},
	{"every transaction is live", []string{ruleTransfer}, alter(sawTransfer, func(_ *record, d *deed) {
		d.Transfer.Standing = api.Live
	})},
	{"an undone transaction is unknown", []string{ruleTransfer}, alter(sawTransfer, func(_ *record, d *deed) {
		if d.Transfer.Standing != api.Live {
			d.Transfer = &api.TransactionReport{Hash: d.Transfer.Hash, Standing: "unknown"}
		}
	})},
	{"nothing is delivered", []string{ruleDeliveries}, eachMessage(func(m *api.MessageReport) { m.Deliveries = nil })},
	{"each message has a made-up delivery", []string{ruleDeliveries}, eachMessage(func(m *api.MessageReport) {
		m.Deliveries = append(m.Deliveries, api.Delivery{})
	})},
	{"belay_undone leaves out a block", []string{ruleUndoneList}, alter(sawUndone, func(_ *record, d *deed) {
		d.Undone.Blocks = d.Undone.Blocks[min(1, len(d.Undone.Blocks)):]
	})},
	{"every caller had the role read", []string{ruleRole}, alter(called, func(_ *record, d *deed) {
		d.Role = api.RoleRead
	})},
	{"the newest act is missing", []string{ruleActs}, alter(sawActs, func(_ *record, d *deed) { d.Acts = d.Acts[1:] })},
	{"an upgrade began 2 s sooner", []string{ruleService}, alter(upgraded, func(_ *record, d *deed) {
		d.Sent -= 2 * second
	})},
	{"the agent goes back a block too far", []string{ruleReplaced}, alter(replaced, func(r *record, d *deed) {
		d.Block = parentOf(r, d.Block)
	})},
	{"each message was admitted 4 s later", []string{ruleAdmitted}, alter(admitted, func(_ *record, d *deed) {
		d.Sent, d.Received = d.Sent+4*second, d.Received+4*second
	})},
	{"the failsafe is never on", []string{ruleFailsafe}, alter(polled, func(_ *record, d *deed) { d.Got = "false" })},
	{"the agent lets every block be sealed", []string{ruleSealed}, alter(sealed, sealWithPool)},
	{"each head was asked for as local-unsafe", []string{ruleHeadByLevel}, alter(sawHead, func(_ *record, d *deed) {
		d.Level = api.LocalUnsafe
	})},
	{"every call was misspelt", []string{ruleMisspelt}, alter(called, func(_ *record, d *deed) { d.Misspelt = true })},
	{"blocks are released 1 s sooner", []string{ruleHeld}, alter(released, func(_ *record, d *deed) {
		d.Received -= second
	})},
}

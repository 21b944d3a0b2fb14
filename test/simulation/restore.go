package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/losses"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// quorumLapses is how long the operator waits for a voter that is left running to find that it has no quorum. Until then the command refuses.
const quorumLapses = 3 * time.Second

// restoration is a seed's return to a backup. It comes once the cluster has recovered from
// the storm, for the promises about a restore hold only if the chains have obeyed their notices.
type restoration struct {
	// planned is set if the seed takes backups.
	planned bool
	// backups has all that were taken, and from is the last that was restored.
	backups []backup
	from    backup
	// at is the voter on which the last command ran.
	at *machine
	// count is how many restores have begun, and again is set if another is to follow.
	count int
	again bool
	// recovers is set if the last goes on from a voter's log, which from then describes.
	recovers bool
	// began is when the last one did.
	began time.Duration
	// closed keeps clients out until the judge knows from which number the notices go on.
	closed bool
	// unconfirmed is set until an operator asks to confirm the chains.
	unconfirmed bool
	// waiting is set until they are confirmed.
	waiting bool
	// takeover is the data of the last one's takeover, if its confirmation has asked for that.
	takeover []byte
	// unread has the head that each source had at the confirmation, until a node serves the receipts of one as high.
	unread []*block
	// readAt is when none was left. It is never until then.
	readAt time.Duration
	// unreadUntil is when a chain comes within reach that has been out of it since then.
	unreadUntil time.Duration
}

func (w *world) takeBackup() {
	w.anyVoter().client(func(m *machine) {
		reply := httptest.NewRecorder()
		asked := now()
		status, _ := m.readStatus() // With no answer, nothing is known to be in the backup.
		taken := m.holding(status, asked)
		defer func() {
			if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
				panic(cause)
			}
		}()
		if m.pages["GET /backup"].ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/backup", nil)); reply.Code == http.StatusOK {
			w.note("%s gives a backup", m.name)
			taken.data, taken.disk = reply.Body.Bytes(), m.disk.copy()
			w.restoration.backups = append(w.restoration.backups, taken)
		}
	})
}

func (w *world) wantsRestore() bool {
	return len(w.restoration.backups) > 0 && (w.restoration.count == 0 || w.restoration.again)
}

// restore stops most voters, and restores any backup on one. The others keep their disks, or lose them. The rest, and readers, may be left running.
func (w *world) restore() {
	r := &w.restoration
	r.from, r.count, r.again = pick(w, r.backups...), r.count+1, r.count < 2 && w.oneIn(3)
	if r.closed, r.unconfirmed, r.waiting = true, true, true; r.count > 1 {
		w.count("path: a restored cluster is restored")
	}
	w.storm.clusterTroubledUntil, w.storm.endsAt = never, now()+quorumLapses
	w.storm.entriesLost, r.began, r.readAt, r.takeover = true, now(), never, nil
	w.fitHorizonToBacklog()
	at, spare, wait := w.chooseWayBack(), (len(w.voters())-1)/2, time.Duration(0)
	for _, m := range w.machines {
		if !m.voter && m.process != nil && w.oneIn(2) {
			w.count("path: a reader runs through a restore")
		} else if m != at && m.process != nil && spare > 0 && w.oneIn(4) {
			spare, wait = spare-1, quorumLapses
			m.runThroughRestore()
		} else {
			m.stopForRestore(m == at)
		}
		if last := w.chains[len(w.chains)-1]; len(m.config.Network.Chains) < len(w.chains) {
			m.config.Network.Chains = append(slices.Clip(m.config.Network.Chains), last.config())
		}
	}
	r.at = at
	at.getChainsNote()
	w.forgetSinceBackup()
	sched.At(wait, at.runRestore)
}

// getChainsNote has the operator copy another validator's note of the added chains, if this one has none.
func (m *machine) getChainsNote() {
	name := string(notes.Of(&m.config).Chains())
	for _, other := range m.machines {
		if m.ReadNote(name) == nil && other.ReadNote(name) != nil {
			m.notesAt(name)[name] = other.notesAt(name)[name]
		}
	}
}

// runThroughRestore leaves a voter running. It may be paused meanwhile.
func (m *machine) runThroughRestore() {
	m.note("%s is left running", m.name)
	if m.count("path: a voter runs through a restore"); m.oneIn(2) {
		d := m.between(time.Second, 15*time.Second)
		m.pauseFor(d, m.oneIn(2))
	}
}

// runRestore runs the command, and then starts every validator.
func (m *machine) runRestore() {
	w := m.world
	w.note("%s restores the backup; it recovers from its own log instead: %t", m.name, w.restoration.recovers)
	m.newProcess()
	restoring, takes := m.process, w.restoreTakes()
	w.storm.endsAt = now() + takes
	sched.At(takes, func() {
		if m.process == restoring {
			w.violate("recovery", "a restore does not end", "after %v", takes)
		}
	})
	m.process.Go(func() {
		r := recovery.Restoration{Config: m.configured(), Logger: slog.New(tracer{m: m}), Approve: w.approveVoids, Skipped: w.deadChains()}
		err := w.goBack(r)
		for err != nil && w.overcome(err) {
			err = w.goBack(r)
		}
		if err != nil {
			w.violate("durability", "a backup cannot be restored: "+gist(err), "%q", err)
		}
		sched.At(0, func() {
			m.stop()
			w.storm.endsAt = now()
			for _, other := range w.machines {
				other.start()
				w.storm.endsAt = max(w.storm.endsAt, other.hamperedUntil)
			}
			w.awaitRestored()
		})
	})
}

// overcome has the operator wait for a quorum to lapse, or give up a voter with a later log. It reports whether that answers a refusal.
func (w *world) overcome(refusal error) bool {
	if later := w.outranking(refusal); later != nil {
		w.count("path: a voter with a later log is given up")
		sched.At(0, later.stop)
		sched.Sleep(ms)
		return true
	}
	waits := strings.Contains(refusal.Error(), "has a quorum") && slices.ContainsFunc(w.machines, (*machine).mayClaimQuorum)
	if waits {
		sched.Sleep(quorumLapses)
	}
	return waits
}

func (m *machine) mayClaimQuorum() bool {
	return m.process != nil && now() < m.hamperedUntil+quorumLapses
}

// stopForRestore may also take its disk, and set its wall clock to another time.
func (m *machine) stopForRestore(restores bool) {
	if m.stop(); restores || m.oneIn(2) {
		m.disk = disk{}
	}
	if restores && m.restoration.recovers {
		m.disk = m.restoration.from.disk.copy()
	}
	if m.oneIn(4) {
		m.count("path: a wall clock is set wrong at a restore")
		m.wallClockAhead += pick(m.world, -24*time.Hour, -time.Hour, -time.Minute, time.Hour)
		m.setClocksLater(m.between(0, time.Minute))
	}
}

// restoreTakes bounds the command, which no promise times: Recovery's clock runs from its end. It waits for a sign of life of settlement, and then of the chains.
// A voter that wakes meanwhile may still claim a quorum, and the operator then tries again.
func (w *world) restoreTakes() time.Duration {
	slowest := slices.MaxFunc(w.chains, func(a, b *chain) int { return cmp.Compare(a.blockTime, b.blockTime) })
	var paused time.Duration
	for _, m := range w.machines {
		if m.mayClaimQuorum() {
			paused = max(paused, m.hamperedUntil+2*quorumLapses-now())
		}
	}
	return paused + w.settlement.blockTime + slowest.blockTime + 6*time.Second
}

// forgetSinceBackup lets go of what a restore may lose, as it "knows only its copy of the agreed log". What was
// finalized stays, and so does each halt and verdict from before the backup.
func (w *world) forgetSinceBackup() {
	w.judge.halts, w.judge.resumed = nil, nil // Each of those has been resumed.
	if w.judge.lastingSince >= w.restoration.from.takenAt {
		w.judge.lastingSince = 0
	}
	w.judge.endRoutes(func(set *routeLevel) bool { return set.ackedAt >= w.restoration.from.takenAt })
	w.advice = nil
	for _, b := range w.blocks {
		// A restore lists a posted block only if its chain shows another at that height. A dead one could not obey.
		head := b.chain.head
		hasNoRival, couldNotObey := b.everPosted && b != head && b.holds(head), b.chain.dead() && head.holds(b)
		// A restore skips a dead chain, so only a rival's batch could show that it had left a posted block.
		leftNoTrace := b.chain.dead() && b.everPosted && b.parent != nil && !b.hasPostedSibling()
		if b.invalid && b.invalidAt >= w.restoration.from.takenAt && (hasNoRival || couldNotObey || leftNoTrace) {
			b.said = said{}
		}
		if b.level < api.Finalized {
			b.level, b.levelAt = 0, 0
			b.unmatch()
		}
	}
	for _, c := range w.chains {
		if c.left, c.drop = nil, nil; c.abandonedUntil > 0 {
			c.abandonedUntil = never // It may be so in the backup.
		}
	}
}

func (b *block) hasPostedSibling() bool {
	return slices.ContainsFunc(b.parent.children, func(other *block) bool { return other != b && other.everPosted })
}

func (w *world) approveVoids(all []provision.Left) error {
	for _, left := range all {
		b := w.named(left.First)
		w.note("the restore voids %v", b)
		w.count("path: a restore voids a posted block that its chain has left")
		if b.invalid, w.voided = true, append(w.voided, b.Hash); b.chain.head.holds(b) {
			w.violate("containment", "a restore would void a canonical block", "%v", b)
		}
	}
	w.reconsider()
	return nil
}

// awaitRestored reads the restored cluster's first status, and then lets clients in, and confirms the chains a while later.
func (w *world) awaitRestored() {
	m := w.anyVoter()
	if !w.restoration.closed {
		return
	}
	sched.At(300*ms, w.awaitRestored)
	if w.restoration.at.giveUpLaterLogs(); m.opened == nil {
		return
	}
	m.process.Go(func() {
		status, err := m.opened.Status(context.Background())
		if err != nil || !w.restoration.closed {
			return
		}
		w.restoration.closed = false
		m.judgeRestored(status)
		for _, other := range w.machines {
			other.admitClients()
		}
		sched.At(w.between(0, 2*time.Second), w.confirmChains)
	})
}

func (m *machine) judgeRestored(status api.Status) {
	cursor := m.judge.latest()
	m.judge.base, m.judge.notices = uint64(status.Notice), nil
	m.judgeLastingHalt(status, now())
	status.Halts = slices.DeleteFunc(slices.Clone(status.Halts), isLasting)
	if len(status.Halts) == 0 || !status.AwaitsConfirmation {
		m.violate("durability", "a restored cluster is not halted, or does not wait", "%+v", status)
	}
	for _, halt := range status.Halts {
		m.judge.noteHalt(uint64(halt.Number), halt.Scope().Route)
	}
	m.process.Go(func() {
		var refusal *api.Error
		if _, err := m.opened.Notices(context.Background(), cursor); !errors.As(err, &refusal) {
			m.violate("durability", "a cursor from before a restore gets no error", "%d, where the notices go on from %d", cursor, m.judge.base)
		}
	})
}

// beginReading follows the confirmation. The cascade's clock stops "until it has read settlement and every chain to
// their heads". The nodes' own record says when that is.
func (w *world) beginReading() {
	w.restoration.unread = nil
	for _, c := range w.all() {
		if !c.dead() {
			w.restoration.unread = append(w.restoration.unread, c.head)
		}
	}
}

// noteRead is called when a node has served a block's receipts.
func (w *world) noteRead(b *block) {
	r := &w.restoration
	r.unread = slices.DeleteFunc(r.unread, func(head *block) bool { return head.chain == b.chain && head.Number <= b.Number })
	if len(r.unread) == 0 {
		w.endReading()
	}
}

// noteCaughtUp can only start the clock sooner: a cluster that shows every chain's heads has nothing left to read.
func (w *world) noteCaughtUp(status api.Status) {
	unread := func(reported api.ChainStatus) bool {
		return reported.Heads.At(api.Finalized) == nil && !slices.Contains(w.needingTheDead(), w.chainWith(reported.ChainID))
	}
	if w.restoration.readAt == never && !slices.ContainsFunc(status.Chains, unread) {
		w.endReading()
	}
}

func (w *world) endReading() {
	if r := &w.restoration; r.readAt == never && !r.waiting {
		w.note("the restored cluster has read the chains")
		r.readAt = now()
	}
}

func (w *world) confirmChains() {
	w.restoration.unconfirmed = false
	var giveUp []string
	w.insist(func(m *machine) error {
		status, err := m.readStatus()
		if err != nil || !status.AwaitsConfirmation {
			return err
		}
		request := api.ConfirmRequest{VotersStopped: true, GiveUp: giveUp}
		// This operator keeps every abandon, even one that had ended.
		for _, c := range status.Chains {
			if c.Abandoned {
				request.StillAbandoned = append(request.StillAbandoned, c.ChainID)
			}
		}
		err = m.validator.ConfirmChains(context.Background(), request)
		giveUp = append(giveUp, losses.Codes(err)...)
		w.postIfAsked(err)
		return err
	}, func() {
		w.note("the chains are confirmed")
		w.count(map[bool]string{false: "path: a backup is restored", true: "path: a cluster is recovered"}[w.restoration.recovers])
		w.restoration.waiting, w.storm.clusterTroubledUntil, w.storm.endsAt = false, now(), max(w.storm.endsAt, now())
		w.beginReading()
		if w.troubleCatchingUp(); w.restoration.again {
			sched.At(w.between(0, quietLasts), w.takeBackup)
		}
		for _, halt := range w.judge.halts {
			sched.At(w.between(0, time.Second), func() { w.resume(halt) })
		}
	})
}

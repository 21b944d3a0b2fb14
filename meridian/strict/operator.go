package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

const (
	reader = 3 // its place among the validators
	// patience is how long an operator repeats a command that is refused, as one may say to try later.
	patience = 45 * sec
)

// An operator runs a cluster with the real commands, as docs/running says, and records what they give.
type operator struct {
	// archiveFlags are for `belay init`, if the scene has a store.
	archiveFlags []string

	*world
	scene      scene
	deeds, log *os.File
	secret     [32]byte
	seats      []int             // the voters
	away       map[string]func() // ends the absence of a validator or chain
	spare      int               // the next validator to join
	count      int               // makes names unique
	settings   string            // further lines for each file that init writes
	stuck      error
	interrupt  func() // if set, it runs beside the next change of voters, which is then repeated until it is done

	// The world's lock guards these.
	halts, keys []string
	cursors     []uint64
}

// operate plays a scene, lets the cluster recover, and asks it for old logs.
func operate(w *world, s scene) error {
	o := &operator{
		world: w, scene: s, seats: []int{0, 1, 2}, spare: reader + 1, away: map[string]func(){},
		deeds: must(os.Create(filepath.Join(w.dir, deedsFile))), log: must(os.Create(filepath.Join(w.dir, "operator.log"))),
	}
	w.names = []string{"validator-0", "validator-1", "validator-2", "reader-0", "validator-3", "validator-4", "validator-5", "validator-6"}
	for _, name := range w.names {
		o.leave(name)
	}
	over := make(chan struct{})
	go func() {
		defer close(over)
		s.operate(o)
		time.Sleep(24 * sec)
		o.askForOldLogs()
	}()
	<-over
	for name, end := range o.away {
		w.do(func() { delete(w.commands, name) })
		end()
	}
	return o.stuck
}

func (o *operator) write(d deed) { must(o.deeds.Write(append(must(json.Marshal(d)), '\n'))) }

func (o *operator) expect(rule, what string, got, want any) {
	o.write(deed{Do: expected, Sent: history.Now(), Received: history.Now(), Rule: rule, Name: what, Got: fmt.Sprint(got), Want: fmt.Sprint(want)})
}

// insist repeats something until it works. If it never does, that breaks the rule, and the operator does no more.
func (o *operator) insist(rule, what string, try func() error) {
	err, pause := try(), 20*ms
	for deadline := time.Now().Add(patience); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(pause)
		pause = min(pause*3/2, sec)
	}
	if o.expect(rule, what, err, nil); err != nil {
		runtime.Goexit()
	}
}

// run runs the belay command. Asked whether to void posted blocks, it says yes only if their chains were told to leave them all.
func (o *operator) run(args ...string) error {
	said, err := o.runTyping("", args)
	if err != nil && strings.Contains(said, "To void them, type yes") && o.wereToldToLeave(said) {
		said, err = o.runTyping("yes\n", args)
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, said[max(0, len(said)-300):])
	}
	return nil
}

func (o *operator) runTyping(typed string, args []string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, o.belay, args...)
	command.Stdin = strings.NewReader(typed)
	said, err := command.CombinedOutput()
	fmt.Fprintf(o.log, "%s $ belay %s\n%s%s%v\n\n", time.Now().Format(time.StampMilli), strings.Join(args, " "), said, typed, err)
	return string(said), err
}

// wereToldToLeave reports whether each block that a question lists was left because a notice said so.
func (o *operator) wereToldToLeave(question string) (told bool) {
	listed := regexp.MustCompile(`0x[0-9a-f]{64}`).FindAllString(question, -1)
	o.do(func() {
		told = len(listed) > 0
		for _, hash := range listed {
			b := o.blocks[common.HexToHash(hash)]
			told = told && slices.ContainsFunc(o.chains, func(c *chain) bool { return slices.ContainsFunc(c.toldToLeave, b.covers) })
		}
	})
	return told
}

func (o *operator) runFor(v int, args ...string) error {
	return o.run(append(args, "--config", o.file(v))...)
}

func (o *operator) command(rule string, v int, args ...string) {
	o.insist(rule, "belay "+strings.Join(args, " "), func() error { return o.runFor(v, args...) })
}

func (o *operator) cluster() string   { return filepath.Join(o.dir, "cluster") }
func (o *operator) file(v int) string { return filepath.Join(o.cluster(), o.names[v], "belay.yaml") }
func (o *operator) disk(v int) string { return filepath.Join(o.cluster(), o.names[v], "data") }

func (o *operator) edit(v int, change func(string) string) {
	must(0, os.WriteFile(o.file(v)+".new", []byte(change(string(must(os.ReadFile(o.file(v)))))), 0o600))
	must(0, os.Rename(o.file(v)+".new", o.file(v)))
}

func (o *operator) unique(kind string) string {
	o.count++
	return fmt.Sprint(kind, "-", o.count)
}

// leave stops a validator, or a chain's node, which is then not missed.
func (o *operator) leave(name string) {
	o.away[name] = o.begin(history.Event{Do: absent, Node: name}, func() { o.stop(name) }, func() {
		if o.commands[name] != nil {
			o.start(name)
		}
	})
}

// join starts a validator for the first time, and has clients use it.
func (o *operator) join(v int) {
	o.edit(v, func(text string) string {
		return regexp.MustCompile(`:8545/\w+`).ReplaceAllString(text, fmt.Sprint(":8545/", v))
	})
	o.instant("join", func() {
		o.commands[o.names[v]], o.asked = []string{o.belay, "serve", "--config", o.file(v)}, append(o.asked, v)
	})
	o.away[o.names[v]]()
	delete(o.away, o.names[v])
	o.watch(v)
	o.watchLedger(v)
}

// kill stops validators, and returns what starts them again.
func (o *operator) kill(validators ...int) (back func()) {
	var ends []func()
	for _, v := range validators {
		name := o.names[v]
		ends = append(ends, o.begin(history.Event{Do: "kill", Node: name}, func() { o.stop(name) }, func() { o.start(name) }))
	}
	for _, v := range validators {
		var exit chan struct{}
		o.do(func() { exit = o.exits[o.names[v]] })
		<-exit
	}
	time.Sleep(200 * ms)
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// init makes a cluster of three voters and a reader, for the chains as they now are.
func (o *operator) init() {
	args := []string{
		"init", o.cluster(), "--yes", "--cluster", "strict", "--voter", o.host(0) + "," + o.host(1) + "," + o.host(2), "--reader", o.host(reader),
		"--settlement", strings.Join(o.S.urls, ","), "--inbox", inbox.Hex(), "--block-time", fmt.Sprint(o.S.id(), "=", o.scene.settlementTime),
	}
	if o.archiveFlags == nil && !o.predatesNoArchive() {
		args = append(args, "--no-archive")
	}
	args = append(args, o.archiveFlags...)
	for _, c := range o.chains {
		if !c.unknown {
			args = append(args, "--chain", strings.Join(c.urls, ","), "--sequencer", c.urls[0], "--block-time", fmt.Sprint(c.id(), "=", blockTime))
		}
	}
	o.insist(ruleAdds, "belay init", func() error { return o.run(args...) })
	o.secret = must(client.ReadSecret(filepath.Join(o.cluster(), "jwt.hex")))
	settings := o.settings
	if o.scene.abandonAfter > 0 {
		settings += fmt.Sprintf("abandon_after: %v\n", o.scene.abandonAfter)
	}
	if o.scene.autoHalt > 0 {
		settings += fmt.Sprintf("auto_halt: {cascade_blocks: %d}\n", o.scene.autoHalt)
		o.write(deed{Do: limited, Number: o.scene.autoHalt})
	}
	for v := range reader + 1 {
		o.edit(v, func(text string) string { return text + settings })
		o.join(v)
	}
	o.awaitReady(ruleTLS, 0, 1, 2, reader)
}

func (o *operator) awaitReady(rule string, validators ...int) {
	for _, v := range validators {
		o.insist(rule, o.names[v]+" is ready", func() error {
			if node := o.node(v); !node.Ready {
				return fmt.Errorf("it is not: %q", node.Problem)
			}
			return nil
		})
	}
}

func (o *operator) node(v int) api.Node {
	if r, _, _ := request[api.Node](o.world, v, sec, "belay_node", []any{}); len(r) == 1 && r[0].Result != nil {
		return *r[0].Result
	}
	return api.Node{}
}

// await waits for the chains to do something that takes only time. A wrong notice may keep them from it, and the scene then fails.
func (o *operator) await(happened func() bool) {
	for done, deadline := false, time.Now().Add(2*patience); !done; time.Sleep(50 * ms) {
		if o.do(func() { done = happened() }); !done && time.Now().After(deadline) {
			o.stuck = errors.New("the scene was cut short, as the chains never did what it waited for")
			runtime.Goexit()
		}
	}
}

// finalHead returns the chain's last block in a finalized batch.
func (o *operator) finalHead(c *chain) *built {
	for s := o.S.final; s != nil; s = s.parent {
		for _, batch := range slices.Backward(s.batches) {
			if b := o.blocks[batch.Hashes[len(batch.Hashes)-1]]; batch.Chain == c.index && c.posted.covers(b) {
				return b
			}
		}
	}
	return c.anchor
}

// awaitFinality waits until C, and so every chain, has a final block that consumed a message.
func (o *operator) awaitFinality() { o.await(func() bool { return o.finalHead(o.C).Number >= 2 }) }

// askForOldLogs asks every validator for each chain's first and latest final logs. An answer may take a while.
func (o *operator) askForOldLogs() {
	deadline := time.Now().Add(10 * sec)
	for _, c := range o.chains {
		var final *built
		o.do(func() { final = o.finalHead(c).below(1) })
		// A restore on empty disks, of a chain that has no node, is a total loss of its logs.
		if c.unknown || o.away[c.nodes[0]] != nil && o.restored.Load() {
			continue
		}
		for _, v := range o.running() {
			for _, b := range []*built{final.below(int(final.Number) - 1), final} {
				valid := func() bool { return o.ask(v, sec, question{messages: b.logs[:1], level: api.Finalized})[0] }
				got := valid()
				for ; !got && time.Now().Before(deadline); got = valid() {
					time.Sleep(100 * ms)
				}
				o.expect(ruleOldLogs, fmt.Sprintf("%s calls chain-%d's block %d finalized", o.names[v], c.index, b.Number), got, true)
			}
		}
	}
}

func (o *operator) running() (validators []int) {
	for v, name := range o.names {
		if o.away[name] == nil {
			validators = append(validators, v)
		}
	}
	return validators
}

// admin is the project's own client, as its hedging is among the things to be tried. With no validators it asks the voters.
func (o *operator) admin(validators ...int) *client.Admin {
	if len(validators) == 0 {
		validators = o.seats
	}
	var urls []string
	for _, v := range validators {
		urls = append(urls, "http://"+o.host(v)+":9651")
	}
	return must(client.NewAdmin(urls, o.secret))
}

// call records one call. The client repeats it until it is acknowledged.
func (o *operator) call(do, name string, f func(context.Context) error) deed {
	ctx, cancel := context.WithTimeout(context.Background(), 20*sec)
	defer cancel()
	d := deed{Do: do, Name: name, Sent: history.Now()}
	err := f(ctx)
	if err == nil {
		d.Received = history.Now()
	}
	o.write(d)
	o.expect(ruleAdmin, do+" "+name, err, nil)
	return d
}

// halt begins a halt whose reason is its name.
func (o *operator) halt(a *client.Admin) api.Halt {
	name, number := o.unique("halt"), uint64(0)
	o.do(func() { o.halts = append(o.halts, name) })
	d := o.call(began, name, func(ctx context.Context) (err error) {
		number, err = a.Halt(ctx, api.HaltRequest{Reason: name})
		return err
	})
	o.history.Write(&history.Halt{Sent: d.Sent, Acked: d.Received, Number: number, Chain: history.NoChain})
	return api.Halt{Number: hexutil.Uint64(number), Act: api.Act{Reason: name}}
}

func (o *operator) resume(a *client.Admin, h api.Halt) {
	d := o.call(ended, h.Reason, func(ctx context.Context) error { return a.Resume(ctx, api.ResumeRequest{Halt: h.Number}) })
	o.history.Write(&history.Resume{Sent: d.Sent, Acked: d.Received, Number: uint64(h.Number)})
}

// resumeAll lifts every halt that a voter shows.
func (o *operator) resumeAll() {
	var status *api.Status
	o.insist(ruleAdmin, "a status", func() error {
		if status = o.status(o.seats[0]); status == nil {
			return fmt.Errorf("%s gives none", o.names[o.seats[0]])
		}
		return nil
	})
	a := o.admin()
	defer a.Close()
	for _, h := range status.Halts {
		o.resume(a, h)
	}
}

// issue makes a key. Several may have one name in turn, so the record knows each by who issued it.
func (o *operator) issue(a *client.Admin, name string) (key string) {
	key = o.unique("key")
	o.do(func() { o.keys = append(o.keys, key) })
	o.call(began, key, func(ctx context.Context) error {
		_, err := a.IssueKey(ctx, api.KeyRequest{Name: name, By: key})
		return err
	})
	return key
}

func (o *operator) revoke(a *client.Admin, name, key string) {
	o.call(ended, key, func(ctx context.Context) error { return a.RevokeKey(ctx, api.KeyRequest{Name: name}) })
}

// leaveMarks gives the cluster something to lose: a key, a revoked key, and a halt that was resumed.
// The client asks only the first validator for a key, so that one must be running.
func (o *operator) leaveMarks(via ...int) {
	a := o.admin(via...)
	defer a.Close()
	o.issue(a, o.unique("kept"))
	name := o.unique("revoked")
	o.revoke(a, name, o.issue(a, name))
	o.resume(a, o.halt(a))
}

// stopEverything begins a halt that lasts until resumeAll.
func (o *operator) stopEverything() {
	a := o.admin()
	defer a.Close()
	o.halt(a)
}

// awaitHalt returns once a validator shows one.
func (o *operator) awaitHalt(v int) {
	o.insist(ruleAdmin, "a voter shows the halt", func() error {
		r, _, _ := request[[]api.Halt](o.world, v, 2*sec, "belay_halts", []any{})
		if len(r) != 1 || r[0].Result == nil || len(*r[0].Result) == 0 {
			return errors.New("it shows none")
		}
		return nil
	})
}

// watchLedger polls a validator's halts, keys and gates, and asks it with the cursors from before each restore.
func (o *operator) watchLedger(v int) {
	o.every(200*ms, func() { o.readHalts(v) })
	o.every(100*ms, func() { o.readGate(v) })
	o.every(500*ms, func() { o.tryCursors(v) })
	if v != reader {
		a := o.admin(v)
		o.every(500*ms, func() { o.readKeys(v, a) })
	}
}

func (o *operator) readHalts(v int) {
	d := deed{Do: sawLedger, Name: "halts", Validator: v}
	o.do(func() { d.Asked = slices.Clone(o.halts) })
	var r []reply[[]api.Halt]
	if r, d.Sent, d.Received = request[[]api.Halt](o.world, v, 2*sec, "belay_halts", []any{}); len(r) != 1 || r[0].Result == nil {
		return
	}
	for _, h := range *r[0].Result {
		if h.By == "belay" {
			d.Number++
		}
		if h.Resumed == nil {
			d.On = append(d.On, h.Reason)
		}
	}
	o.write(d)
}

func (o *operator) readKeys(v int, a *client.Admin) {
	d := deed{Do: sawLedger, Name: "keys", Validator: v, Sent: history.Now()}
	o.do(func() { d.Asked = slices.Clone(o.keys) })
	ctx, cancel := context.WithTimeout(context.Background(), 2*sec)
	defer cancel()
	keys, err := a.Keys(ctx)
	if d.Received = history.Now(); err != nil {
		return
	}
	for _, key := range keys {
		if key.Revoked == nil {
			d.On = append(d.On, key.Issued.By)
		}
	}
	o.write(d)
}

func (o *operator) readGate(v int) {
	c, _ := o.draw()
	if r, sent, received := request[api.Gate](o.world, v, 2*sec, "belay_gate", []any{message.ChainIDFromUint64(c.id())}); len(r) == 1 && r[0].Result != nil {
		o.write(deed{Do: sawGate, Sent: sent, Received: received, Validator: v, Chain: c.index, Rebuild: r[0].Result.Rebuild})
	}
}

func (o *operator) tryCursors(v int) {
	var cursors []uint64
	if o.do(func() { cursors = slices.Clone(o.cursors) }); len(cursors) == 0 {
		return
	}
	d := deed{Do: sawCursor, Validator: v, Number: cursors[rand.N(len(cursors))]}
	var r []reply[[]api.Notice]
	switch r, d.Sent, d.Received = request[[]api.Notice](o.world, v, 2*sec, "belay_notices", []any{hexutil.Uint64(d.Number)}); {
	case len(r) != 1:
		return
	case r[0].Result != nil:
		o.history.Write(&history.Notices{Validator: v, Sent: d.Sent, Received: d.Received, After: d.Number, Notices: *r[0].Result})
		for _, n := range *r[0].Result {
			d.Notices = append(d.Notices, uint64(n.Number))
		}
	case r[0].Error != nil && r[0].Error.Code == api.CodeCursorTooOld:
		d.Got = r[0].Error.Message
	default:
		return
	}
	o.write(d)
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/test/losses"
)

// The procedures of docs/running.

func (o *operator) backUp() (name string) {
	d := deed{Do: backedUp, Name: o.unique("backup"), Sent: history.Now()}
	o.command(ruleCommands, o.seats[0], "backup", filepath.Join(o.dir, d.Name))
	d.Received = history.Now()
	o.write(d)
	return d.Name
}

func (o *operator) wipe(validators ...int) {
	for _, v := range validators {
		must(0, os.RemoveAll(o.disk(v)))
	}
}

// A restoration says how a restore differs from the plainest one.
type restoration struct {
	keepDisks     bool          // the other voters keep their folders
	readerRuns    bool          // the reader is left running
	flags         []string      // for the command
	outage        time.Duration // how long the validators are down before the command
	beforeConfirm func()
}

func (o *operator) restore(backup string, how restoration) {
	stopped, cursor := slices.Clone(o.seats), o.latestNotice()
	if !how.readerRuns {
		stopped = append(stopped, reader)
	}
	back := o.kill(stopped...)
	if o.wipe(o.seats[0]); !how.keepDisks {
		o.wipe(stopped...)
	}
	time.Sleep(how.outage)
	o.goBack(backup, cursor, func() {
		defer back()
		restore := []string{"restore", filepath.Join(o.dir, backup), "--yes", "--copy", "none"}
		o.command(ruleCommands, o.seats[0], append(restore, how.flags...)...)
	}, how.beforeConfirm)
}

// recoverAfterHalt has one voter miss a halt, and another lose its disk. The operator first tries the one that missed it, beside the running survivor.
func (o *operator) recoverAfterHalt() {
	lost, behind, survivor := o.seats[0], o.seats[1], o.seats[2]
	backs := []func(){o.kill(behind)}
	o.stopEverything()
	cursor := o.latestNotice()
	backs = append(backs, o.kill(lost))
	o.wipe(lost)
	o.goBack("", cursor, func() {
		defer func() {
			for _, back := range backs {
				back()
			}
		}()
		if o.runFor(behind, "recover", "--confirm", "strict", "--yes") != nil {
			backs = append(backs, o.kill(survivor))
			o.command(ruleCommands, survivor, "recover", "--confirm", "strict", "--yes")
		}
	}, nil)
}

func (o *operator) latestNotice() (number uint64) {
	if status := o.status(o.seats[0]); status != nil {
		number = uint64(status.Notice)
	}
	return number
}

// goBack runs a restore or a recovery, which also starts the validators again. It then confirms the chains, and resumes.
func (o *operator) goBack(backup string, cursor uint64, run, beforeConfirm func()) {
	e := history.Event{Do: disaster, Start: history.Now(), Lifted: never, TookEffect: true}
	time.Sleep(3200 * ms) // Every call that was sent to the old cluster has now ended.
	e.Applied = history.Now()
	defer func() {
		e.End = history.Now()
		e.Lifted = min(e.Lifted, e.End)
		o.history.Write(&e)
	}()
	o.write(deed{Do: wentBack, Name: backup, Sent: e.Applied})
	o.restored.Store(true)
	o.do(func() { o.cursors = append(o.cursors, cursor, max(cursor, 1)-1) })
	run()
	confirm := []string{"chains", "confirm", "--voters-stopped", "--yes"}
	o.insist(ruleCommands, "a status after the restore", func() error {
		status := o.status(o.seats[0])
		if status == nil {
			o.giveUpLaterLogs()
			return errors.New("there is none: " + o.node(o.seats[0]).Problem)
		}
		for _, c := range status.Chains {
			if c.Abandoned {
				confirm = append(confirm, "--still-abandoned", c.ChainID.String())
			}
		}
		return nil
	})
	time.Sleep(2 * sec)
	if beforeConfirm != nil {
		beforeConfirm()
	}
	e.Lifted = history.Now()
	o.insist(ruleCommands, "belay "+strings.Join(confirm, " "), o.confirming(o.seats[0], confirm...))
	time.Sleep(2 * sec)
	o.write(deed{Do: reopened, Sent: history.Now()})
	o.resumeAll()
}

// giveUpLaterLogs moves away each log that holds more than the backup, as the restored voter asks.
func (o *operator) giveUpLaterLogs() {
	for _, name := range losses.Holders(o.node(o.seats[0]).Problem) {
		v := slices.Index(o.names, name)
		back := o.kill(v)
		must(0, os.RemoveAll(filepath.Join(o.disk(v), "log")))
		back()
	}
}

// votersNow asks a validator who votes.
func (o *operator) votersNow(v int) (seats []int) {
	for _, m := range o.node(v).Members {
		if m.Voter {
			seats = append(seats, slices.Index(o.names, m.Name))
		}
	}
	slices.Sort(seats)
	return seats
}

// changeVoters runs a command that may change the voters. It records whom a validator that stays takes for voters afterwards.
func (o *operator) changeVoters(via, stays int, args ...string) error {
	e := history.Event{Do: newVoters, Start: history.Now(), Sides: [][]string{nil}, TookEffect: true}
	var interruption sync.WaitGroup
	if o.interrupt != nil {
		interruption.Go(o.interrupt)
	}
	args = append([]string{"members"}, args...)
	err := o.runFor(via, args...)
	if interruption.Wait(); err != nil && o.interrupt != nil {
		o.insist(ruleMembers, "belay "+strings.Join(args, " "), func() error {
			// Only the reply may have been lost. The caller looks at who the voters are.
			if err := o.runFor(via, args...); err != nil && !strings.Contains(err.Error(), "is a voter already") {
				return err
			}
			return nil
		})
		err = nil
	}
	o.interrupt = nil
	time.Sleep(sec)
	if seats := o.votersNow(stays); len(seats) > 0 {
		o.seats = seats
	}
	for _, v := range o.seats {
		e.Sides[0] = append(e.Sides[0], o.names[v])
	}
	e.End = history.Now()
	o.history.Write(&e)
	return err
}

func (o *operator) expectRefusal(via int, args ...string) {
	before := slices.Clone(o.seats)
	refused := o.changeVoters(via, via, args...) != nil
	o.expect(ruleMembers, "members "+strings.Join(args, " ")+": refused, and the voters", fmt.Sprint(refused, o.seats), fmt.Sprint(true, before))
}

var votersInFile = regexp.MustCompile(`(?m)^voters:\n([ -].*\n)*`)

// replace puts a new voter in the place of one. The command is given first to via, which may refuse if it is the one to go.
func (o *operator) replace(old, via int) {
	fresh, before := o.spare, slices.Clone(o.seats)
	others := slices.DeleteFunc(slices.Clone(before), func(v int) bool { return v == old })
	after := append(slices.Clone(others), fresh)
	o.spare++
	o.insist(ruleMembers, "belay init member", func() error {
		return o.run("init", "member", o.cluster(), o.names[fresh], o.host(fresh), "--voter")
	})
	o.join(fresh)
	o.awaitReady(ruleMembers, fresh)
	time.Sleep(sec)
	if o.changeVoters(via, others[0], "replace", o.names[old], o.names[fresh]) != nil && via == old {
		o.expect(ruleMembers, "the voters after a replacement that was refused", o.seats, before)
		finish := []string{"replace", o.names[old], o.names[fresh]}
		if !slices.Contains(o.seats, old) {
			finish = []string{"add", o.names[fresh]}
		}
		_ = o.changeVoters(others[0], others[0], finish...) // The next line judges it.
	}
	o.expect(ruleMembers, "the voters after a replacement", o.seats, after)
	for _, v := range o.running() {
		o.edit(v, func(text string) string {
			return votersInFile.ReplaceAllString(text, o.votersSection(o.seats))
		})
	}
}

// dismiss stops a former voter for good.
func (o *operator) dismiss(v int) {
	o.leave(o.names[v])
	o.do(func() { o.asked = slices.DeleteFunc(o.asked, func(x int) bool { return x == v }) })
	time.Sleep(4 * sec) // until the others miss it
	o.command(ruleMembers, o.seats[0], "members", "remove", o.names[v])
}

// copyDisk keeps a copy of a validator's folder, as it is in a short pause.
func (o *operator) copyDisk(v int) (path string) {
	path = filepath.Join(o.dir, o.unique("disk"))
	o.paused(o.names[v], func() {
		time.Sleep(100 * ms)
		must(0, exec.Command("cp", "-a", o.disk(v), path).Run())
	})
	return path
}

func (o *operator) putDisk(v int, path string) {
	o.wipe(v)
	must(0, exec.Command("cp", "-a", path, o.disk(v)).Run())
}

// newDisks gives each validator an empty disk in turn, and waits until it is ready before the next.
func (o *operator) newDisks(validators ...int) {
	for _, v := range validators {
		back := o.kill(v)
		o.wipe(v)
		back()
		o.awaitReady(ruleAdmin, v)
	}
}

// expectNoStart starts a stopped validator with its file changed. It must end by itself, with an error.
func (o *operator) expectNoStart(v int, what, pattern, replacement string) {
	right := string(must(os.ReadFile(o.file(v))))
	o.edit(v, func(text string) string { return regexp.MustCompile(pattern).ReplaceAllString(text, replacement) })
	defer o.edit(v, func(string) string { return right })
	ctx, cancel := context.WithTimeout(context.Background(), 10*sec)
	defer cancel()
	said, err := exec.CommandContext(ctx, o.belay, "serve", "--config", o.file(v)).CombinedOutput()
	fmt.Fprintf(o.log, "With %s:\n%s\n", what, said)
	o.expect(ruleRefuses, "a start with "+what+" is refused", err != nil && ctx.Err() == nil, true)
}

// leaveOut keeps a chain from init, and from the clients, until it is added.
func (o *operator) leaveOut(c *chain) {
	o.away[c.nodes[0]] = o.begin(history.Event{Do: absent, Node: c.nodes[0]}, func() { c.unknown = true }, func() { c.unknown = false })
}

// addChain has a voter add a chain. No file names it.
func (o *operator) addChain(c *chain, via int) {
	o.during(history.Event{Do: "add a chain"}, func() {}, func() {}, func() {
		o.command(ruleAdds, via, "chains", "add", c.urls[0], "--sequencer", c.urls[0], "--block-time", fmt.Sprint(c.id(), "=", blockTime), "--yes")
		if end := o.away[c.nodes[0]]; end != nil {
			delete(o.away, c.nodes[0])
			end()
		}
	})
}

// retireA has A post all that it has and die, and then retires it. It returns once A is abandoned, and before its last blocks are final.
func (o *operator) retireA() {
	o.do(func() { o.A.idle = true })
	time.Sleep(2 * blockTime)
	o.do(func() {
		o.B.source = nil
		o.settle(o.A.batch(o.A.head), o.B.batch(o.B.head))
	})
	time.Sleep(2 * sec)
	o.during(history.Event{Do: "retire"}, func() {}, func() {}, func() {
		o.leave(o.A.nodes[0])
		sent := history.Now()
		o.command(ruleAdmin, o.seats[0], "chains", "retire", fmt.Sprint(o.A.id()), "--reason", "it has closed", "--yes")
		o.history.Write(&history.Abandon{Sent: sent, Acked: history.Now(), Chain: o.A.index})
	})
}

// hedge pauses the voter that the client asks first. It wakes while the client is still open, with the copies of calls that the others have answered.
func (o *operator) hedge(v int) {
	name := o.unique("hedged")
	others := slices.DeleteFunc(slices.Clone(o.seats), func(x int) bool { return x == v })
	sure := o.admin(others...)
	defer sure.Close()
	key := o.issue(sure, name)
	for _, calls := range []func(*client.Admin){
		func(a *client.Admin) { o.resume(sure, o.halt(a)) },
		func(a *client.Admin) { o.revoke(a, name, key); o.issue(sure, name) },
	} {
		a := o.admin(append([]int{v}, others...)...)
		o.paused(o.names[v], func() { calls(a) })
		time.Sleep(2500 * ms)
		a.Close()
	}
}

// rollBackUnposted is a rollback that leaves no posted block.
func (o *operator) rollBackUnposted(depth int) {
	o.await(func() bool { return o.A.head.below(depth + 1).covers(o.A.posted) })
	o.rollBack(depth)
}

// confirming returns one try at a confirmation. Each accepts what the earlier ones were refused for.
func (o *operator) confirming(v int, command ...string) func() error {
	return func() error {
		err := o.runFor(v, command...)
		for _, code := range losses.Codes(err) {
			command = append(command, "--give-up", code)
		}
		return err
	}
}

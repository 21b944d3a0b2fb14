package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// stopCleanly sends a validator SIGTERM, and returns what starts it again.
func (o *operator) stopCleanly(v int) (back func()) {
	name := o.names[v]
	return o.begin(history.Event{Do: "kill", Node: name}, func() {
		must(0, o.processes[name].Process.Signal(syscall.SIGTERM))
		delete(o.processes, name)
		exit := o.exits[name]
		o.mu.Unlock() // The chains go on meanwhile.
		<-exit
		o.mu.Lock()
	}, func() { o.start(name) })
}

// awaitService returns once each of some validators has called a final log valid.
func (o *operator) awaitService(rule string, validators ...int) {
	var final *built
	o.do(func() { final = o.finalHead(o.A).below(int(o.finalHead(o.A).Number) - 1) })
	for _, v := range validators {
		o.insist(rule, o.names[v]+" serves", func() error {
			if !o.ask(v, 200*ms, question{messages: final.logs[:1], level: api.LocalUnsafe})[0] {
				return errors.New("a final log is not valid")
			}
			return nil
		})
	}
}

// expectQuickReturn starts a validator again, and gives the first two 5 s to serve.
func (o *operator) expectQuickReturn(rule string, back func()) {
	started := time.Now()
	back()
	o.awaitService(rule, 0, 1)
	took := time.Since(started)
	o.expect(rule, fmt.Sprint("service was back after ", took), took <= 5*sec, true)
}

// reboot kills a validator, and starts it again without the files that it had in its machine's memory.
func (o *operator) reboot(v int) {
	var pid int
	o.do(func() { pid = o.processes[o.names[v]].Process.Pid })
	var inMemory []string
	for _, open := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))) {
		if path, _ := os.Readlink(open); strings.HasPrefix(path, "/dev/shm/belay-") {
			inMemory = append(inMemory, path)
		}
	}
	back := o.kill(v)
	for _, path := range inMemory {
		must(0, os.Remove(path))
	}
	back()
}

func (o *operator) expectNoQuorum(when string) {
	for end := time.Now().Add(6 * sec); time.Now().Before(end); time.Sleep(200 * ms) {
		o.expect(ruleSkip, "there is no status "+when, o.status(0) == nil && o.status(1) == nil, true)
	}
}

// tryRestarts restarts voters beside a dead one. The other rules see that no halt, key, notice or level is lost.
func tryRestarts(o *operator) {
	o.archiveFlags = o.startStore() // A skip needs it.
	o.warmUp()
	revive := o.kill(2)
	for _, v := range []int{0, 1, 0} {
		o.leaveMarks(0, 1)
		back := o.stopCleanly(v)
		o.rollBackUnposted(2)
		time.Sleep(sec)
		o.expectQuickReturn(ruleCleanRestart, back)
		time.Sleep(3 * sec)
	}
	o.leaveMarks(0, 1)
	back := o.kill(1)
	o.rollBackUnposted(2)
	o.expectQuickReturn(ruleSkip, back)

	o.leaveMarks(0, 1)
	o.stopEverything()
	o.reboot(1)
	o.rollBackUnposted(2)
	o.expectNoQuorum("after a reboot")
	o.command(ruleSkip, 0, "members", "skip", o.names[2])
	o.resumeAll()
	o.awaitService(ruleSkip, 0, 1)

	o.leaveMarks(0, 1)
	back = o.stopCleanly(1)
	o.wipe(1)
	back()
	o.expectNoQuorum("after a clean stop and the loss of that disk")
	revive()
	o.awaitService(ruleAdmin, 0, 1, 2)
}

package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// formerVariable names the belay program of the release to upgrade from.
const formerVariable = "BELAY_FORMER_BIN"

// predatesNoArchive reports whether the program in use is an earlier release, whose init has no such flag.
func (o *operator) predatesNoArchive() bool {
	if o.belay != os.Getenv(formerVariable) {
		return false
	}
	return !strings.Contains(must(o.runTyping("", []string{"init", "--help"})), "--no-archive")
}

// tryUpgrade follows docs/running/upgrading.md in a halt, and then restores a backup that the former release took.
func tryUpgrade(o *operator) {
	present := o.belay
	o.belay = os.Getenv(formerVariable)
	if o.belay == "" {
		o.stuck = errors.New("set " + formerVariable + " to the belay program of an earlier release")
		return
	}
	o.warmUp()
	backup := o.backUp()
	o.moveOn()
	o.stopEverything()
	told, all := o.textOfNotices(0, "belay_notices"), o.running()
	back := o.kill(all...)
	o.belay = present
	o.do(func() {
		for _, v := range all {
			o.commands[o.names[v]][0] = present
		}
	})
	o.rollBackUnposted(2)
	back()
	o.awaitReady(ruleUpgraded, all...)
	for _, v := range all {
		now := o.textOfNotices(v, "belay_notices")
		kept := len(told) - len("]") // The last rollback's notice may follow.
		o.expect(ruleUpgraded, o.names[v]+"'s notices", now[:min(len(now), kept)], told[:kept])
	}
	o.newDisks(o.seats[1])
	o.resumeAll()
	o.moveOn()
	o.restore(backup, restoration{})
	o.rollBackUnposted(2)
}

// tryRollingUpgrade follows docs/running/upgrading.md, to the program that scripts/build-next-release.sh makes. One voter first
// goes there and back.
func tryRollingUpgrade(o *operator) {
	next := filepath.Join(filepath.Dir(o.self), "belay-next")
	if _, o.stuck = os.Stat(next); o.stuck != nil {
		return
	}
	o.warmUp()
	var final question
	o.do(func() { final = question{messages: o.finalHead(o.A).logs[:1], level: api.LocalUnsafe} })
	for _, v := range o.seats {
		o.every(20*ms, func() {
			if sent := history.Now(); o.ask(v, sec, final)[0] {
				o.write(deed{Do: served, Validator: v, Sent: sent, Received: history.Now()})
			}
		})
	}
	install := func(v int, program string) {
		o.leaveMarks()
		o.rollBackUnposted(1)
		back := o.stopCleanly(v)
		o.do(func() { o.commands[o.names[v]][0] = program })
		time.Sleep(sec)
		back()
		o.awaitReady(ruleActivated, o.running()...)
		time.Sleep(2 * sec)
	}
	founded := o.rulesLogged(0)
	activated := func(v int) bool { return o.rulesLogged(v) > founded }
	d := deed{Do: upgraded, Sent: history.Now()}
	install(1, next)
	install(1, o.belay)
	for _, v := range o.running() {
		o.expect(ruleActivated, "the rules are active before "+o.names[v]+" has them", activated(0), false)
		install(v, next)
	}
	for _, v := range o.running() {
		o.insist(ruleActivated, o.names[v]+" activates the new rules", func() error {
			if !activated(v) {
				return errors.New("it has not logged that")
			}
			return nil
		})
	}
	o.moveOn()
	d.Received = history.Now()
	o.write(d)
	o.newDisks(2)
}

var activation = regexp.MustCompile(`activated new rules" rules=(\d+)`)

// rulesLogged returns the latest rules that a validator has said are active. A new cluster activates its own release's.
func (o *operator) rulesLogged(v int) (rules int) {
	for _, line := range activation.FindAllStringSubmatch(o.logOf(v), -1) {
		rules = max(rules, must(strconv.Atoi(line[1])))
	}
	return rules
}

package main

import (
	"errors"
	"os"
)

// formerVariable names the belay program of the release to upgrade from.
const formerVariable = "BELAY_FORMER_BIN"

// tryUpgrade follows docs/upgrading.md in a halt, and then restores a backup that the former release took.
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

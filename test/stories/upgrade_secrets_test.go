package stories

import (
	"regexp"
	"testing"
	"time"
)

var unsignedCopy = regexp.MustCompile(`the copy (\w+) is not all signed`)

// restoreUnsigned demands that a restore asks about a copy that 659892ff wrote, and then names it.
func (v *node) restoreUnsigned(backup string) {
	v.t.Helper()
	said, err := v.tryRestore(backup, "")
	name := unsignedCopy.FindStringSubmatch(said)
	if err == nil || name == nil {
		v.t.Fatalf("the restore was to ask about an unsigned copy, and ends with %v, having said: %s", err, said)
	}
	v.restoreCopy(backup, name[1])
}

// The backup is from before the upgrade. Somebody has it and the store's credentials, but no secret of the voters.
func TestUpgrade_ARestoreOfAnOldBackupAsksBeforeItTakesACopyThatNoVoterSigned(t *testing.T) {
	forEachRelease(t, func(t *testing.T, c *savedCluster) {
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		c.upgradeAndHalt()
		forger := c.newMachine().withAnotherSecret()
		forger.config.Archive = &c.store.Archive
		if _, err := forger.tryRestore(c.backup(), ""); err != nil {
			forger.restoreUnsigned(c.backup())
		}
		forger.start().confirm()
		forger.halt("forged")
		forger.stop()
		v := c.newMachine()
		v.config.Archive = &c.store.Archive
		v.restoreAsksFor(c.backup(), "is not all signed")
		v.restoreAsksFor(c.backup(), "Beyond the backup or disk it has halt")
	})
}

func TestUpgrade_ARestoreOfAnOldBackupTakesTheCopyThatTheUpgradedVotersSigned(t *testing.T) {
	forEachRelease(t, func(_ *testing.T, c *savedCluster) {
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		c.upgradeAndHalt()
		v := c.newMachine()
		v.config.Archive = &c.store.Archive
		v.restoresHalt(c.backup(), "since the upgrade")
	})
}

// upgradeAndHalt leaves the voters stopped.
func (c *savedCluster) upgradeAndHalt() {
	c.install(c.nodes...)
	c.giveTakeoverSecret(c.nodes...)
	start(c.nodes...)
	for _, v := range c.nodes {
		c.comesToLatestRules(v)
	}
	c.nodes[0].halt("since the upgrade")
	for _, v := range c.nodes {
		v.stop()
	}
}

// newMachine configures a lone voter of the cluster, with no archive.
func (c *savedCluster) newMachine() *node {
	v, old := c.elsewhere(), c.nodes[0]
	v.config.Cluster, v.config.Network = old.config.Cluster, old.config.Network
	c.giveTakeoverSecret(v)
	return v
}

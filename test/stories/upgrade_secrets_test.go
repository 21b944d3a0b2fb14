package stories

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// sameSecretVariable stands for the flag --same-secret.
const sameSecretVariable = "BELAY_STORY_SAME_SECRET"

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
	start(c.nodes...)
	for _, v := range c.nodes {
		v.logsLatestRules()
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
	return v
}

func (v *node) withAnotherSecret() *node {
	secret := config.Secret(strings.Repeat("77", 32))
	must(v.t, os.WriteFile(v.config.JWTSecretFile, []byte(secret), 0o600))
	v.admin = v.adminWith(secret)
	return v
}

// A backup of de916af3 has no key. Its heir takes that of the restoring voter, who lacks the secret that the cluster came to have.
func TestTakeover_NoneIsOfferedThatTheHeirOfABackupWithNoKeyWouldIgnore(t *testing.T) {
	n, old := alone(t)
	_, newer := old.finalizeAndBackUp()
	old.stop()
	keyless := withRecordReplaced[*safety.TakeoverKey](t, newer, new(safety.TakeoverKey))

	heir := n.elsewhere().withAnotherSecret()
	if _, err := heir.tryRestore(keyless, "none"); err != nil {
		heir.replaceSecret(keyless)
	}
	if said := n.elsewhere().takeOver(newer); !strings.Contains(said, "takeover=\n") {
		t.Errorf("the restore offers a takeover that the heir would ignore: %s", said)
	}

	// The heir's own backups can still stop it.
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	heir.start().confirm()
	heir.saveBackup(newer)
	n.S.Add(takeoverIn(t, n.elsewhere().withAnotherSecret().takeOverUnseen(newer, heir)))
	heir.awaitTakenOver()
}

func TestTakeover_ARestoreFromBeforeASecretWasReplacedHeedsTheNewOne(t *testing.T) {
	n, old := alone(t)
	backup, newer := old.backUpAroundANewSecret()

	heir := n.elsewhere().withAnotherSecret()
	if _, err := heir.tryRestore(backup, "none"); err == nil {
		t.Fatal("the restored cluster heeds the withdrawn secret")
	}
	heir.takeOver(backup, forgetVariable+"=1")
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	heir.start().confirm()
	n.S.Add(takeoverIn(t, n.elsewhere().withAnotherSecret().takeOverUnseen(newer, heir)))
	heir.awaitTakenOver()
}

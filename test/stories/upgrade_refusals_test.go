package stories

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/s3test"
)

// The two others would make a cluster with it. The earlier version must still be able to take the backup.
func TestUpgradeRefusesAFolderFromBeforeDe916af3Untouched(t *testing.T) {
	voters := newNetwork(t).found(3)
	v := voters[0]
	voters[1].launch()
	voters[2].launch()
	must(t, os.RemoveAll(v.config.DataDir))
	must(t, os.CopyFS(filepath.Join(v.config.DataDir, "log"), os.DirFS("testdata/baa0000.folder")))
	v.refuses("move the cluster to release de916af3 first", v.serveUntilExit)
}

func (v *node) tryToRestore(backup string) (said string, err error) {
	restore := exec.Command(os.Args[0], "restore", backup, "--config", v.configPath)
	restore.Env = []string{restoreVariable + "=1"}
	output, err := outputOf(restore)
	return string(output), err
}

func (v *node) editLog(edit func(*protocol.Log)) {
	file, err := os.ReadFile(v.logFile())
	must(v.t, err)
	log, err := store.Decode(file)
	must(v.t, err)
	edit(log)
	var edited bytes.Buffer
	must(v.t, store.Encode(&edited, log))
	must(v.t, os.WriteFile(v.logFile(), edited.Bytes(), 0o600))
}

func withRecord(record []byte) func(*node) {
	return func(v *node) {
		v.editLog(func(log *protocol.Log) {
			log.Entries = append(log.Entries, protocol.NewLog(log.Last(), protocol.Membership{}, nil, [][]byte{record}).Entries...)
		})
	}
}

func withFile(name, text string) func(*node) {
	return func(v *node) { must(v.t, os.WriteFile(filepath.Join(v.home(), name), []byte(text), 0o600)) }
}

// laterFormats has each thing that a later release may leave in a voter's files.
func laterFormats() map[string]func(*node) {
	longer := safety.Encode(&safety.Readmit{})
	longer[1]++
	all := map[string]func(*node){
		"a kind of record": withRecord([]byte{200, 0xc0}),
		"a field":          withRecord(append(longer, 1)),
		"rules":            withRecord(safety.Encode(&safety.Dated{Record: &safety.Activate{Rules: safety.LatestRules + 1}})),
		"a checkpoint":     func(v *node) { v.editLog(func(log *protocol.Log) { log.Checkpoint.Data[0] = 99 }) },
		"an index":         withFile("data/index/version-2", ""),
	}
	for _, name := range []string{
		"belay.yaml.memory", "belay.yaml.memory.voters", "belay.yaml.memory.counts", "belay.yaml.memory.chains",
		"belay.yaml.memory.archive/note.json", "data/moves", "data/index/archive/note.json",
	} {
		all[name] = withFile(name, `{"format": 2}`)
	}
	return all
}

func TestUpgradeStopsAtALaterFormatAndChangesNothing(t *testing.T) {
	forEachRelease(t, func(t *testing.T, c *savedCluster) {
		for name, spoil := range laterFormats() {
			t.Log(name)
			v := c.configure("validator-2")
			v.config.Listen.Peer = c.voters[2].Peer
			c.install(v)
			spoil(v)
			v.refuses(laterRelease, v.serveUntilExit)
			v.config.Voters = v.voters[2:]
			v.refuses(laterRelease, func() (string, error) { return v.recoverAlone() })
		}
	})
}

// editedBackup returns the path of a copy of a backup, with one piece of its JSON replaced.
func editedBackup(t *testing.T, path, old, with string) string {
	return rewrittenBackup(t, path, func(text string) string { return strings.Replace(text, old, with, 1) })
}

func rewrittenBackup(t *testing.T, path string, rewrite func(text string) string) string {
	file, err := os.ReadFile(path)
	must(t, err)
	unzipped, err := gzip.NewReader(bytes.NewReader(file))
	must(t, err)
	text, err := io.ReadAll(unzipped)
	must(t, err)
	var edited bytes.Buffer
	zipped := gzip.NewWriter(&edited)
	_, err = io.WriteString(zipped, rewrite(string(text)))
	path = filepath.Join(t.TempDir(), "backup")
	must(t, errors.Join(err, zipped.Close()))
	must(t, os.WriteFile(path, edited.Bytes(), 0o600))
	return path
}

func TestUpgradeRestoresNoBackupOfAnotherFormat(t *testing.T) {
	forEachRelease(t, func(t *testing.T, c *savedCluster) {
		v := c.nodes[0]
		for backup, why := range map[string]string{
			editedBackup(t, c.backup(), `"Format":`, `"Format":9`):            laterRelease,
			editedBackup(t, c.backup(), `"Cluster":`, `"Added":1,"Cluster":`): laterRelease,
			editedBackup(t, c.backup(), `"Records":[`, `"Records":["yMA=",`):  laterRelease, // of kind 200
			"testdata/baa0000.backup":                                         "move the cluster to release de916af3 first",
		} {
			v.refuses(why, func() (string, error) { return v.tryToRestore(backup) })
		}
	})
}

func TestUpgradeStopsAtALaterArchiveAndWritesNothingThere(t *testing.T) {
	n, archive := newNetwork(t), s3test.Start(t)
	grow(n.A, 256+10) // These would be archived at once.
	v := n.configure("validator-0")
	v.config.Archive = &archive.Archive
	must(t, os.MkdirAll(filepath.Join(archive.Folder(), "format"), 0o700))
	must(t, os.WriteFile(filepath.Join(archive.Folder(), "format", "version-2"), nil, 0o600))
	said, err := v.serveUntilExit()
	objects := append(archive.Objects(), archive.LogCopy()...)
	if err == nil || !strings.Contains(said, laterRelease) || len(objects) != 1 {
		t.Errorf("it gave %v, and left the objects %q", err, objects)
	}
}

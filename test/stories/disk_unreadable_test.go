package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
)

// makeUnreadable puts a link to itself in a file's place, which even root cannot read, and returns what puts the file back.
func makeUnreadable(t *testing.T, path string) (mend func()) {
	aside := filepath.Join(t.TempDir(), "aside")
	must(t, os.Rename(path, aside))
	must(t, os.Symlink(path, path))
	return func() { must(t, os.Rename(aside, path)) }
}

// Only that file shows that the disk lacks a halt.
func TestDisk_AMemoryFileThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	_, v := alone(t)
	v.stop()
	putBack := keepFolders(t, v)
	v.start().halt("an exploit")
	v.stop()
	putBack()
	mend := makeUnreadable(t, v.configPath+".memory.acts")
	v.launch()
	v.logs("may show that the data folder has gone back")
	v.exitCode()
	mend()
	v.launch()
	v.refusesToServe("a voter remembers act")
}

func TestDisk_ADisplacedLogThatCannotBeReadIsReviewedOnceItCan(t *testing.T) {
	_, v := alone(t)
	folder := notes.Place{Log: v.config.LogDir()}.Displaced()
	must(t, folder.Make())
	backup := string(folder.File("1-1-1.backup"))
	v.saveBackup(backup)
	v.stop()
	mend := makeUnreadable(t, backup)
	v.start()
	waitFor(t, "a try to read it", func() bool { return strings.Contains(v.said.String(), "cannot compare a log") })
	mend()
	waitFor(t, "its review", func() bool { return len(v.displacedLogs()) == 0 })
}

func TestSettings_VotersWithDifferentArchivesAreATrouble(t *testing.T) {
	voters := newNetwork(t).found(3)
	other := shareStore(voters...).Archive
	other.URL += "-other"
	voters[2].config.Archive = &other
	start(voters...)
	voters[0].tellsOf(api.TroubleSettingsDiffer, "different archives")
}

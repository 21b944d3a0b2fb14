package stories

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(dir, path))
			files[path] = string(content)
		}
		return err
	}))
	return files
}

// The two others would make a cluster with it. The earlier version must still be able to take the backup.
func TestUpgradeRefusesAFolderFromBeforeDe916af3Untouched(t *testing.T) {
	voters := newNetwork(t).found(3)
	v := voters[0]
	must(t, os.RemoveAll(v.config.DataDir))
	must(t, os.CopyFS(filepath.Join(v.config.DataDir, "log"), os.DirFS("testdata/baa0000.folder")))
	before := filesIn(t, v.config.DataDir)
	for _, one := range voters {
		one.launch()
	}
	if v.exitCode() == 0 || !strings.Contains(v.said.String(), "move the cluster to release de916af3 first") {
		t.Error("it does not say how to move the cluster")
	}
	if !maps.Equal(filesIn(t, v.config.DataDir), before) {
		t.Error("the folder has changed")
	}
}

package fault

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func appendTo(dir, name, text string) {
	path := filepath.Join(dir, name)
	must(0, os.MkdirAll(filepath.Dir(path), 0o700))
	f := must(os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	must(f.WriteString(text))
	must(0, f.Close())
}

func contents(dir string) map[string]string {
	files := map[string]string{}
	must(0, walk(dir, func(name string, info fs.FileInfo) error {
		if !info.IsDir() {
			files[name] = string(must(os.ReadFile(filepath.Join(dir, name))))
		}
		return nil
	}))
	return files
}

func TestEachBackupRestoresItsOwnMoment(t *testing.T) {
	root := t.TempDir()
	data := filepath.Join(root, "data")
	var backups []*Backup
	var moments []map[string]string
	for _, step := range []string{"one", "two", "three"} {
		appendTo(data, "wal/0", step)
		appendTo(data, "index/0", step)
		appendTo(data, "index/"+step, step)
		backups = append(backups, must(TakeBackup(data, filepath.Join(root, step))))
		moments = append(moments, contents(data))
	}
	for i, b := range backups {
		must(0, b.Restore(data))
		if got := contents(data); !maps.Equal(got, moments[i]) {
			t.Errorf("backup %d restored %v, want %v", i, got, moments[i])
		}
	}
}

func TestDamageReachesTheUsedPartOfAPreallocatedFile(t *testing.T) {
	for seed := range uint64(20) {
		data := t.TempDir()
		used := bytes.Repeat([]byte("log "), 1<<14)
		appendTo(data, "wal", string(used))
		must(0, os.Truncate(filepath.Join(data, "wal"), 8<<20))
		if files := must(Damage(data, rand.New(rand.NewPCG(seed, 0)))); files != 1 {
			t.Fatalf("damaged %d files, want 1", files)
		}
		if bytes.HasPrefix([]byte(contents(data)["wal"]), used) {
			t.Errorf("seed %d left the used part whole", seed)
		}
	}
}

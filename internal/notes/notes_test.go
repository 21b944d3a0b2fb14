package notes

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/base/format"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestALaterFormatIsFoundInEveryNote(t *testing.T) {
	dir := t.TempDir()
	p := Place{Log: filepath.Join(dir, "data", "log"), Config: filepath.Join(dir, "belay.yaml")}
	files := []File{p.Memory(), p.Voters(), p.Counts(), p.OldCounts(), p.Chains(), p.Moves(), p.Memory() + ".unknown"}
	for _, folder := range p.Digests() {
		files = append(files, folder.File("note.json"))
	}
	for _, file := range files {
		must(t, file.folder().Make())
		must(t, file.Overwrite(map[string]int{"format": version + 1}))
		if err := p.CheckFormat(); !errors.Is(err, format.ErrLater) {
			t.Errorf("a later %s gives %v", file, err)
		}
		must(t, file.Overwrite(map[string]int{"format": version, "unknown": 1}))
		must(t, p.CheckFormat())
	}
}

func TestEachKindOfWriteLeavesOnlyTheLastNote(t *testing.T) {
	for _, write := range []func(File, any) error{File.Replace, File.ReplaceUnsynced, File.Overwrite} {
		folder := Folder(t.TempDir())
		file := folder.File("note")
		must(t, write(file, []int{1, 2, 3}))
		must(t, write(file, []int{4}))
		if got := Recall[[]int](file); !slices.Equal(got, []int{4}) || len(folder.Files("")) != 1 {
			t.Errorf("read %v, and found %v", got, folder.Files(""))
		}
	}
}

func TestNothingIsRecalledOfADamagedNote(t *testing.T) {
	file := Folder(t.TempDir()).File("note")
	for _, text := range []string{"", "[1,", `[1,"2"]`, "[1],2]"} {
		must(t, os.WriteFile(string(file), []byte(text), 0o600))
		if got := Recall[[]int](file); got != nil {
			t.Errorf("%q gives %v", text, got)
		}
	}
}

package lint

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Whoever deletes the test of a bug must name the one that takes its place, or say in the row that its code is gone.
func TestEveryBugThatWasFoundStillHasItsTest(t *testing.T) {
	root := os.DirFS("../..")
	page, err := fs.ReadFile(root, "journal/bugs-found.md")
	if err != nil {
		t.Fatal(err)
	}
	tests, named := testsIn(t, root), 0
	for row := range strings.Lines(string(page)) {
		for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(row, -1) {
			named++
			if !strings.Contains(row, "gone with") && !slices.ContainsFunc(tests, func(test string) bool { return strings.HasPrefix(test, name) }) {
				t.Errorf("journal/bugs-found.md lists a bug under %s, and there is no such test", name)
			}
		}
	}
	if named == 0 {
		t.Error("journal/bugs-found.md lists no bug with a test")
	}
}

func TestEveryHardCaseStillHasItsTest(t *testing.T) {
	root := os.DirFS("../..")
	page, err := fs.ReadFile(root, "test/cases.md")
	if err != nil {
		t.Fatal(err)
	}
	named := regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(page), -1)
	if len(named) == 0 {
		t.Fatal("test/cases.md names no test")
	}
	tests := testsIn(t, root)
	for _, name := range named {
		if !slices.Contains(tests, name[1]) {
			t.Errorf("test/cases.md names %s, and there is no such test", name[1])
		}
	}
}

func testsIn(t *testing.T, root fs.FS) (names []string) {
	declared := regexp.MustCompile(`(?m)^func (Test\w+)`)
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains(notSource, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(root, name)
		for _, found := range declared.FindAllSubmatch(text, -1) {
			names = append(names, string(found[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

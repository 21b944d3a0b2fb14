package lint

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeInPage   = regexp.MustCompile("(?s)```.*?```")
	linkInPage   = regexp.MustCompile(`\]\(([^):\s#]*)(?:#([^)\s]+))?\)`)
	headingLine  = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// deadLinks lists the relative links, in all the pages of a tree, that lead to no file or no heading.
func deadLinks(t *testing.T, root fs.FS) (dead []string) {
	prose := func(name string) string {
		text, _ := fs.ReadFile(root, name) // A folder has no headings.
		return codeInPage.ReplaceAllString(string(text), "")
	}
	hasHeading := func(name, anchor string) bool {
		for _, heading := range headingLine.FindAllStringSubmatch(prose(name), -1) {
			if strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
				return true
			}
		}
		return false
	}
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		for _, link := range linkInPage.FindAllStringSubmatch(prose(name), -1) {
			target := name
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if _, err := fs.Stat(root, target); err != nil || (link[2] != "" && !hasHeading(target, link[2])) {
				dead = append(dead, name+": "+link[0][1:])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return dead
}

func TestTheReleaseHasItsREADMEAndNoDeadLinks(t *testing.T) {
	dir := t.TempDir()
	// With an index of its own, the test sees files that are not committed yet, and needs no checkout.
	pack := exec.Command("bash", "-ec", `
		mkdir -p "$0/release/bin" "$0/unpacked" && touch "$0/release/bin/belay"
		export GIT_DIR="$0/git" GIT_WORK_TREE="$PWD"
		git init --quiet && git add --intent-to-add .
		scripts/pack-release.sh "$0/release" && tar -xzf "$0/release.tar.gz" -C "$0/unpacked"`, dir)
	pack.Dir = "../.."
	if output, err := pack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	release := os.DirFS(dir + "/unpacked/release")
	for _, name := range []string{"belay", "README.md", "CHANGELOG.md", "LICENSE", "contracts/BatchInbox.sol"} {
		if _, err := fs.Stat(release, name); err != nil {
			t.Error(err)
		}
	}
	for _, link := range deadLinks(t, release) {
		t.Error("a dead link in", link)
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	const page = "## A `b`, c\n[1](#a-b-c) [2](../d) [3](../d/e.md#a-b-c) [4](https://example.org/f) [5](#b) [6](f.md)"
	got := strings.Join(deadLinks(t, fstest.MapFS{"d/e.md": {Data: []byte(page)}}), " ")
	if got != "d/e.md: (#b) d/e.md: (f.md)" {
		t.Errorf("got %s", got)
	}
}

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

var (
	consoleBlock = regexp.MustCompile("(?s)```console(\n.*?)```")
	// A command goes on over indented lines. What follows it is some of its output.
	consoleStep = regexp.MustCompile(`(?s)^([^\n]*(?:\n  [^\n]*)*)(.*)`)
)

// TestREADME types each console line of the README, and then of the page on setting up a cluster, into a shell beside
// the demo. It expects what those pages show. It runs alone, as the demo is a whole network under load.
func TestREADME(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Symlink(builtPrograms(t), filepath.Join(dir, "bin")))
	sourced := ""
	shell := func(line string) *exec.Cmd {
		cmd := exec.Command("bash", "-euc", sourced+line)
		cmd.Dir = dir
		if strings.HasPrefix(line, "bin/belay init ") {
			cmd.Stdin = strings.NewReader("yes\n") // as the page says, if it asks whether to void blocks
		}
		return cmd
	}
	// By its first notice, the demo has blocks that can be rolled back.
	start(t, shell("exec bin/meridian up")).says(t, "notice 1, rollback")

	pages := string(sure(os.ReadFile(moduleRoot + "/README.md")))
	pages += string(sure(os.ReadFile(moduleRoot + "/docs/running/deployment.md")))
	pages = strings.ReplaceAll(pages, "127.0.0.", loopback.Subnet(t))
	curls := 0
	for _, block := range consoleBlock.FindAllStringSubmatch(pages, -1) {
		for _, step := range strings.Split(block[1], "\n$ ")[1:] {
			parts := consoleStep.FindStringSubmatch(step)
			line, want := parts[1], parts[2]
			if strings.HasPrefix(line, "curl ") && strings.TrimSpace(want) != "" {
				curls++
			}
			if strings.HasPrefix(line, "source ") {
				sourced += line + "\n"
			} else if line, background := strings.CutSuffix(line, "&"); background {
				start(t, shell("exec "+line))
			} else {
				eventually.Succeeds(t, func() error {
					output, err := run(shell(line))
					if err != nil {
						return err
					}
					return shows(output, want)
				})
			}
		}
	}
	if all := strings.Count(pages, "curl "); curls == 0 || curls != all {
		t.Errorf("%d of the %d curl lines were tested", curls, all)
	}
}

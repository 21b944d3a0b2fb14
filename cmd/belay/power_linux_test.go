package main

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/proctest"
)

// systemCall matches the line of a call that succeeded: the call's name, its arguments, and the file that it opened, if any.
var (
	systemCall = regexp.MustCompile(`(?m)^\d+ +(\w+)\((.*)\) += \d+(?:<(.*)>)?$`)
	descriptor = regexp.MustCompile(`^\d+<([^>]*)>`)
	quoted     = regexp.MustCompile(`"([^"]*)"`)
)

// rejoined puts each call on one line, where it ended. strace splits one that another thread's has interrupted.
func rejoined(trace string) string {
	var whole strings.Builder
	begun := map[string]string{}
	for line := range strings.Lines(trace) {
		thread, _, _ := strings.Cut(line, " ")
		if start, split := strings.CutSuffix(line, " <unfinished ...>\n"); split {
			begun[thread] = start
		} else if _, end, resumed := strings.Cut(line, " resumed>"); resumed {
			whole.WriteString(begun[thread] + end)
		} else {
			whole.WriteString(line)
		}
	}
	return whole.String()
}

// atRisk replays a trace on a disk that keeps only what was synced, as POSIX allows: a file's content once the file is, and its
// name once its folder is. It returns how many changes there were under root, and what a loss of power could still take.
func atRisk(trace, root string) (changes int, risks []string) {
	unsynced := map[string]bool{}
	change := func(path string) {
		if strings.HasPrefix(path, root) {
			changes, unsynced[path] = changes+1, true
		}
	}
	for _, call := range systemCall.FindAllStringSubmatch(rejoined(trace), -1) {
		file, paths := descriptor.FindStringSubmatch(call[2]), quoted.FindAllStringSubmatch(call[2], -1)
		switch call[1] {
		case "openat":
			if strings.Contains(call[2], "O_CREAT") {
				change(filepath.Dir(call[3]))
			}
		case "mkdirat":
			change(filepath.Dir(filepath.Clean(paths[0][1])))
		case "renameat", "renameat2":
			if unsynced[paths[0][1]] {
				risks = append(risks, paths[1][1]+" (put in place before it was synced)")
			}
			change(filepath.Dir(paths[1][1]))
		case "write", "pwrite64":
			change(file[1])
		case "fsync", "fdatasync":
			delete(unsynced, file[1])
		}
	}
	return changes, append(risks, slices.Sorted(maps.Keys(unsynced))...)
}

// durably runs a command, which must succeed, write under root, and leave nothing there that a loss of power could take.
func durably(t *testing.T, root string, args ...string) {
	t.Helper()
	p, log := prepare(nil, args...), filepath.Join(t.TempDir(), "trace")
	traced := exec.Command("strace", append([]string{
		"--follow-forks", "--signal=none", "--decode-fds=path", "--string-limit=0", "--output=" + log,
		"--trace=openat,mkdirat,?renameat,renameat2,write,pwrite64,fsync,fdatasync",
	}, p.Args...)...)
	traced.Env = p.Env
	proctest.Start(t, traced, &p.said)
	if err := traced.Wait(); err != nil {
		t.Fatalf("belay %v: %v\n%s", args, err, p.said.String())
	}
	trace, err := os.ReadFile(log)
	must(t, err)
	if changes, risks := atRisk(string(trace), root); changes == 0 || len(risks) > 0 {
		t.Errorf("belay %v made %d changes, and a loss of power could undo those in %q", args[:2], changes, risks)
	}
}

func TestWhatACommandSaysIsWrittenOutlastsALossOfPower(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	root, err := filepath.EvalSymlinks(filepath.Dir(filepath.Dir(path))) // It holds all of this test's folders.
	must(t, err)
	dir, backup := filepath.Join(root, "cluster"), filepath.Join(root, "belay.backup")
	durably(t, root, n.initArgs(dir+"/")...)
	durably(t, root, "init", "member", dir, "reader", "127.0.0.1")
	durably(t, root, "certs", "renew", dir)

	moveData := func(path string, to ...string) {
		cfg, err := config.Load(path)
		must(t, err)
		cfg.DataDir = filepath.Join(append([]string{root}, to...)...)
		save(t, path, cfg)
	}
	voter := provision.ConfigPath(dir, "validator-0")
	moveData(voter, "several", "new", "folders")
	durably(t, root, "found", "--config", voter)

	validator := launch(t, "serve", "--config", path)
	outcome{0, "All is well"}.eventuallyOf(t, "status", "--config", path)
	durably(t, root, "admins", "add", "on-call", "--role", "halt", "--config", path)
	durably(t, root, "admins", "rotate", "on-call", "--config", path)
	durably(t, root, "backup", backup, "--config", path)
	must(t, validator.Process.Kill())
	validator.wait()
	durably(t, root, "recover", "--confirm", load(t, path).Cluster, "--config", path)
	moveData(path, "other", "new", "folders")
	durably(t, root, "restore", backup, "--copy", "none", "--config", path)
}

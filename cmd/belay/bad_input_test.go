package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/optest"
)

func TestANodesErrorCannotSteerTheTerminal(t *testing.T) {
	t.Parallel()
	node := optest.Serve(t, func(optest.Call) (any, error) { return nil, errors.New("\x1b[2J\nThe node was added.") }).URL
	escapes := outcome{exitFailed, `\x1b[2J\nThe node was added.`}
	escapes.of(t, "init", filepath.Join(t.TempDir(), "c"), "--no-archive", "--settlement", node, "--inbox", chaintest.BatchInbox.Hex(), "--chain", node)

	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	escapes.eventuallyOf(t, "chains", "add", node, "--config", path)
	escapes.eventuallyOf(t, "nodes", "add", "901", node, "--config", path)
}

func TestACheckOfNoMessageIsAMistakeAndNoVerdict(t *testing.T) {
	for _, input := range []string{"", " \n", "[]"} {
		_, err := parseMessages("-", strings.NewReader(input))
		if _, misused := errors.AsType[usageError](err); !misused {
			t.Errorf("for the input %q the error is %v", input, err)
		}
	}
}

package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhyTakesABlockAsTheOtherCommandsPrintIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	background(t, with("serve")...)
	source, m := n.a.emit()
	n.b.consume(m)
	middle := n.b.Add()
	n.b.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why", "902", "3")...)
	rival := n.a.Move(n.a.genesis.Child())
	outcome{0, fmt.Sprintf("Notice 1: rollback at chain 901 block %v Issued 20", source.Block)}.eventuallyOf(t, with("notices")...)

	_, shortHash, _ := strings.Cut(source.Block.String(), ":")
	for _, spelling := range []string{source.Block.String(), shortHash, "0x" + shortHash, source.Hash.Hex()} {
		outcome{exitInvalid, "was rolled back. Notice 1 undid it"}.eventuallyOf(t, with("why", "901", spelling)...)
	}
	outcome{exitInvalid, "it depends on chain 901"}.eventuallyOf(t, with("why", "902", middle.Block.String())...)
	outcome{0, fmt.Sprint("Another block of this number has fallen: belay why 901 ", source.Block)}.eventuallyOf(t, with("why", "901", "1")...)
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why", "901", rival.Block.String())...)
	outcome{exitRetry, "is not known"}.eventuallyOf(t, with("why", "901", "1:deadbeef")...)
	outcome{exitFailed, "the halt was refused, and has NOT begun"}.of(t, with("halt", "--chain", "7", "--reason", "a slip")...)
}

func TestWithNoQuorumTheCommandsSayRetry(t *testing.T) {
	n := newNetwork(t)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 3)
	c.start("v0")
	outcome{exitRetry, "IT IS NOT READY"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{exitRetry, "cannot confirm its state with a quorum"}.eventuallyOf(t, c.at("v0", "why", "901", "1")...)
	c.start("v1", "v2")
	outcome{0, "All is well."}.eventuallyOf(t, c.at("v0", "status")...)
	c.kill("v2")
	outcome{exitAttention, "The validator v2 is not heard from."}.eventuallyOf(t, c.at("v0", "status")...)
}

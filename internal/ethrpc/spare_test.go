package ethrpc

import "testing"

func TestIdleConnectionsTakeAtMostAQuarterOfTheOpenFiles(t *testing.T) {
	n := newNode(t)
	c := follow(t, "http", n, newNode(t))
	node := c.Nodes().Nodes[0]
	read := func() {
		eventually(t, func() bool { _, err := node.Head(t.Context()); return err == nil })
		eventually(t, func() bool { _, err := node.HeaderAt(t.Context(), 0); return err == nil })
	}
	c.limits.spare.files = 4 * 3 // That is one for each pool of one node.
	if read(); len(node.headers.idle) != 0 {
		t.Error("a connection is kept, though two nodes share the files")
	}
	eventually(t, func() bool { read(); return len(node.heads.idle) > 0 })

	alone := c.Nodes().Config
	alone.Nodes = nil
	c.Reconfigure(alone)
	eventually(t, func() bool { read(); return len(node.headers.idle) > 0 })
}

package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheCommandsShowTheNoticesFromBeforeARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path, backup := n.shortFile(t), filepath.Join(t.TempDir(), "backup")
	with := on(path)
	validator := n.serve(t, with("serve")...)
	dropped := n.a.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why 901 %v", dropped.Hash)...)
	n.a.Move(dropped.Parent.Child())
	outcome{0, "Notice 1: rollback"}.eventuallyOf(t, with("notices")...)
	outcome{0, "The backup is in"}.of(t, with("backup %s", backup)...)
	must(t, validator.Process.Signal(os.Interrupt))
	validator.wait()
	must(t, os.RemoveAll(load(t, path).DataDir))

	outcome{0, "cast send"}.of(t, with("restore %s --copy none", backup)...)
	n.serve(t, with("serve")...)
	outcome{exitAttention, "AWAITS TAKEOVER"}.eventuallyOf(t, with("status")...)
	outcome{exitRetry, "is in force here"}.of(t, with("halt --reason theft --timeout 3s")...)
	outcome{exitFailed, "a transaction with no recipient"}.of(t, with("chains confirm --yes")...)
	outcome{0, "The chains are confirmed"}.of(t, with("chains confirm --voters-stopped --yes")...)

	outcome{0, "From before the restore"}.of(t, with("notices")...)
	outcome{0, `"beforeRestore":true`}.of(t, with("notices --json")...)
	outcome{0, "chain 901 block 1:"}.eventuallyOf(t, with("undone 1")...)
	outcome{exitInvalid, "Notice 1 undid it, before the restore"}.eventuallyOf(t, with("why 901 %x", dropped.Hash[:4])...)
	// With a cursor, the command shows what it has, and fails for what it may lack.
	outcome{exitFailed, "Notice 1: rollback"}.of(t, with("notices --after 0")...)
	outcome{exitFailed, "were lost"}.of(t, with("notices --after 1")...)
}

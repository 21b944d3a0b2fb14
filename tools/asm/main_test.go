package main

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

func TestTheAssemblyIsWhatThisWrites(t *testing.T) {
	committed, err := os.ReadFile("../../internal/base/hashing/vector_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	written, err := exec.CommandContext(t.Context(), "go", "run", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	// The first line has the command's arguments.
	_, committed, _ = bytes.Cut(committed, []byte("\n"))
	if _, written, _ = bytes.Cut(written, []byte("\n")); !bytes.Equal(written, committed) {
		t.Error("run `go generate ./internal/base/hashing`")
	}
}

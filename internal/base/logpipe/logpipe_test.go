package logpipe

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestAStalledReaderLosesOnlyTheLinesThatFindNoRoomAndIsToldHowMany(t *testing.T) {
	const lines = 2 * maxQueuedLines
	from, to := io.Pipe()
	defer from.Close()
	var w *Writer
	w = New(to, func(lost int64) { fmt.Fprintln(w, -lost) })
	for k := range lines {
		fmt.Fprintln(w, k)
	}
	reader, kept := bufio.NewReader(from), 0
	for {
		var got int
		if _, err := fmt.Fscanln(reader, &got); err != nil {
			t.Fatal(err)
		}
		if got == kept-lines && kept >= maxQueuedLines {
			return
		}
		if got != kept {
			t.Fatalf("after %d lines came %d", kept, got)
		}
		kept++
	}
}

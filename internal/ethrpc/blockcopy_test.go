package ethrpc

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
)

func TestACopyGivesItsBlocksLogsOrAnError(t *testing.T) {
	for _, lacks := range []string{rawReceipts.name, jsonReceipts.name} {
		for _, count := range []int{0, 3} {
			n := newNode(t, lacks)
			receipts, _ := traffic(count, 2)
			header, c := n.add(receipts...), follow(t, "http", n)
			want, err := c.Logs(t.Context(), header)
			var copied bytes.Buffer
			if err = errors.Join(err, c.Copy(t.Context(), header.Hash, func() io.Writer { return &copied })); err != nil {
				t.Fatalf("without %s, %d receipts cannot be read: %v", lacks, count, err)
			}
			read := func(text []byte) (right bool, err error) {
				got, logs, err := c.ReadCopy(bytes.NewReader(text))
				return got == header && reflect.DeepEqual(logs, want), err
			}
			if right, err := read(copied.Bytes()); !right {
				t.Errorf("without %s, the copy of %d receipts is misread: %v", lacks, count, err)
			}
			for k := 0; k < copied.Len(); k += 7 {
				flipped := slices.Clone(copied.Bytes())
				flipped[k] ^= 1
				if right, err := read(flipped); !right && err == nil {
					t.Fatalf("a flipped bit in byte %d changes what is read", k)
				}
				if _, err := read(copied.Bytes()[:k]); err == nil {
					t.Fatalf("the first %d bytes pass for the copy", k)
				}
			}
			if held := c.limits.HeldBytes(); held > 0 {
				t.Errorf("%d bytes are still held", held)
			}
		}
	}
}

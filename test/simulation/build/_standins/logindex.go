package logindex

import (
	"context"

	"github.com/meridian-network/belay/message"
)

// The index has no files, so each restart finds it empty. It is a cache, and may lose anything.

func Open(dir string, o Options) (*Index, error) { return newIndex(dir, o), nil }

func CheckFormat(string) error { return nil }

func (x *Index) Close() {}

func (d *disk) existing(segmentID) *segment { return nil }

// There is no writer to wait for, and a block is held once it is in memory.
func (x *Index) inWriter(ctx context.Context, _ func() error) error { return ctx.Err() }

func (x *Index) syncNow(context.Context, message.ChainID) bool { return true }

// Work takes no simulated time, and so needs no pacing.
func (p *pace) pay(context.Context, cost) {}

func (c *catalog) mayBeSealed(segmentID) bool { return false }

package bucket

import (
	"cmp"
	"context"

	"github.com/meridian-network/belay/internal/base/format"
)

// A later release puts a mark in marksFolder before it writes what this one cannot read.
const marksFolder, archiveVersion = "format", 1

// CheckFormat fails if a later release has marked the bucket, or if the store cannot say. It comes before the first write.
func (b *Bucket) CheckFormat(ctx context.Context) error {
	if b.formatChecked.Load() {
		return nil
	}
	return b.ReadFormat(ctx)
}

// ReadFormat is [Bucket.CheckFormat], and asks the store whatever it has said before.
func (b *Bucket) ReadFormat(ctx context.Context) error {
	for name, err := range b.List(ctx, marksFolder) {
		if err = cmp.Or(err, format.CheckMark("the archive", name, archiveVersion)); err != nil {
			return err
		}
	}
	b.formatChecked.Store(true)
	return nil
}

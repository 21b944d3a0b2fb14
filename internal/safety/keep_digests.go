package safety

import (
	"errors"
	"fmt"
)

// KeepDigests gives a restored cluster the archive's digests from a copy of the log that its confirmation is about to
// give up. Unlike the records in it, it is taken before the confirmation. It replaces no digest, and needs [Rules4].
type KeepDigests struct {
	NoticeBase uint64
	Objects    []Archived
	Blocks     []ArchivedBlock
}

func (r *KeepDigests) apply(t *step) error {
	if t.rules < Rules4 {
		return fmt.Errorf("%w: keeping digests needs rules 4", ErrInvalidRecord)
	} else if !t.unconfirmed || r.NoticeBase != t.notices.base {
		return fmt.Errorf("%w: that restore does not wait for its confirmation", ErrStale)
	}
	var records []Record
	for _, o := range r.Objects {
		records = append(records, &Archived{Chain: o.Chain, First: o.First, Digest: o.Digest})
	}
	for _, b := range r.Blocks {
		records = append(records, &ArchivedBlock{Chain: b.Chain, Block: b.Block, Digest: b.Digest, Final: true})
	}
	refusal := ErrNoNews
	for _, record := range records {
		if err := record.apply(t); errors.Is(err, ErrInvalidRecord) {
			return err
		} else if err == nil {
			refusal = nil
		}
	}
	return refusal
}

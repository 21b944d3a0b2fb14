package safety

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

func (v *Void) apply(t *step) error {
	i, known := t.indexOf[v.ChainID]
	if !known || len(v.By)+len(v.Reason) > maxActBytes {
		return fmt.Errorf("%w: a void needs a known chain, and at most %d bytes of text", ErrInvalidRecord, maxActBytes)
	}
	c := &t.chains[i]
	b, _ := Chain{c}.Locate(v.Hash)
	switch {
	case slices.Contains(c.voided, v.Hash) || c.isInvalid(b):
		return ErrNoNews
	case b == c.at(c.final()).Block:
		return fmt.Errorf("%w: block %v is final", ErrInvalidRecord, b)
	}
	c.voided = append(slices.Clip(c.voided), v.Hash)
	act := v.wire()
	f := c.fateOfVoided(b, fmt.Sprintf("%s voided it: %s", act.By, act.Reason))
	if c.has(b) {
		t.invalidate(map[int]uint64{i: b.Number}, f)
		return nil
	}
	t.blame(f.Cause, f.Origin)
	if f.Notice = t.nextNotice(); b.Number > 0 {
		c.rememberInvalid(b, f)
	}
	return nil
}

func (c *chain) fateOfVoided(b api.Block, detail string) fate {
	return fate{Invalid: true, Cause: api.CauseVoided, Origin: api.ChainBlock{ChainID: c.id, Block: b}, Detail: detail}
}

// Locate is [Chain.Find], but also looks in the batches that have not been taken. A block that is not found has number 0.
func (v Chain) Locate(hash common.Hash) (api.Block, bool) {
	if b, found := v.Find(hash); found {
		return b, true
	}
	for it := v.c.batches.Iterator(); !it.Done(); {
		_, batch := it.Next()
		if k := slices.Index(batch.Hashes, hash); k >= 0 && batch.First+uint64(k) > v.c.final() {
			return api.Block{Number: batch.First + uint64(k), Hash: hash}, true
		}
	}
	return api.Block{Hash: hash}, false
}

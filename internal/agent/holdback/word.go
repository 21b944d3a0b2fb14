package holdback

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/durable"
)

// bypassedFile exists once a posted block has shown sole_source false. Its text is only for the operator who deletes it.
const bypassedFile = "bypassed"

func (p *Proxy) loadBypassed() {
	_, err := os.Stat(p.bypassedPath)
	p.bypassed.Store(p.soleSource && !errors.Is(err, fs.ErrNotExist))
}

func (p *Proxy) saveBypassed(number uint64) {
	text := fmt.Appendf(nil, "Block %d was posted, and this agent never released it.\n", number)
	if err := durable.ReplaceWith(p.bypassedPath, text); err != nil {
		p.logger.Error("turn sole_source off before the agent restarts", "error", err)
	}
}

// word returns nil unless the batcher has only the blocks that the proxy has released.
func (p *Proxy) word() *agentlink.Released {
	bound := p.released.bound() // It is read first, as it rises only after bypassed is set.
	if !p.soleSource || p.bypassed.Load() {
		return nil
	}
	return bound
}

// notePosted must be called before a posted block counts as released, which would hide from validators that it never was.
func (p *Proxy) notePosted(ctx context.Context, number uint64) error {
	word := p.word()
	if word == nil || number <= word.Height {
		return nil
	}
	return p.inTurn(ctx, func(ctx context.Context) error {
		header, err := p.headers.HeaderAt(ctx, number)
		if err == nil && word.Excludes(number, header.Time, p.now()) && !p.bypassed.Swap(true) {
			p.logger.Error(troubleBypassed, "block", number)
			p.saveBypassed(number)
		}
		return err
	})
}

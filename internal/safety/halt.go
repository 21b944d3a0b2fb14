package safety

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// maxActBytes bounds the text of an [Act], as all are kept.
const maxActBytes = 2048

// BrokenFinality is the reason of the halt that the core begins by itself.
const BrokenFinality = "settlement contradicts its own finality"

func (a Act) textBytes() int { return len(a.By) + len(a.Reason) }

func (a Act) wire() api.Act {
	// Only what survives JSON is kept, so that a checkpoint restores it exactly.
	return api.Act{By: strings.ToValidUTF8(a.By, "?"), Reason: strings.ToValidUTF8(a.Reason, "?"), At: timeOf(a.UnixMilli)}
}

func (h *Halt) apply(t *step) error {
	if err := t.requireChains(h.ChainID, h.Route.From, h.Route.To); err != nil {
		return err
	}
	if h.ChainID != (message.ChainID{}) && h.Route != (api.Route{}) {
		return fmt.Errorf("%w: a halt is of a chain or of a route, and not both", ErrInvalidRecord)
	}
	if h.Key == "" || !utf8.ValidString(h.Key) || len(h.Key)+h.textBytes() > maxActBytes {
		return fmt.Errorf("%w: a halt needs a key, and at most %d bytes of text", ErrInvalidRecord, maxActBytes)
	}
	for k := h.After; k < uint64(t.halts.count()); k++ {
		if t.halts.at(int(k)).Key == h.Key {
			return ErrNoNews
		}
	}
	if err := t.RoomForHalt(h.By, h.MaxOwn); err != nil {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	t.beginHalt(h)
	return nil
}

// RoomForHalt fails if a credential has limit halts in force, unless that is zero. An act's By begins with the
// credential's name.
func (s *State) RoomForHalt(by string, limit uint64) error {
	credential, _, _ := strings.Cut(by, " ")
	var own uint64
	for _, halt := range s.inForce {
		if name, _, _ := strings.Cut(halt.By, " "); name == credential {
			own++
		}
	}
	if limit > 0 && own >= limit {
		return fmt.Errorf("%s has %d halts in force, and may begin no more until some are resumed", credential, own)
	}
	return nil
}

func (t *step) beginHalt(h *Halt) { t.beginHaltFrom(0, h) }

// beginHaltFrom gives a halt the next number, or a higher one.
func (t *step) beginHaltFrom(number uint64, h *Halt) {
	halt := api.Halt{Number: hexutil.Uint64(max(number, t.nextHalt, t.lastHalt()+1)), ChainID: h.ChainID, Key: h.Key, Act: h.wire()}
	halt.From, halt.To = h.Route.From, h.Route.To
	t.halts = t.halts.with(t.halts.count(), halt)
	t.setInForce(append(slices.Clip(t.inForce), halt))
}

func (s *State) lastHalt() uint64 {
	if n := s.halts.count(); n > 0 {
		return uint64(s.halts.at(n - 1).Number)
	}
	return 0
}

// haltForBrokenFinality halts, and halts again after a resume if settlement still disagrees.
func (t *step) haltForBrokenFinality() error {
	key := "finality-" + t.settlement.finalized().Hash.Hex()
	if _, halted := t.HaltInForce(key, api.HaltScope{}); halted {
		return ErrNoNews
	}
	t.beginHalt(&Halt{Key: key, Act: Act{By: "belay", Reason: BrokenFinality, UnixMilli: t.unixMilli}})
	t.settlement.revision++
	return nil
}

func (r *Resume) apply(t *step) error {
	k, found := t.halts.find(r.Halt)
	switch {
	case !found:
		return fmt.Errorf("%w: no halt %d", ErrInvalidRecord, r.Halt)
	case t.halts.at(k).Resumed != nil:
		return ErrNoNews
	case t.unconfirmed:
		return errUnconfirmed
	}
	resumed := *t.halts.at(k)
	resumed.Resumed = new(r.wire())
	t.halts = t.halts.with(k, resumed)
	t.setInForce(slices.DeleteFunc(slices.Clone(t.inForce), func(h api.Halt) bool { return h.Number == resumed.Number }))
	return nil
}

// restoreHalts takes those of a checkpoint.
func (s *State) restoreHalts(halts []api.Halt) {
	for k, halt := range halts {
		s.halts = s.halts.with(k, halt)
	}
	s.setInForce(slices.Clone(slices.DeleteFunc(halts, func(h api.Halt) bool { return h.Resumed != nil })))
}

func (s *State) setInForce(halts []api.Halt) {
	s.inForce = halts
	s.demands = s.workOutDemands()
}

// Halts returns every halt there has been, oldest first. The caller must not change them.
// The first call after a halt or a resume copies them all.
func (s *State) Halts() []api.Halt { return s.halts.all() }

// HaltCount counts those.
func (s *State) HaltCount() int { return s.halts.count() }

// HaltsInForce returns the halts not yet resumed, oldest first. The caller must not change them.
func (s *State) HaltsInForce() []api.Halt { return s.inForce }

// HaltInForce returns the halt in force that has that key and that scope.
func (s *State) HaltInForce(key string, scope api.HaltScope) (api.Halt, bool) {
	if k := slices.IndexFunc(s.inForce, func(h api.Halt) bool { return h.Key == key && h.Scope() == scope }); k >= 0 {
		return s.inForce[k], true
	}
	return api.Halt{}, false
}

// Halted reports whether a halt covers a message from one chain to another, as in [api.Halt.Covers].
func (s *State) Halted(from, to message.ChainID) bool {
	return slices.ContainsFunc(s.inForce, func(h api.Halt) bool { return h.Covers(from, to) })
}

// HaltedAltogether reports whether a halt covers every message to a chain. For a chain of zero, only a halt of all does.
func (s *State) HaltedAltogether(chain message.ChainID) bool {
	return slices.ContainsFunc(s.inForce, func(h api.Halt) bool { return h.CoversAllTo(chain) })
}

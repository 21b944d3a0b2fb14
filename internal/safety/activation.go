package safety

import "fmt"

// A chain's activation is given when it is added. But a derived chain's is its rollup's to set: the fork may get its
// date later, or another one. So its nodes' word takes the place of what was given.

// Undated is the activation of a chain whose fork has no date yet. It is in the year 5138.
const Undated = 100_000_000_000

// Fork is a derived chain's activation, as its rollup nodes give it.
type Fork struct {
	Time uint64
	// Passed is set once the chain has come to that time, after which no rollup changes it.
	Passed bool
}

// SetFork says what a derived chain's nodes give as its activation. It changes no judgment that has been made.
type SetFork struct {
	Chain uint32
	// Old is the chain's [Chain.Fork] as the nodes were asked.
	Old, New Fork

	ReadUnder `rlp:"optional"`
}

func (r *SetFork) apply(t *step) error {
	c, err := t.derivedChain(r.Chain)
	switch {
	case err != nil:
		return err
	case t.rules < Rules4 || r.New.Time > Undated:
		return fmt.Errorf("%w: chain %s cannot have the activation %d", ErrInvalidRecord, c.id, r.New.Time)
	case r.New == Chain{c}.Fork():
		return ErrNoNews
	case r.Old != Chain{c}.Fork():
		return ErrStale
	}
	c.Derivation.HasFork, c.Derivation.Fork = true, r.New
	return nil
}

// Fork returns the last that was set, or else one with [ChainSpec.Activation]. Only a derived chain's can change.
func (v Chain) Fork() Fork {
	if v.c.Derivation.HasFork {
		return v.c.Derivation.Fork
	}
	return Fork{Time: v.c.activation, Passed: !v.c.derived}
}

// Activation is the time of the chain's activation block, after which its messages begin.
func (v Chain) Activation() uint64 { return v.Fork().Time }

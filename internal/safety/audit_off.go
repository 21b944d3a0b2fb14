//go:build !invariants

package safety

func (*State) audit() {}

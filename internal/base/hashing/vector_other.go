//go:build !amd64

package hashing

func bestLanes() int { return 4 }

func (b *Batch) permute() { b.narrow.Permute() }

func (b *Batch) sumFullGroup(g *group, blocks int) { b.sumFour(g, blocks) }

func sumKeyedInHardware([]Keyed) (done bool) { return false }

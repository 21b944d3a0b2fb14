package main

// settler is settlement's place among the chains, which all come before it.
const settler = 255

// A chainSet has some chains, and perhaps settlement.
type chainSet [(settler + 1) / 64]uint64

func setOf(chains ...int) (s chainSet) {
	for _, c := range chains {
		s = s.with(c)
	}
	return s
}

func (s chainSet) with(chain int) chainSet {
	s[chain/64] |= 1 << (chain % 64)
	return s
}

func (s chainSet) has(chain int) bool { return s[chain/64]&(1<<(chain%64)) != 0 }

// among returns those that another set has too.
func (s chainSet) among(other chainSet) chainSet {
	for i := range s {
		s[i] &= other[i]
	}
	return s
}

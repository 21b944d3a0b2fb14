package verdict

// assert stops the validator if this package's own logic is broken: to stop costs time, and to go on might give a false
// notice. Never assert what a node, a peer, a client or a file could make false. Refuse that instead.
func assert(holds bool, invariant string) {
	if !holds {
		broken(invariant)
	}
}

// broken is apart so that assert stays small enough to inline.
func broken(invariant string) { panic("verdict: broken invariant: " + invariant) }

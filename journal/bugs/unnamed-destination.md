# One chain's own route holds up checks that name no chain (open)

**Who found it.** A model that was testing the core, at d86e8271.

**How it shows.** Chain 903 sets a level or an age for the routes to itself, with its own key. A check of a message from 901 that leaves out `executing.chainID` then gets retry, though 902 asks. With the chain named it is valid.

**The cause.** Such a check matches every route from its source. That dates from when only an operator could set one, and it now conflicts with the promise of isolation.

**Why it stays.** Leaving a chain's own settings out of such checks is one line of `workOutDemands`. But a check for 903 that names no chain would then be valid below the level that 903 has asked for, against the promise about routes. Retry is the safer of the two. Taking the chain from the caller's key would cure it for sequencers, and was not tried.

A second look left it so. A check that names no chain is the same request whether 902 sends it, or a gateway that serves 903. One world needs valid, and the other retry.
A chain's key does not tell them apart either: nothing forbids a sequencer to check for another chain, and the promise says that such a check matches every route.

**Test.** `TestRoute_AChainsOwnAgeHoldsUpNoCheckThatNamesNoChain` is expected to fail.

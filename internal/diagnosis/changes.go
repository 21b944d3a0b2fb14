package diagnosis

import "github.com/meridian-network/belay/api"

// Changes compares two lists of troubles. A trouble whose words have changed has neither begun nor ended.
func Changes(before, after []api.Trouble) (begun, ended []api.Trouble) {
	return without(after, before), without(before, after)
}

func without(troubles, others []api.Trouble) (rest []api.Trouble) {
	listed := map[troubleKey]bool{}
	for _, t := range others {
		listed[keyOf(t)] = true
	}
	for _, t := range troubles {
		if !listed[keyOf(t)] {
			rest = append(rest, t)
		}
		listed[keyOf(t)] = true
	}
	return rest
}

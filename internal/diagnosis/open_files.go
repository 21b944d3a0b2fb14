package diagnosis

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// A validator needs open files for itself, for each node's connections, and for each chain's index, agent and requests
// between peers. Its clients may take as many again. docs/running/deployment.md gives the same sum.
const ownFiles, filesPerNode, filesPerChain = 256, 8, 12

// ranOutLasts outlasts the troubles that a shortage of open files can cause, such as [api.TroubleIndexFailing].
const ranOutLasts = 11 * time.Minute

// OpenFiles is what is known of a validator's open files.
type OpenFiles struct {
	Limit uint64
	// Nodes counts those of settlement too.
	Chains, Nodes int
	// RanOut is when it could last open no more, or zero.
	RanOut time.Time
}

func (f OpenFiles) needed() uint64 {
	return 2 * uint64(ownFiles+filesPerNode*f.Nodes+filesPerChain*f.Chains)
}

// Troubles has one trouble if the limit is too low, or has lately been reached. That one takes the place of any among
// others that would blame the disk for it.
func (f OpenFiles) Troubles(now time.Time, others []api.Trouble) (all []api.Trouble) {
	ranOut := !f.RanOut.IsZero() && now.Sub(f.RanOut) < ranOutLasts
	for _, t := range others {
		if !ranOut || t.Kind != api.TroubleIndexFailing {
			all = append(all, t)
		}
	}
	text, wanted := "this validator has too few open files to keep its connections, and may run out", f.needed()
	if ranOut {
		text = "this validator has lately run out of open files, so it could not always connect, or use its disk"
		wanted = max(wanted, 2*f.Limit)
	} else if f.Limit >= wanted {
		return all
	}
	return append(all, api.Trouble{
		Kind: api.TroubleOpenFiles, Warning: true,
		Text:   sentence("%s. Its limit is %d, and its chains and nodes need about %d", text, f.Limit, f.needed()),
		Advice: sentence("raise its hard limit to at least %d, as with LimitNOFILE in its systemd unit, and restart it", wanted),
	})
}

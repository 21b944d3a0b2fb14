package cluster

import "github.com/meridian-network/belay/message"

// maxLies bounds those that a heartbeat tells of.
const maxLies = 64

// Lie says that a node has served what a block's hash proves false. Most blocks are read by one validator only, so it
// tells the others. That is for people alone: a validator chooses and believes nodes only by what it has seen itself.
type Lie struct {
	Chain message.ChainID
	// Node is the node's name at the validator that caught it. Another may not have that node at all.
	Node string
}

// Witness is a peer that has caught nodes lying.
type Witness struct {
	Name string
	Lies []Lie
}

// Witnesses returns the live peers that have lately caught nodes lying.
func (p *Health) Witnesses() (all []Witness) {
	for _, l := range *p.links.Load() {
		if heard := l.heard.Load(); heard.alive() && len(heard.Lies) > 0 {
			all = append(all, Witness{l.name, firstLies(heard.Lies)})
		}
	}
	return all
}

func firstLies(lies []Lie) []Lie { return lies[:min(len(lies), maxLies)] }

package validator

import (
	"strconv"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

var troubleDesc = desc("belay_trouble", "How many such troubles belay_status lists. There is no series for none.",
	"kind", "chain", "chain_name", "name", "warning")

// troubles reports the list of troubles, on which the alerts rest.
func (g gauges) troubles(status api.Status) {
	names := map[message.ChainID]string{}
	for _, c := range status.Chains {
		names[c.ChainID] = c.Name
	}
	counts := map[[5]string]uint64{}
	for _, t := range status.Diagnosis {
		chain, warning := chainLabel(status, t.ChainID), strconv.FormatBool(t.Warning)
		counts[[...]string{string(t.Kind), chain, names[t.ChainID], t.Name, warning}]++
	}
	for labels, count := range counts {
		g.set(troubleDesc, count, labels[:]...)
	}
}

func chainLabel(status api.Status, id message.ChainID) string {
	switch id {
	case message.ChainID{}:
		return ""
	case status.Settlement.ChainID:
		return "settlement"
	}
	return id.String()
}

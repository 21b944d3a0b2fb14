package diagnosis_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/message"
)

func TestOnlyLikeTroublesThatBeganTogetherAreGrouped(t *testing.T) {
	status := api.Status{Settlement: api.SettlementStatus{ChainID: id(900)}}
	add := func(kind api.TroubleKind, first, last uint64, after time.Duration, holdsUp ...message.ChainID) {
		for chain := first; chain <= last; chain++ {
			since := start.Add(after + time.Duration(chain-first)*time.Second)
			status.Diagnosis = append(status.Diagnosis, api.Trouble{Kind: kind, ChainID: id(chain), Since: since, HoldsUp: holdsUp})
		}
	}
	add("silent", 900, 903, 0) // Settlement's is always shown by itself.
	add(api.TroubleHalted, 901, 904, 0)
	if summary := diagnosis.Summarize(status); summary != nil {
		t.Errorf("three chains are grouped: %v", summary)
	}
	status.Diagnosis = nil
	add("silent", 901, 901, 0)
	add(api.TroubleRebuildOwed, 902, 905, time.Hour)
	add("silent", 902, 1000, time.Hour, id(903), id(1020))
	var got []string
	for _, entry := range diagnosis.Summarize(status) {
		got = append(got, fmt.Sprint(entry.Kind, " ", len(entry.Chains), " ", entry.HoldsUp))
	}
	if want := []string{"silent 99 [1020]", "rebuild-owed 4 []", "silent 0 []"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

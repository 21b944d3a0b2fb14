package workload

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestOldSeedsKeepTheirWorkloads(t *testing.T) {
	// The digest was taken before there were replicas, so the lines that spell out their absence are left out.
	const (
		want  = "f32c19db8a69bd5ace3bea66927c181273e30ed9a220eb0081136ebf793438bc"
		added = "  nodes:\n    per_chain: 1\n    settlement: 1\n    lag: 0s\n  announce_rewinds: false\n"
	)
	digest := sha256.New()
	for _, seed := range []uint64{0, 1, 3, 4, 86, 1001, 1405, 5202, 8056, FirstNodeFaultSeed - 1} {
		for rounds := 1; rounds <= 3; rounds++ {
			text, err := Chaos(seed, rounds).Marshal()
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprint(digest, strings.Replace(string(text), added, "", 1))
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != want {
		t.Errorf("the old seeds' workloads have the digest %s, want %s", got, want)
	}
}

func TestNewSeedsNeverLetAMajorityMislead(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		w := Chaos(FirstNodeFaultSeed+seed, 2)
		wantRoundTrip(t, w)
		liars := map[Node]Node{}
		for _, e := range w.Events {
			seen[string(e.Do)], seen[e.How] = true, true
			if e.Do != Lie && e.Do != Lag && e.Behind == 0 {
				continue
			}
			if liar, ok := liars[e.Node.Primary()]; ok && liar != e.Node || len(w.ReplicasOf(e.Node.Primary())) == 0 {
				t.Fatalf("seed %d: {%s} is one liar too many", w.Seed, e)
			}
			liars[e.Node.Primary()] = e.Node
		}
	}
	for _, want := range []string{"freeze", "lag", "flap", "abandon", LieFork, LieLower, LieReceipts, LieFinality} {
		if !seen[want] {
			t.Errorf("no seed drew %s", want)
		}
	}
}

func TestSourcesPerChainFavoursBusyChains(t *testing.T) {
	w := mustParse(t, "{network: {chains: 200}, traffic: {sources_per_chain: 8, chain_skew: 1}}")
	consumers := make([]int, w.Network.Chains)
	for chain := range consumers {
		sources := w.Sources(chain)
		if len(slices.Compact(slices.Clone(sources))) != 8 || !slices.Equal(sources, w.Sources(chain)) {
			t.Fatalf("chain %d consumes from %v, then from %v", chain, sources, w.Sources(chain))
		}
		for _, source := range sources {
			consumers[source]++
		}
	}
	if consumers[0] < 120 || consumers[199] > 10 {
		t.Errorf("the busiest chain has %d consumers, and the quietest %d", consumers[0], consumers[199])
	}
}

func TestTheNewestSeedsTryWordsAgentsAndDerivedChains(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(20) {
		w := Chaos(FirstWordSeed+seed, 1)
		wantRoundTrip(t, w)
		if derived := len(w.Network.Derived) > 0; derived != (seed%2 == 1) {
			t.Errorf("seed %d has the derived chains %v", w.Seed, w.Network.Derived)
		}
		for _, e := range w.Events {
			seen[string(e.Do)], seen[string(e.Node.Role())], seen[fmt.Sprint("sent: ", e.Sent)] = true, true, true
		}
	}
	for _, want := range []string{"false_word", "reset", "flap", "agent", "sent: true"} {
		if !seen[want] {
			t.Errorf("no seed drew %s", want)
		}
	}
}

func TestSeedsWithAgesSetOneAtTheStartAndLiftSome(t *testing.T) {
	lifts := 0
	for seed := range uint64(20) {
		w := Chaos(FirstAgeSeed+seed, 1)
		wantRoundTrip(t, w)
		if first := w.Events[0]; first.At != 0 || first.MinAge == nil || *first.MinAge == 0 {
			t.Errorf("seed %d begins with {%s}", w.Seed, first)
		}
		for _, e := range w.Events {
			if e.MinAge != nil && *e.MinAge == 0 {
				lifts++
			}
		}
	}
	if lifts == 0 {
		t.Error("no seed lifts an age")
	}
}

func TestOnlyTheSeedsOfOverloadStarveValidators(t *testing.T) {
	for seed := range uint64(20) {
		if w := Chaos(FirstOverloadSeed-1-seed, 1); w.Starves() {
			t.Errorf("seed %d starves a validator", w.Seed)
		}
		w := Chaos(FirstOverloadSeed+seed, 1)
		wantRoundTrip(t, w)
		for _, action := range []Action{NarrowLink, CapCPU} {
			for _, node := range w.Validators() {
				if !slices.ContainsFunc(w.Events, func(e Event) bool { return e.Do == action && e.Node == node }) {
					t.Errorf("seed %d has no %s of %s", w.Seed, action, node)
				}
			}
		}
	}
}

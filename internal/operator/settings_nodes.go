package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/settings"
)

// A URL that works from one machine may not from the next. So every voter that answers tests a change of nodes.

// NodeTestPath has a voter test a change of nodes, which comes encrypted.
const NodeTestPath = "/settings/test"

const (
	// nodeTestTimeout bounds the test of one node, and a voter has thrice that for all.
	nodeTestTimeout  = 5 * time.Second
	maxNodeTestBytes = 8 << 20
)

// nodeTest is what one voter found.
type nodeTest struct{ Failures, Warnings []string }

// testNodes fails if any voter finds that a change would leave a chain unheard.
func (o *Operator) testNodes(ctx context.Context, view *settings.View, changes []settings.ChainChange) ([]string, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	voters := o.Replica.Load().Voters
	tests := make([]nodeTest, len(voters))
	var asking sync.WaitGroup
	for i, voter := range voters {
		asking.Go(func() {
			if voter.Name == o.Config.Name {
				tests[i] = o.testHere(ctx, changes, true)
			} else if o.Exchange.Post(ctx, voter.Peer, NodeTestPath, view.EncryptChanges(changes), 3*nodeTestTimeout, &tests[i]) != nil {
				tests[i].Warnings = []string{"it did not answer, so the nodes were not tested from there"}
			}
		})
	}
	asking.Wait()
	failures, warnings := gather(voters, tests, func(t nodeTest) []string { return t.Failures }),
		gather(voters, tests, func(t nodeTest) []string { return t.Warnings })
	if len(failures) > 0 {
		return nil, errors.New(strings.Join(failures, "\n"))
	}
	return warnings, nil
}

// gather says each finding once, with the voters that made it.
func gather(voters []config.Voter, tests []nodeTest, of func(nodeTest) []string) (lines []string) {
	madeBy := map[string][]string{}
	for i, test := range tests {
		for _, finding := range of(test) {
			if madeBy[finding] = append(madeBy[finding], voters[i].Name); len(madeBy[finding]) == 1 {
				lines = append(lines, finding)
			}
		}
	}
	for k, finding := range lines {
		lines[k] = fmt.Sprintf("%s (at %s)", finding, strings.Join(madeBy[finding], ", "))
	}
	return lines
}

// ServeNodeTest answers a peer at [NodeTestPath].
func (o *Operator) ServeNodeTest(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxNodeTestBytes))
	changes, ok := o.Settings.Now().DecryptChanges(body)
	if err != nil || !ok {
		http.Error(w, "it cannot be decrypted", http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(o.testHere(machine.With(r.Context(), o.Exchange.Machine), changes, false)) // The asker notices a short body.
}

// testHere passes over a chain that this voter overrides, unless it must test all.
func (o *Operator) testHere(ctx context.Context, changes []settings.ChainChange, all bool) (test nodeTest) {
	network := o.Settings.Now().Network
	found := make([]nodeTest, len(changes))
	var testing sync.WaitGroup
	for i, change := range changes {
		if own := network.Find(change.New.ID); all || own == nil || !own.Override {
			testing.Go(func() { found[i] = testChange(ctx, &network, change) })
		}
	}
	testing.Wait()
	for _, one := range found {
		test.Failures, test.Warnings = append(test.Failures, one.Failures...), append(test.Warnings, one.Warnings...)
	}
	return test
}

// testChange demands that each new node works, and that enough work to agree. A chain that is unheard already may be
// mended one node at a time.
func testChange(ctx context.Context, network *config.Network, change settings.ChainChange) (test nodeTest) {
	subject, old := "chain "+api.Label(change.New.ID, change.New.Name), slices.Concat(change.Old.URLs(), change.Old.SafeURLs())
	results, short := probeChain(ctx, network, change.New)
	for _, r := range results {
		text := config.HideURLs(fmt.Sprintf("%s of %s failed its test: %v", config.NodeName(r.url), subject, r.err))
		switch isNew := !slices.Contains(old, r.url); {
		case !r.works() && isNew:
			test.Failures = append(test.Failures, text)
		case !r.works():
			test.Warnings = append(test.Warnings, text)
		case r.err != nil && isNew:
			test.Warnings = append(test.Warnings, config.HideURLs(fmt.Sprintf("%s of %s: %v", config.NodeName(r.url), subject, r.err)))
		}
	}
	if short > 0 && len(test.Failures) == 0 {
		if _, before := probeChain(ctx, network, change.Old); short >= before {
			text := fmt.Sprintf("%s would be unheard: %d of its nodes must agree, and too few of them work", subject, change.New.MustAgree())
			test.Failures = append(test.Warnings, text)
		}
	}
	return test
}

type probed struct {
	url string
	err error
}

func (p probed) works() bool {
	_, mild := errors.AsType[provision.Warning](p.err)
	return p.err == nil || mild
}

// probeChain tests each of a chain's nodes as `belay doctor` does, and says by how many those that work fall short.
func probeChain(ctx context.Context, network *config.Network, chain config.Chain) (results []probed, short int) {
	ctx, cancel := context.WithTimeout(ctx, nodeTestTimeout)
	defer cancel()
	heads := len(chain.URLs())
	var probing sync.WaitGroup
	results = make([]probed, heads+len(chain.SafeURLs()))
	for k, url := range slices.Concat(chain.URLs(), chain.SafeURLs()) {
		probe := provision.ProbeNode
		if k >= heads {
			probe = provision.ProbeSafeHead
		}
		probing.Go(func() {
			_, err := probe(ctx, network, chain, url)
			results[k] = probed{url, err}
		})
	}
	probing.Wait()
	working := func(some []probed) int {
		return len(slices.DeleteFunc(slices.Clone(some), func(p probed) bool { return !p.works() }))
	}
	short = max(0, chain.MustAgree()-working(results[:heads]))
	if chain.Derived {
		short += max(0, chain.MustAgreeOnSafe()-working(results[heads:]))
	}
	return results, short
}

package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// probeSilence is how long a probe must stay lost, beyond the links' delay, to show a cut.
const probeSilence = 100 * time.Millisecond

var errNotIsolated = errors.New("this network cannot be cut or slowed: start it with 'meridian up --isolate'")

// resolveSides replaces leader, follower and others by nodes. One named twice stays on its first side.
func resolveSides(sides [][]workload.Node, c cast, all []workload.Node) [][]workload.Node {
	resolved := make([][]workload.Node, len(sides))
	placed := map[workload.Node]bool{workload.Others: true}
	place := func(side int, names []workload.Node) {
		for _, name := range names {
			if name = c.of(name); !placed[name] {
				placed[name], resolved[side] = true, append(resolved[side], name)
			}
		}
	}
	for i, side := range sides {
		place(i, side)
	}
	for i, side := range sides {
		if slices.Contains(side, workload.Others) {
			place(i, all)
		}
	}
	return resolved
}

func sideNames(sides [][]workload.Node) [][]string {
	names := make([][]string, len(sides))
	for i, side := range sides {
		for _, name := range side {
			names[i] = append(names[i], string(name))
		}
	}
	return names
}

func (r *run) link(from, to workload.Node) fault.Link {
	return fault.Link{From: r.nodes[from].program.Host, To: r.nodes[to].program.Host}
}

// linksAcross returns the links that a partition cuts.
func (r *run) linksAcross(sides [][]workload.Node, oneWay bool) (links []fault.Link) {
	for i, side := range sides {
		for _, far := range slices.Concat(sides[i+1:]...) {
			for _, near := range side {
				if links = append(links, r.link(near, far)); !oneWay {
					links = append(links, r.link(far, near))
				}
			}
		}
	}
	return links
}

func (r *run) partition(_ context.Context, f *firing) (func() error, error) {
	if r.network == nil {
		return nil, errNotIsolated
	}
	sides := resolveSides(f.Sides, f.cast, r.Workload.Nodes())
	links := r.linksAcross(sides, f.OneWay)
	if len(links) == 0 {
		return nil, fmt.Errorf("the sides came to %v, with nothing between them", sides)
	}
	heal, err := r.network.Cut(links)
	if err != nil {
		return heal, err
	}
	f.record.Applied = history.Now()
	for _, l := range []fault.Link{links[0], links[len(links)-1]} {
		if _, arrived, err := fault.Probe(l, r.Workload.Network.LongestDelay()+probeSilence); arrived || err != nil {
			return heal, errors.Join(errors.New("a probe did not vanish in the cut"), err)
		}
	}
	smallest := slices.MinFunc(sides, func(a, b []workload.Node) int { return len(a) - len(b) })
	f.record.Detail = fmt.Sprintf("%d links are cut around %v, and probes were lost", len(links), smallest)
	return heal, nil
}

func (r *run) slowLink(_ context.Context, f *firing) (func() error, error) {
	if r.network == nil {
		return nil, errNotIsolated
	}
	name := f.cast.of(f.Node)
	heal, err := r.network.Slow(r.nodes[name].program.Host, f.Delay)
	if err != nil {
		return heal, err
	}
	f.record.Applied = history.Now()
	took, arrived, err := fault.Probe(fault.Link{From: r.nodes[name].program.Host, To: r.witness}, f.Delay+eventPatience)
	if !arrived || took < f.Delay {
		return heal, errors.Join(fmt.Errorf("a probe was not delayed: it arrived %v, after %v", arrived, took), err)
	}
	f.record.Detail = fmt.Sprintf("a probe from %s took %v", name, took.Round(time.Millisecond))
	return heal, nil
}

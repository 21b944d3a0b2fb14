package stories

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

// savedGenesisTime is in 2023.
const savedGenesisTime = 1_700_000_000

const savedTimesFile = "times.json"

// savedTimes has all of a saved history that depends on when its release ran. A validator concludes little from chains
// that are old or stand still, so they get fillers during each step of that run. A later run adds the same ones.
type savedTimes struct {
	Genesis uint64
	// Rules are the latest that the release had.
	Rules safety.Rules
	// Fillers has their timestamps, step by step.
	Fillers [][]uint64
}

// timesOfToday leaves room for a history of 600 blocks.
func timesOfToday() *savedTimes {
	return &savedTimes{Genesis: uint64(time.Now().Unix()) - 600, Rules: safety.LatestRules}
}

// timesIn reads a saved cluster's. Those of 12f1ce31 and before have none, as their chains stood still in 2023.
func timesIn(t testing.TB, path string) *savedTimes {
	files, err := zip.OpenReader(path)
	must(t, err)
	defer files.Close()
	times := &savedTimes{Genesis: savedGenesisTime}
	if text, err := fs.ReadFile(files, savedTimesFile); !errors.Is(err, fs.ErrNotExist) {
		must(t, errors.Join(err, json.Unmarshal(text, times)))
	}
	return times
}

func (c *savedVoters) fillAt(time uint64) {
	for _, chain := range c.filled {
		chain.FillAt(time)
	}
}

// takeStep has the chains add fillers while the release takes a step.
func (c *savedVoters) takeStep(step func(*node)) {
	done, added := make(chan struct{}), make(chan []uint64)
	go func() {
		var times []uint64
		for {
			select {
			case now := <-time.After(chaintest.FillPace):
				c.fillAt(uint64(now.Unix()))
				times = append(times, uint64(now.Unix()))
			case <-done:
				added <- times
				return
			}
		}
	}()
	defer func() {
		close(done)
		c.times.Fillers = append(c.times.Fillers, <-added)
	}()
	step(c.nodes[0])
}

// passStep adds the fillers of the next step, in its place.
func (c *savedVoters) passStep(func(*node)) {
	if len(c.times.Fillers) == 0 {
		return
	}
	for _, time := range c.times.Fillers[0] {
		c.fillAt(time)
	}
	c.times.Fillers = c.times.Fillers[1:]
}

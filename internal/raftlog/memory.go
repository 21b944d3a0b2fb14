package raftlog

import (
	"os"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

// A folder that is replaced, by an old one or for a restore, takes with it the name of the history that it held. Then nothing
// shows that other folders of that history were given up, and the voters wait for an operator. The memory file spares them that, and keeps
// revoked names through a restore. No acknowledged write rests on it, so a validator goes on if it cannot be written.

// recall returns what the memory file holds, if anything.
func (c Config) recall() (memory protocol.Memory) {
	if text, err := os.ReadFile(c.MemoryFile); err != nil || json.Unmarshal(text, &memory) != nil {
		return protocol.Memory{}
	}
	return memory
}

func (c Config) remember(memory protocol.Memory) {
	err := durable.Replace(c.MemoryFile, func(draft *os.File) error { return json.MarshalWrite(draft, memory) })
	if err != nil {
		c.Logger.Warn("cannot note the log's history beside the configuration; after a restore here, the other voters' folders `log` may have to be moved away", "error", err)
	}
}

// The voters may have changed since a backup, or an old disk. So the latest are noted too, for a restore or a recovery to look for.

func (c Config) votersFile() string { return c.MemoryFile + ".voters" }

func (c Config) recallVoters() (m protocol.Membership) {
	if text, err := os.ReadFile(c.votersFile()); err != nil || json.Unmarshal(text, &m) != nil {
		return protocol.Membership{}
	}
	return m
}

// noteVoters may fail, as [Config.remember] then does, which warns of it.
func (c Config) noteVoters(m protocol.Membership) {
	_ = durable.Replace(c.votersFile(), func(draft *os.File) error { return json.MarshalWrite(draft, m) })
}

// isNews reports whether a membership is neither one that is known, nor an earlier one.
func isNews(m, known protocol.Membership) bool {
	if m.History.Name == known.History.Name {
		return m.Version > known.Version
	}
	return !known.History.Follows(m.History)
}

// knownVoters returns the voters that a folder knows of, and any later ones that were noted.
func (c Config) knownVoters(folder *store.Folder) []config.Voter {
	if noted := c.recallVoters(); isNews(noted, folder.State.Membership) || !isNews(folder.State.Membership, noted) { // The same voters may have moved.
		return slices.Concat(folder.State.Membership.Voters, noted.Voters)
	}
	return folder.State.Membership.Voters
}

// forget is for a new cluster, which has revoked nobody.
func (c Config) forget() { _, _ = os.Remove(c.MemoryFile), os.Remove(c.votersFile()) } // Usually there are none.

package raftlog

import (
	"slices"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

// A folder that is replaced, by an old one or for a restore, takes with it the name of the history that it held. Then nothing
// shows that other folders of that history were given up, and the voters wait for an operator. The memory file spares them that, and keeps
// revoked names through a restore. No acknowledged write rests on it, so a validator goes on if it cannot be written.

// Notes returns the place of the validator's side files.
func (c Config) Notes() notes.Place { return notes.Place{Log: c.Dir, Config: c.ConfigFile} }

// recall returns what the memory file holds, if anything.
func (c Config) recall() protocol.Memory { return notes.Recall[protocol.Memory](c.Notes().Memory()) }

func (c Config) remember(memory protocol.Memory) {
	if err := c.Notes().Memory().Replace(memory); err != nil {
		c.Logger.Warn("cannot note the log's history beside the configuration; after a restore here, the other voters' folders `log` may have to be moved away", "error", err)
	}
}

// The voters may have changed since a backup, or an old disk. So the latest are noted too, for a bootstrap, a restore or a recovery to look for.

func (c Config) recallVoters() protocol.Membership {
	return notes.Recall[protocol.Membership](c.Notes().Voters())
}

// trustedVoters is the note as a bootstrap may rely on it. One that cannot be replaced may have missed a restore.
func (c Config) trustedVoters() (m protocol.Membership) {
	if c.Notes().CheckMemory() == nil {
		m = c.recallVoters()
	}
	return m
}

// noteVoters may fail, as [Config.remember] then does, which warns of it. No note is left that excuses a present voter.
func (c Config) noteVoters(m protocol.Membership) (noted bool) {
	note := c.Notes().Voters()
	if note.Replace(m) == nil {
		return true
	}
	old := c.recallVoters()
	if slices.ContainsFunc(m.Voters, func(v config.Voter) bool { return old.MayVote(v.Name) != nil }) {
		note.Remove()
	}
	return false
}

// knownVoters returns the voters that a folder knows of, and any later ones that were noted.
func (c Config) knownVoters(folder *store.Folder) []config.Voter {
	if noted := c.recallVoters(); noted.IsNewsTo(folder.State.Membership) || !folder.State.Membership.IsNewsTo(noted) { // The same voters may have moved.
		return slices.Concat(folder.State.Membership.Voters, noted.Voters)
	}
	return folder.State.Membership.Voters
}

// isInPlace reports whether this machine has run in a saved log's history, and is among the latest voters that are known here.
// A name and an address show nothing, as another site may use the same.
//
// It is also false if a voter is to come back that was removed. Those that remained could start from snapshots without it.
//
// With no archive it is false too if a voter is left out. That one may have removed this machine, which never heard of it.
func (c Config) isInPlace(saved *Copy) bool {
	hasRun := notes.Recall[Mark](c.Notes().Mark()).History != 0 && !c.Notes().MemoryIsCopy()
	if !hasRun || !slices.Contains(c.recall().Histories, saved.History.Name) {
		return false
	}
	then, noted := protocol.Membership{Voters: saved.Voters}, c.recallVoters()
	wasRemoved := func(v config.Voter) bool { return noted.MayVote(v.Name) != nil }
	isLeftOut := func(v config.Voter) bool {
		return !wasRemoved(v) && !protocol.Membership{Voters: c.Voters}.HasVoter(v.Name)
	}
	if !c.IsArchived && slices.ContainsFunc(slices.Concat(then.Voters, noted.Voters), isLeftOut) {
		return false
	}
	return !slices.ContainsFunc(c.Voters, wasRemoved) && (then.HasVoter(c.Name) || noted.HasVoter(c.Name))
}

// forget is for a new cluster, which has revoked nobody.
func (c Config) forget() {
	c.Notes().Memory().Remove()
	c.Notes().Voters().Remove()
	c.Notes().Mark().Remove()
	c.Notes().OwesTakeover().Remove()
}

// Package notes keeps a validator's side files: the small JSON files that it has apart from the agreed log
// and the log index. Any of them may be lost or out of date, so no acknowledged write rests on one.
//
//	belay.yaml.memory            the log's histories, and the members that were revoked
//	belay.yaml.memory.voters     the latest voters
//	belay.yaml.memory.counts     how far the notices have gone
//	belay.yaml.memory.acts       how far the operators' acts have gone
//	belay.yaml.memory.chains     the chains that were added, with their anchors
//	belay.yaml.memory.settings   the agreed settings, with their secrets encrypted
//	data/settings                the same again
//	belay.yaml.memory.takeover   there while the validator's cluster is a restored one that owes its takeover
//	belay.yaml.memory.origin     when that file itself was made, which tells a copy from its original
//	data/log/origin              the same for the log
//	belay.yaml.memory.archive/   the digests of the archive's objects
//	data/index/archive/          the same again
//	data/displaced/              backups of logs that were replaced, and may hold what the cluster lacks
//	data/passed-over/            backups of logs in whose place `belay recover` took one of the archive's copies
//	data/moves                   when each node last showed a new block
//	data/hashed-once             the final blocks that no second validator has hashed
//	data/index/hashed-once       the same again
//	data/index/drilled           there if a drill has used the index
//	data/last-known              the last state that a quorum confirmed, for people to see while there is none
//	data/troubles                the pace of batches and of finality, and the messages consumed against halts
//	data/log.counts              release de916af3's second copy of the counts, which is only read
//	belay.yaml.memory.admins     release 12f1ce31's list of each voter's credentials, which is only read
//
// This package knows where each is, its version, and how it is written. What a file means is known to its user.
package notes

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/meridian-network/belay/internal/base/absent"
	"github.com/meridian-network/belay/internal/config"
)

// Place says where one validator's notes are.
type Place struct {
	// Log is the folder of the agreed log, in the data folder.
	Log string
	// Config is the configuration's file, if it has one, or that name in memory_dir. The notes beside it outlast the data folder.
	Config string
}

// Of returns the place of a validator's notes.
func Of(cfg *config.Config) Place { return Place{Log: cfg.LogDir(), Config: cfg.MemoryPath()} }

// Memory has the log's histories, and the revoked members. With no configuration file, it is beside the log.
func (p Place) Memory() File { return File(cmp.Or(p.Config, p.Log) + ".memory") }

// Voters has the latest voters.
func (p Place) Voters() File { return p.Memory() + ".voters" }

// Counts has how far the notices have gone.
func (p Place) Counts() File { return p.Memory() + ".counts" }

// Mark has the last operator's act that the validator has shown.
func (p Place) Mark() File { return p.Memory() + ".acts" }

// OwesTakeover is there while the voters that a restore or a drill has left elsewhere could start again. Only its existence counts.
func (p Place) OwesTakeover() File { return p.Memory() + ".takeover" }

// OldCounts is the copy of Counts that release de916af3 kept in the data folder.
func (p Place) OldCounts() File { return File(p.Log + ".counts") }

// Chains has the chains that were added.
func (p Place) Chains() File { return p.Memory() + ".chains" }

// Settings has the agreed settings, in two copies. The data folder may be lost, and the other may be read-only.
func (p Place) Settings() []File { return []File{p.Memory() + ".settings", p.data().File("settings")} }

// OldAdmins has the admin credentials that each voter listed or had dropped, as release 12f1ce31 kept them.
func (p Place) OldAdmins() File { return p.Memory() + ".admins" }

// Displaced has backups, and no JSON.
func (p Place) Displaced() Folder { return Folder(p.data().File("displaced")) }

// PassedOver has backups too. Only an operator reads or deletes them.
func (p Place) PassedOver() Folder { return Folder(p.data().File("passed-over")) }

// Moves has when each node last showed a new block.
func (p Place) Moves() File { return p.data().File("moves") }

// HashedOnce has the final blocks that no second validator has hashed, in two copies. One stays with the index.
func (p Place) HashedOnce() []File {
	return []File{p.data().File("hashed-once"), p.data().File("index/hashed-once")}
}

// Drilled is there if a drill has marked blocks as final in the index. Only its existence counts.
func (p Place) Drilled() File { return p.data().File("index/drilled") }

// LastKnown has the last state that a quorum confirmed.
func (p Place) LastKnown() File { return p.data().File("last-known") }

// Troubles has what the diagnosis has learned over time.
func (p Place) Troubles() File { return p.data().File("troubles") }

// Digests returns the folders that each get every note of the archive's digests.
// The data folder may be lost, and the configuration's may be read-only.
func (p Place) Digests() []Folder {
	folders := []Folder{Folder(p.data().File("index/archive"))}
	if p.Config != "" {
		folders = append(folders, Folder(p.Memory()+".archive"))
	}
	return folders
}

func (p Place) data() Folder { return File(p.Log).folder() }

// CheckFormat fails if a later release has written any note, even one that this release does not know.
func (p Place) CheckFormat() error {
	files := slices.Concat(p.data().Files(""), p.Memory().folder().Files(filepath.Base(string(p.Memory()))))
	for _, folder := range p.Digests() {
		files = append(files, folder.Files("")...)
	}
	for _, file := range files {
		if err := file.checkFormat(); err != nil {
			return err
		}
	}
	return nil
}

// CheckReadable fails if the system will not read a note that shows a disk to be old, or a credential to be revoked.
// That note would pass for none, and be replaced. One that is missing or damaged is lost, and stops nothing.
func (p Place) CheckReadable() error {
	for _, file := range append(p.Settings(), p.Memory(), p.Voters(), p.Counts(), p.Mark(), p.memoryOrigin()) {
		if _, err := file.Bytes(); err != nil && !absent.Is(err) && !errors.Is(err, syscall.EISDIR) {
			return fmt.Errorf("%w. It may show that the data folder has gone back in time: mend it or, if it is lost, delete it", err)
		}
	}
	return nil
}

// MakeMemory creates the folder of the notes that outlast the data folder, unless it is there.
func (p Place) MakeMemory() error { return p.Memory().folder().Make() }

// CheckMemory fails if those notes cannot be written.
func (p Place) CheckMemory() error {
	if folder := p.Memory().folder(); !folder.isWritable() {
		return fmt.Errorf("the validator cannot write in %s", folder)
	}
	return nil
}

// Unused reports whether the notes that every run leaves are missing, though they could have been written.
func (p Place) Unused() bool {
	if !isMissing(string(p.Memory())) || !isMissing(string(p.Counts())) {
		return false
	}
	// If the configuration has no file, their folder is made with the log's.
	folder := p.Memory().folder()
	return isMissing(string(folder)) || folder.isWritable()
}

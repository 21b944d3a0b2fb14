package logcopy

import (
	"context"
	"slices"
	"strconv"

	"github.com/meridian-network/belay/message"
)

// The store may go down just before it would have taken an entry, and the cluster then goes on without it. Two steps
// are too weighty for that: to add a chain, and to end a history without one of its voters. Each is first noted in the
// store, by an empty object. These are apart from the restores' folders, which an operator may delete.

func (s *Store) note(ctx context.Context, folder, name string) error {
	put := func(ctx context.Context, name string) (struct{}, error) { return struct{}{}, s.put(ctx, name, nil) }
	_, err := retried(ctx, put, folder+"/"+name)
	return err
}

func (s *Store) chainsFolder(key [32]byte) string { return "chains/" + s.folderOf(key).name }

// NoteChain records that a chain is about to be added.
func (s *Store) NoteChain(ctx context.Context, key [32]byte, id message.ChainID) error {
	return s.note(ctx, s.chainsFolder(key), id.String())
}

// NotedChains returns those that [Store.NoteChain] was given.
func (s *Store) NotedChains(ctx context.Context, key [32]byte) (ids []message.ChainID, _ error) {
	names, err := s.list(ctx, s.chainsFolder(key))
	for _, name := range names {
		if id, err := message.ParseChainID(name); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

const skipsFolder = "skips"

// HasCopy reports whether the store has any copy of a cluster's log.
func (s *Store) HasCopy(ctx context.Context, key [32]byte) (bool, error) {
	l, err := s.folderOf(key).list(ctx)
	return len(l.series) > 0, err
}

// NoteSkip records that the voters are about to go on from a history, and to skip one of them.
func (s *Store) NoteSkip(ctx context.Context, history uint64) error {
	return s.note(ctx, skipsFolder, strconv.FormatUint(history, 16))
}

// HasSkip reports whether [Store.NoteSkip] was given a history.
func (s *Store) HasSkip(ctx context.Context, history uint64) (bool, error) {
	names, err := s.list(ctx, skipsFolder)
	return slices.Contains(names, strconv.FormatUint(history, 16)), err
}

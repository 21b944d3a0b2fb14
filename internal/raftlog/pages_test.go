package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// One changed byte must never end the process. If the audit lets it pass, the
// database must still be one that a refounder can copy, with all of its writes.
func TestOneDamagedByteInTheDatabase(t *testing.T) {
	nodes := startCluster(t, 3)
	for round := range 4 {
		for i := range 30 {
			nodes[0].append(fmt.Sprint("record", i))
		}
		if round == 1 {
			nodes[0].saveCheckpoint(5000)
		}
		stop(nodes[1+round%2])
		start(nodes[1+round%2])
		awaitServing(nodes...)
	}
	stop(nodes...)
	log := nodes[0].diskLog()
	path, _ := log.databases()
	must(t, log.rewriteDatabases()) // or most of the file would be spare room
	sound, err := os.ReadFile(path)
	must(t, err)
	want := countWrites(t, path)
	var used []int // all but the first two pages, for damage to the newer is a torn write
	for at := 2 * os.Getpagesize(); at < len(sound); at++ {
		if slices.Max(sound[at-3:at+1]) != 0 {
			used = append(used, at)
		}
	}
	random, tries, passed := rand.New(rand.NewPCG(*stressSeed, 0)), *stressRounds*100, 0
	for range tries {
		damaged, at := slices.Clone(sound), used[random.IntN(len(used))]
		damaged[at] ^= byte(1 + random.IntN(255))
		must(t, os.WriteFile(path, damaged, 0o600))
		if err := log.checkDatabase(nodes[0].keys); errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			t.Fatalf("byte %d: %v", at, err)
		}
		passed++
		must(t, log.rewriteDatabases())
		if got := countWrites(t, path); got != want {
			t.Errorf("with byte %d damaged the audit passes, but %d of %d writes are left", at, got, want)
		}
	}
	t.Logf("%d of %d passed the audit", passed, tries)
}

func countWrites(t *testing.T, path string) (count int) {
	must(t, readBolt(path, func(db *bolt.DB) error {
		return db.View(func(tx *bolt.Tx) error { count = tx.Bucket([]byte("key")).Stats().KeyN; return nil })
	}))
	return count
}

func TestPagesOfTheWrongShape(t *testing.T) {
	const size = 64
	branchTo := func(id, child byte) []byte {
		return []byte{0: id, 8: branchPage, 10: 1, 16: elementBytes, 20: 1, 24: child, 32: 'k', size - 1: 0}
	}
	leaf := func(at int, value byte) []byte {
		page := []byte{0: 2, 8: leafPage, 10: 2, 20: 32, 24: 1, 28: 1, 36: 18, 40: 1, 44: 1, 48: 'k', 'v', 'l', 'v', size - 1: 0}
		page[at] = value
		return page
	}
	for name, c := range map[string]struct {
		branch, leaf []byte
		sound        bool
	}{
		"sound":                  {branchTo(1, 2), leaf(0, 2), true},
		"a cycle":                {branchTo(1, 1), leaf(0, 2), false},
		"a lower count":          {branchTo(1, 2), leaf(10, 1), false},
		"a count of none":        {branchTo(1, 2), leaf(10, 0), false},
		"a wild offset":          {branchTo(1, 2), leaf(22, 0xa8), false},
		"a value beyond the end": {branchTo(1, 2), leaf(46, 1), false},
	} {
		p := pages{file: slices.Concat(make([]byte, size), c.branch, c.leaf), size: size, seen: map[uint64]bool{}}
		if got := p.tree(1, false); got != c.sound {
			t.Errorf("%s: sound is %v", name, got)
		}
	}
}

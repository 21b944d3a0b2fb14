package stories

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/test/chaintest"
)

// spoilIndex changes every file of a stopped validator's log index.
func (v *node) spoilIndex(spoil func([]byte) []byte) {
	spoiled := 0
	must(v.t, filepath.WalkDir(filepath.Join(v.config.DataDir, "index"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		spoiled++
		return os.WriteFile(path, spoil(content), 0o600)
	}))
	if spoiled == 0 {
		v.t.Fatal("the index has no files")
	}
}

func TestDisk_ADamagedIndexIsNeverTakenForAnInvalidMessage(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"flipped bits": func(content []byte) []byte {
			for k := range content {
				content[k] ^= 1
			}
			return content
		},
		"writes torn by a loss of power": func(content []byte) []byte { clear(content[8:]); return content[:len(content)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a := grow(n.A, 3)
			n.S.Finalize(n.S.Add(post(a[0], a[1])))
			v.shows("finalized", a[1])
			v.shows("cross-unsafe", a[2])
			v.stop()

			v.spoilIndex(spoil)
			v.endpoints[n.A].Tamper(chaintest.Receipts, half)
			b1 := n.B.Add(consume(a[0].Message(0)), consume(a[2].Message(0)))
			v.start().shows("needs source A3", b1)
			v.withholds(a[0].Message(0), a[2].Message(0), forged(a[2].Message(0)))

			v.endpoints[n.A].Heal()
			v.shows("cross-unsafe", b1)
			v.says(a[0].Message(0), "valid finalized")
		})
	}
}

// fillDisk makes every further write to a file fail.
func (v *node) fillDisk() {
	must(v.t, unix.Prlimit(v.pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
}

func TestDisk_AReaderWithAFullDiskAnswersFromMemory(t *testing.T) {
	n := newNetwork(t)
	n.found(1)[0].start()
	reader := n.configure("reader").start()
	reader.fillDisk()

	a1, b1 := n.pair()
	reader.says(b1.Message(0), "valid cross-unsafe")
	reader.says(forged(a1.Message(0)), "invalid no-such-log")
}

func TestDisk_AVoterWithAFullDiskStaysUpAndTheOthersGoOn(t *testing.T) {
	n, voters := threeVoters(t)
	full := voters[0]
	full.fillDisk()
	a1, b1 := n.pair()
	voters[1].shows("cross-unsafe", b1)
	n.A.Move(a1.Parent)
	voters[1].told("rollback A1: A0 B0")
	full.logs("this voter's disk is full")
	full.told("rollback A1: A0 B0")

	full.kill()
	full.start().told("rollback A1: A0 B0")
	full.says(a1.Message(0), "invalid rolled-back")
}

func TestDisk_AHaltHeldByTwoVotersOutlivesAnOldDisk(t *testing.T) {
	n, voters := threeVoters(t)
	keeper, forgetful, absent := voters[0], voters[1], voters[2]
	a1 := n.A.Add(hello)
	absent.says(a1.Message(0), "valid cross-unsafe")
	forgetful.kill()
	old := filepath.Join(t.TempDir(), "old")
	must(t, os.CopyFS(old, os.DirFS(forgetful.config.DataDir)))
	forgetful.start()

	absent.kill()
	keeper.halt("held by two")
	keeper.kill()
	forgetful.kill()
	must(t, os.RemoveAll(forgetful.config.DataDir))
	must(t, os.Rename(old, forgetful.config.DataDir))

	// These two are a majority, and neither knows of the halt.
	forgetful.launch()
	absent.launch()
	for range 2 {
		for _, v := range []*node{forgetful, absent} {
			v.says(a1.Message(0), "retry no-quorum")
			v.withholds(a1.Message(0))
		}
	}
	keeper.launch()
	for _, v := range voters {
		v.says(a1.Message(0), "retry halted")
	}
}

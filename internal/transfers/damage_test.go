package transfers

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	bolt "go.etcd.io/bbolt"

	"github.com/meridian-network/belay/internal/safety"
)

// deepFile returns a series with one file, whose tree has three levels, and the page of that tree's root before and after the last write.
func deepFile(t *testing.T) (s *series, oldRoot, root uint64) {
	s = newSeries(t.TempDir(), "test", 1<<30)
	for _, count := range []int{2000, 1} {
		for k := range count {
			s.put(map[string][]byte{fmt.Sprintf("%0100d", k): fmt.Appendf(nil, "%0100d", count)})
		}
		if err := s.flush(); err != nil {
			t.Fatal(err)
		}
		_ = s.list()[0].db.View(func(tx *bolt.Tx) error {
			oldRoot, root = root, uint64(tx.Bucket(entriesBucket).Root())
			return nil
		})
	}
	return s, oldRoot, root
}

func TestAFileWhoseBranchesMayLoopIsDeletedAsItIsOpened(t *testing.T) {
	for _, names := range []string{"its child", "itself", "its old copy"} {
		s, oldRoot, root := deepFile(t)
		path := s.list()[0].path
		data, err := os.ReadFile(path)
		if child, changed := map[string]uint64{"itself": root, "its old copy": oldRoot}[names]; changed {
			binary.NativeEndian.PutUint64(data[int(root)*os.Getpagesize()+24:], child)
		}
		if err := errors.Join(err, s.close(), os.WriteFile(path, data, 0o600)); err != nil {
			t.Fatal(err)
		}
		sound := names == "its child"
		if err := s.open([]string{path}); errors.Is(err, errDamaged) == sound || s.has(fmt.Sprintf("%0100d", 0)) != sound {
			t.Errorf("if the root names %s, opening gives %v", names, err)
		}
		_ = s.close()
	}
}

func TestABranchThatComesToLoopInAnOpenFileEndsNoValidator(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(16 << 20))
	s, _, root := deepFile(t)
	raw, err := os.OpenFile(s.list()[0].path, os.O_WRONLY, 0)
	must(t, err)
	_, err = raw.WriteAt(binary.NativeEndian.AppendUint64(nil, root), int64(root)*int64(os.Getpagesize())+24)
	must(t, errors.Join(err, raw.Close()))
	if s.has(fmt.Sprintf("%0100d", 0)) || len(s.list()) > 0 {
		t.Error("the file is still in use")
	}
}

func TestAWriteToAnOpenFileThatIsDamagedEndsNoValidator(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(16 << 20))
	pageBytes := int64(os.Getpagesize())
	for name, damage := range map[string]func(root, freelist uint64) (offset int64, data []byte){
		"a branch names itself": func(root, _ uint64) (int64, []byte) {
			return int64(root)*pageBytes + 24, binary.NativeEndian.AppendUint64(nil, root)
		},
		"a branch has no end":     func(root, _ uint64) (int64, []byte) { return int64(root)*pageBytes + 12, []byte{64, 0, 0, 64} },
		"the freelist has no end": func(_, list uint64) (int64, []byte) { return int64(list)*pageBytes + 12, []byte{64, 0, 0, 64} },
	} {
		s, _, root := deepFile(t)
		var freelist uint64
		_ = s.list()[0].db.View(func(tx *bolt.Tx) error {
			freelist = words.Uint64(pagesOf(tx).page(uint64(tx.ID() % 2))[freelistOffset:])
			return nil
		})
		raw, err := os.OpenFile(s.list()[0].path, os.O_WRONLY, 0)
		must(t, err)
		offset, data := damage(root, freelist)
		_, err = raw.WriteAt(data, offset)
		must(t, errors.Join(err, raw.Close()))
		key := fmt.Sprintf("%0100d", 0)
		s.put(map[string][]byte{key: {7}})
		if err := s.flush(); !errors.Is(err, errDamaged) {
			t.Errorf("if %s, a write gives %v", name, err)
		}
		if err := s.flush(); err != nil || !s.has(key) || s.close() != nil {
			t.Errorf("if %s, the series does not go on: %v", name, err)
		}
	}
}

// bbolt panics while it holds a lock, for which all its other users then wait.
func TestAFileThatIsEmptiedInUseHangsNobody(t *testing.T) {
	s, _, _ := deepFile(t)
	if err := os.Truncate(s.list()[0].path, 0); err != nil {
		t.Fatal(err)
	}
	var users sync.WaitGroup
	for range 8 {
		users.Go(func() { s.has("any") })
	}
	s.put(map[string][]byte{"new": {1}})
	_ = s.flush() // It fails if it is the first to meet the damage.
	users.Wait()
	if err := s.flush(); err != nil || !s.has("new") || s.close() != nil {
		t.Errorf("the series does not go on: %v", err)
	}
}

func TestAnUndoneBlockIsWantedAgainOnceItsFileProvesDamaged(t *testing.T) {
	r, state, header := idleRecord(t, 1)
	state, err := state.Apply(&safety.Rewind{First: header.Block(), Last: header.Block()})
	must(t, err)
	r.Agreed = func() (*safety.State, uint64) { return state, 2 }
	ch := r.chainsOf(state)[0]
	r.keep(state, ch.name(header.Block()), newContents(header, []common.Hash{{1}}, nil))
	must(t, r.store.undone.flush())
	if r.step(t.Context()); ch.wants[header.Block()] != nil {
		t.Fatal("it is wanted, though it is filed")
	}
	r.store.undone.scan(fateKey, func(_, _ []byte) error { return errDamaged })
	if r.step(t.Context()); ch.wants[header.Block()] == nil {
		t.Error("nobody is asked for it")
	}
}

func TestAFileWithAPageThatEndsBeyondItIsNotWritten(t *testing.T) {
	for _, overflow := range []uint32{0, 1 << 20} {
		s := newSeries(t.TempDir(), "test", 1<<30)
		s.put(map[string][]byte{"long": make([]byte, 3*os.Getpagesize())})
		must(t, s.flush())
		path, end := s.list()[0].path, 0
		_ = s.list()[0].db.View(func(tx *bolt.Tx) error { end = int(tx.Size()); return nil })
		data, err := os.ReadFile(path)
		binary.NativeEndian.PutUint32(data[end-os.Getpagesize()+12:], overflow) // The last page lists the free ones.
		must(t, errors.Join(err, s.close(), os.WriteFile(path, data, 0o600), s.open([]string{path})))
		s.put(map[string][]byte{"new": {1}})
		if err := s.flush(); errors.Is(err, errDamaged) != (overflow > 0) {
			t.Errorf("with %d more pages, a write gives %v", overflow, err)
		}
		must(t, errors.Join(s.flush(), s.close()))
	}
}

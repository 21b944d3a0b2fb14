package safety

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"

	"github.com/benbjohnson/immutable"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A checkpoint is a whole State. Equal states give equal bytes.
//
//	┌─────────────┬───────────────────────┬────────────────────────┐
//	│ version (1) │ CRC-32 of the RLP (4) │ savedState, in RLP ... │
//	└─────────────┴───────────────────────┴────────────────────────┘
//
// Version 1 is still read. It lacks the fields that are tagged optional.
const (
	checkpointVersion     = 2
	checkpointHeaderBytes = 5
)

type savedState struct {
	Network            *Network
	Chains             []savedChain
	Settlement         []api.Block
	SettlementRevision uint64
	Halts              []byte // JSON, as RLP has no times
	Notices            []savedNotice
	Keys               []key         `rlp:"optional"`
	SettlementBehind   bool          `rlp:"optional"`
	Archive            []savedDigest `rlp:"optional"`
}

type savedChain struct {
	Marks   marks
	Branch  []*block
	Gone    [][]*block
	Batches []*postedBatch
	Rewinds []Rewind      `rlp:"optional"`
	Unread  []unreadBlock `rlp:"optional"`
}

type savedNotice struct {
	Number    hexutil.Uint64
	Cause     api.Cause
	Fault     api.ChainBlock
	Falls     []savedFall
	UnixMilli uint64           `rlp:"optional"`
	Ring      []api.ChainBlock `rlp:"optional"`
}

// savedFall is api.Fall, with the tags that RLP needs.
type savedFall struct {
	ChainID                                message.ChainID
	FirstReplaced, LastReplaced, RebuildOn *api.Block      `rlp:"nil"`
	Via                                    *api.ChainBlock `rlp:"nil"`
	MessagesLost                           hexutil.Uint64
	Old, New                               api.Heads
}

// Checkpoint returns bytes from which [Restore] gives the same state.
func (s *State) Checkpoint() []byte {
	if s.network == nil {
		return nil
	}
	halts, err := json.Marshal(s.halts)
	if err != nil {
		panic(err) // Act.wire keeps every time within what JSON can write.
	}
	saved := savedState{
		Network: s.network, Halts: halts, Keys: append([]key{}, s.keys.all...), Archive: s.archive.save(),
		Settlement: listed(s.settlement.blocks), SettlementRevision: s.settlement.revision, SettlementBehind: s.settlement.behind,
	}
	for i := range s.chains {
		saved.Chains = append(saved.Chains, s.chains[i].save())
	}
	for _, notice := range s.notices {
		falls := mapped(notice.Chains, func(f api.Fall) savedFall { return savedFall(f) })
		saved.Notices = append(saved.Notices, savedNotice{notice.Number, notice.Cause, notice.Fault, falls, uint64(max(0, notice.Time.UnixMilli())), notice.Ring})
	}
	body := mustRLP(&saved)
	return append(binary.BigEndian.AppendUint32([]byte{checkpointVersion}, crc32.ChecksumIEEE(body)), body...)
}

func (c *chain) save() savedChain {
	saved := savedChain{Marks: c.marks, Branch: listed(c.branch), Batches: listed(c.batches), Rewinds: c.rewinds, Unread: listed(c.unread)}
	for it := c.gone.Iterator(); !it.Done(); {
		_, siblings, _ := it.Next()
		saved.Gone = append(saved.Gone, siblings)
	}
	return saved
}

// Restore returns the state that a checkpoint holds. An empty one holds the zero State.
func Restore(checkpoint []byte) (*State, error) {
	s := &State{}
	if len(checkpoint) == 0 {
		return s, nil
	}
	saved, err := decodeCheckpoint(checkpoint)
	if err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	var halts []api.Halt
	if err := json.Unmarshal(saved.Halts, &halts); err != nil {
		return nil, fmt.Errorf("reading a checkpoint's halts: %w", err)
	}
	s.setNetwork(saved.Network)
	s.setHalts(halts)
	s.keys, s.archive = newKeyRing(saved.Keys), restoreArchive(saved.Archive)
	s.settlement = settlement{blocks: immutable.NewList(saved.Settlement...), revision: saved.SettlementRevision, behind: saved.SettlementBehind}
	for i, c := range saved.Chains {
		s.chains = append(s.chains, c.restore(saved.Network.Chains[i]))
	}
	for _, notice := range saved.Notices {
		falls := mapped(notice.Falls, func(f savedFall) api.Fall { return api.Fall(f) })
		s.notices = append(s.notices, api.Notice{
			Number: notice.Number, Time: timeOf(notice.UnixMilli), Cause: notice.Cause, Fault: notice.Fault, Ring: notice.Ring, Chains: falls,
		})
	}
	if checkpoint[0] == 1 {
		s.upgrade()
	}
	return s, nil
}

// upgrade fills in what a checkpoint of version 1 lacks.
func (s *State) upgrade() {
	for i := range s.chains {
		c := &s.chains[i]
		c.LastNotice = s.notices.latest() // Any notice may have listed it.
		c.Shown, c.Sound, c.Corroborated = c.top(), c.Heads[api.CrossUnsafe], c.live()
		for n := c.final(); n <= c.top(); n++ {
			for b, k := c.at(n), 0; k < len(b.Edges); k++ {
				if source := int(b.Edges[k].Source); source < len(b.Reach) {
					b.Edges[k].SourceBlock = b.Reach[source]
				}
			}
		}
	}
}

func decodeCheckpoint(data []byte) (*savedState, error) {
	if data[0] == 0 || data[0] > checkpointVersion {
		return nil, fmt.Errorf("it has version %d, and this build reads up to version %d", data[0], checkpointVersion)
	}
	if len(data) < checkpointHeaderBytes || binary.BigEndian.Uint32(data[1:]) != crc32.ChecksumIEEE(data[checkpointHeaderBytes:]) {
		return nil, errors.New("it is damaged")
	}
	saved := new(savedState)
	return saved, rlp.DecodeBytes(data[checkpointHeaderBytes:], saved)
}

func (saved savedChain) restore(spec ChainSpec) chain {
	c := newChain(spec)
	c.marks, c.branch, c.batches = saved.Marks, immutable.NewList(saved.Branch...), immutable.NewList(saved.Batches...)
	c.rewinds, c.unread = saved.Rewinds, immutable.NewList(saved.Unread...)
	for _, siblings := range saved.Gone {
		c.setGone(siblings[0].Number, siblings)
	}
	return c
}

// Fingerprint sums up what a state would answer: every head, every rebuild owed,
// the halts and the latest notice. Replicas compare it to notice that they have
// diverged. Unlike a checkpoint, it is cheap enough to take after every record.
func (s *State) Fingerprint() uint64 {
	if s.network == nil {
		return 0
	}
	sum := fnv.New64a()
	var scratch []byte
	add := func(numbers ...uint64) {
		scratch = scratch[:0]
		for _, n := range numbers {
			scratch = binary.AppendUvarint(scratch, n)
		}
		sum.Write(scratch)
	}
	short := func(b api.Block) uint64 { return b.Number ^ binary.BigEndian.Uint64(b.Hash[:]) }
	add(s.notices.latest(), uint64(len(s.halts)), s.settlement.revision, short(s.settlement.head()), short(s.settlement.finalized()))
	add(uint64(len(s.keys.all)), uint64(s.archive.digests().Len()))
	for _, halt := range s.inForce {
		add(uint64(halt.Number))
	}
	for i := range s.chains {
		c := &s.chains[i]
		add(c.Heads[:]...)
		add(c.Matched, c.Posted, c.Revision, c.undisputed(), short(c.Rival), short(c.at(c.top()).Block))
		if c.Owed != nil {
			add(short(c.Owed.FirstReplaced), short(c.Owed.RebuildOn))
		}
	}
	return sum.Sum64()
}

func listed[T any](list *immutable.List[T]) []T {
	items := make([]T, 0, list.Len())
	for it := list.Iterator(); !it.Done(); {
		_, item := it.Next()
		items = append(items, item)
	}
	return items
}

func mapped[T, U any](items []T, convert func(T) U) []U {
	out := make([]U, len(items))
	for i, item := range items {
		out[i] = convert(item)
	}
	return out
}

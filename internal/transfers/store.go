package transfers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/absent"
	"github.com/meridian-network/belay/message"
)

// store is the record's files. Each series has its own part of the budget, so that heavy traffic pushes no undone
// block out. A block in a key is its chain, number and hash. A span is 64 seconds of the consuming chains' time.
//
//	series       key                          value
//	deliveries   l | block                    its [Link]. It says that the block's deliveries are recorded.
//	deliveries   d | span | block             [consumed], unless that is empty
//	deliveries   i | [sourceRange] | span     a mark: some block of that span consumes from that range
//	deliveries   w | span                     a mark: some block of that span consumes from too many ranges to index
//	blocks       c | block                    [Contents], which are kept in case the block falls
//	spares       c | block                    the same, of large blocks that others have read
//	undone       c | block                    [Contents]
//	undone       f | block                    its [Fate]
//	undone       p | block                    the first bytes of each transaction's hash
type store struct {
	dir                                string
	deliveries, blocks, undone, spares *series
	// unlisted is set while the files are not open, as their folder could not be listed.
	unlisted bool
}

const (
	linkKey, consumedKey, indexKey, wideKey = "l", "d", "i", "w"
	contentsKey, fateKey, prefixesKey       = "c", "f", "p"

	spanSeconds      = 64
	maxIndexedRanges = 2048
	hashPrefixBytes  = 5
	blockKeyBytes    = 72
)

// Fate is how a block fell. The record keeps it for longer than the agreed state does.
type Fate struct {
	Standing api.Standing
	Cause    api.Cause
	Notice   uint64
	Parent   common.Hash
	// RefutedLog is the log whose message made the block invalid, if Refuted is set.
	Refuted    bool
	RefutedLog uint32
}

func newStore(dir string, budgetBytes int64) *store {
	s := &store{
		dir: dir, deliveries: newSeries(dir, "deliveries", budgetBytes/2),
		blocks: newSeries(dir, "blocks", budgetBytes/4), undone: newSeries(dir, "undone", budgetBytes/4),
		spares: newSeries(dir, "spares", budgetBytes/4),
	}
	s.spares.lender = s.undone
	return s
}

func (s *store) each(do func(*series) error) error {
	return errors.Join(do(s.undone), do(s.blocks), do(s.deliveries), do(s.spares))
}

func (s *store) open() error {
	entries, err := os.ReadDir(s.dir)
	if s.unlisted = absent.Ignore(err) != nil; s.unlisted {
		return err
	}
	var paths []string
	for _, entry := range entries {
		paths = append(paths, filepath.Join(s.dir, entry.Name()))
	}
	return s.each(func(one *series) error { return one.open(paths) })
}

// flush writes nothing until the folder has been listed, as a new file could take an old one's name.
func (s *store) flush() error {
	if s.unlisted {
		if err := s.open(); s.unlisted {
			return err
		}
	}
	return s.each((*series).flush)
}

func numberKey(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func blockKey(b api.ChainBlock) string {
	return string(b.ChainID[:]) + numberKey(b.Block.Number) + string(b.Block.Hash[:])
}

// blockIn returns the block with which a key ends.
func blockIn(key []byte) api.ChainBlock {
	key = key[len(key)-blockKeyBytes:]
	block := api.Block{Number: binary.BigEndian.Uint64(key[32:]), Hash: common.Hash(key[40:])}
	return api.ChainBlock{ChainID: message.ChainID(key), Block: block}
}

// encode is given about how long the result will be.
func encode(value any, size int) []byte {
	encoded := bytes.NewBuffer(make([]byte, 0, size))
	_ = rlp.Encode(encoded, value) // RLP can express all these types.
	return seal(encoded.Bytes(), 0)
}

// load returns the value of a key, or nil.
func load[T any](from *series, key string) (value *T) {
	from.read(key, func(_, sealed []byte) error {
		encoded, err := unseal(sealed)
		decoded := new(T)
		if err != nil || rlp.DecodeBytes(encoded, decoded) != nil {
			return errDamaged
		}
		value = decoded
		return nil
	})
	return value
}

// deliveries is what the series of that name has of one block.
type deliveries struct {
	Block    api.ChainBlock
	Link     Link
	Consumed consumed
}

func (d *deliveries) span() string { return numberKey(d.Link.Time / spanSeconds) }

func (s *store) putDeliveries(d *deliveries) {
	entries, span := map[string][]byte{linkKey + blockKey(d.Block): encode(&d.Link, 0)}, d.span()
	if len(d.Consumed) > 0 {
		mark := []byte{1}
		entries[consumedKey+span+blockKey(d.Block)] = d.Consumed
		err := d.Consumed.eachSection(func(source sourceRange, _ []byte) {
			if len(entries) < maxIndexedRanges {
				entries[indexKey+numberKey(uint64(source))+span] = mark
			} else {
				entries[wideKey+span] = mark
			}
		})
		if err != nil {
			return // The block stays wanted.
		}
	}
	s.deliveries.put(entries)
}

// link returns nil unless a block's deliveries are recorded.
func (s *store) link(b api.ChainBlock) *Link { return load[Link](s.deliveries, linkKey+blockKey(b)) }

func (s *store) deliveriesOf(b api.ChainBlock) *deliveries {
	losses, link := s.deliveries.losses.Load(), s.link(b)
	if link == nil {
		return nil
	}
	d := &deliveries{Block: b, Link: *link}
	s.deliveries.read(consumedKey+d.span()+blockKey(b), func(_, value []byte) (damage error) {
		d.Consumed = bytes.Clone(value)
		err := d.Consumed.eachSection(func(_ sourceRange, section []byte) {
			if _, err := unseal(section); err != nil {
				damage = err
			}
		})
		return errors.Join(err, damage)
	})
	if s.deliveries.losses.Load() != losses {
		return nil // What it consumed may have gone since its link was read.
	}
	return d
}

// eachConsumer lends visit what each block consumes, of those that may consume from a range.
func (s *store) eachConsumer(source sourceRange, visit func(api.ChainBlock, consumed) error) {
	spans := map[string]bool{}
	note := func(key, _ []byte) error { spans[string(key[len(key)-8:])] = true; return nil }
	s.deliveries.scan(indexKey+numberKey(uint64(source)), note)
	s.deliveries.scan(wideKey, note)
	for span := range spans {
		s.deliveries.scan(consumedKey+span, func(key, value []byte) error { return visit(blockIn(key), value) })
	}
}

// markStart notes the height above which the record of a chain begins, as the link of a block with no hash.
func (s *store) markStart(chain message.ChainID, number uint64) {
	s.putDeliveries(&deliveries{Block: api.ChainBlock{ChainID: chain, Block: api.Block{Number: number}}})
}

// reachesBelow reports whether the record of a chain begins below a height, in a file that is not about to go.
func (s *store) reachesBelow(chain message.ChainID, number uint64) (reaches bool) {
	files := s.deliveries.list()
	if len(files) > 0 && s.deliveries.full() {
		files = files[1:]
	}
	for k := range files {
		s.deliveries.scanFiles(files[k:k+1], linkKey+string(chain[:]), func(lowest, _ []byte) error {
			reaches = reaches || blockIn(lowest).Block.Number < number
			return errEnough
		})
	}
	return reaches
}

func (s *store) putContents(b api.ChainBlock, c *Contents) {
	s.blocks.put(map[string][]byte{contentsKey + blockKey(b): encode(c, c.bytes())})
}

func (s *store) putSpare(b api.ChainBlock, c *Contents) {
	s.spares.put(map[string][]byte{contentsKey + blockKey(b): encode(c, c.bytes())})
}

// takesSpares reports whether a spare would stay for a while.
func (s *store) takesSpares() bool {
	return s.spares.hasRoom() && s.spares.allowedBytes() > s.spares.fileBytes()
}

func (s *store) hasContents(b api.ChainBlock) bool {
	return s.blocks.has(contentsKey+blockKey(b)) || s.hasUndone(b) || s.spares.has(contentsKey+blockKey(b))
}

func (s *store) contents(b api.ChainBlock) *Contents {
	for _, from := range []*series{s.blocks, s.undone, s.spares} {
		if c := load[Contents](from, contentsKey+blockKey(b)); c != nil {
			return c
		}
	}
	return nil
}

func (s *store) putUndone(b api.ChainBlock, c *Contents, fate Fate) {
	prefixes := make([]byte, 1, 1+c.Count()*hashPrefixBytes+checksumBytes) // Nothing empty can be sealed.
	for place := range c.Count() {
		prefixes = append(prefixes, c.Hashes[place*common.HashLength:][:hashPrefixBytes]...)
	}
	fate.Parent = c.Parent
	key := blockKey(b)
	s.undone.put(map[string][]byte{
		contentsKey + key: encode(c, c.bytes()), fateKey + key: encode(&fate, 0), prefixesKey + key: seal(prefixes, 0),
	})
}

func (s *store) hasUndone(b api.ChainBlock) bool { return s.undone.has(fateKey + blockKey(b)) }

func (s *store) fate(b api.ChainBlock) *Fate { return load[Fate](s.undone, fateKey+blockKey(b)) }

// undoneBy gives the notice of each undone block.
func (s *store) undoneBy() map[api.ChainBlock]uint64 {
	notices := map[api.ChainBlock]uint64{}
	s.undone.scan(fateKey, func(key, _ []byte) error { notices[blockIn(key)] = 0; return nil })
	for b := range notices {
		notices[b] = cmp.Or(s.fate(b), new(Fate)).Notice
	}
	return notices
}

// undoneThatMayHold returns a chain's undone blocks that seem to hold a transaction, by the first bytes of its hash.
func (s *store) undoneThatMayHold(chain message.ChainID, transaction common.Hash) (blocks []api.ChainBlock) {
	s.undone.scan(prefixesKey+string(chain[:]), func(key, sealed []byte) error {
		prefixes, err := unseal(sealed)
		if bytes.Contains(prefixes, transaction[:hashPrefixBytes]) {
			blocks = append(blocks, blockIn(key))
		}
		return err
	})
	return blocks
}

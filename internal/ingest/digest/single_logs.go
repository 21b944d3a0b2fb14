package digest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/message"
)

// A claim that differs from a large block's fingerprints needs a second hashing of only the log that it names. So a
// validator other than the block's first hasher gets that log from the chain's agent, and hashes it. If that gives the
// same fingerprint, two validators have hashed the log alike. Any other outcome proves nothing, and the block is
// then hashed again whole.
//
// So forged checks do not wait behind a burst, and they do not add every block's second hashing to it.
// See journal/second-hashing.md.

const (
	// logsPath takes a [question] in RLP, with a timestamp and an [agentlink.IndexQuery]. It gives [logHashings].
	logsPath = "/digest/logs"
	// A log by itself costs about as much as logsPerSingleLog in their block. So a block gets only that share of them.
	logsPerSingleLog = 32
	// singleLogPatience is how long a validator gets, before the next is asked too.
	singleLogPatience = 100 * time.Millisecond
	// So many logs and blocks are remembered. That covers a few seconds of 10,000 forgeries each.
	singleLogsKept, singleBlocksKept = 1 << 15, 1 << 12
	// forSingleLog is the purpose of such a reading.
	forSingleLog = "single_log"
)

var (
	errBetterWhole = errors.New("the block is better hashed whole")
	errNoAgent     = errors.New("the chain has no agent that serves logs")
)

// logHashings is what one validator has made of some logs of a block.
type logHashings struct {
	// Count is how many logs the agent says that the block has.
	Count uint32
	// Checksums has one for each index. It means nothing for an index that the block lacks.
	Checksums []common.Hash
}

// singleLogs has the logs that two validators have hashed alike, in blocks that are not yet corroborated.
type singleLogs struct {
	checksums *lru.Cache[placedLog, common.Hash]
	blocks    *lru.Cache[question, singleBlock]
}

type placedLog struct {
	block common.Hash
	message.Position
}

// singleBlock is a block of which some logs have been hashed again.
type singleBlock struct {
	// logs counts its logs. The first hasher and the agent agree on that.
	logs uint32
	// first is the copy which its first hasher made. A copy that is made again may have another first hasher.
	first logindex.SummedCopy
	// seconds are the validators other than its first hasher, and asked counts the logs that they have been asked for.
	seconds []hasher
	asked   int
	// ordered is set once its whole second hashing has been.
	ordered bool
}

func newSingleLogs() singleLogs {
	return singleLogs{lru.NewCache[placedLog, common.Hash](singleLogsKept), lru.NewCache[question, singleBlock](singleBlocksKept)}
}

// judge reports whether it is known what a block has at a claim's position, and whether that is not the claim's log.
func (s singleLogs) judge(q question, claim *message.Claim) (known, differs bool) {
	if b, counted := s.blocks.Peek(q); counted && claim.LogIndex >= b.logs {
		return true, true
	}
	checksum, known := s.checksums.Get(placedLog{q.Block.Hash, claim.Position})
	return known, known && checksum != claim.Checksum
}

// corroborateLogs has some logs of a block hashed by a second validator, and notes them if its copy is right.
// The positions all have the block's number.
func (d *Digester) corroborateLogs(ctx context.Context, q question, logs []message.Position) error {
	ctx, cancel := context.WithTimeout(ctx, fill.MaxWait)
	defer cancel()
	held, isHeld := d.Logs.Index.Record(logindex.BlockAt(logs[0].ChainID, q.Block.Number, q.Block.Hash))
	b, begun := d.single.blocks.Get(q)
	b.logs, b.asked = held.Logs, b.asked+len(logs)
	// A claim's timestamp is compared with the copy's only if the agreed state lacks the block's.
	otherTime := slices.ContainsFunc(logs, func(at message.Position) bool { return at.Timestamp != held.Time })
	if !isHeld || otherTime || held.Logs < largeLogs || b.asked > int(held.Logs/logsPerSingleLog) {
		return errBetterWhole
	}
	if !begun {
		b.first = d.Logs.Index.HeldCopy(held.ID())
		b.seconds = d.secondHashers(ctx, q, b.first.Sum)
	}
	indexes := make([]uint32, len(logs))
	for k, at := range logs {
		indexes[k] = at.LogIndex
	}
	second, err := hedge.First(ctx, len(b.seconds), singleLogPatience,
		func(ctx context.Context, k int, _ func(time.Duration)) (logHashings, error) {
			if b.seconds[k].self {
				return d.ownLogHashings(ctx, q, held.Time, indexes)
			}
			return d.peerLogHashings(ctx, b.seconds[k].addr, q, held.Time, indexes)
		})
	if err != nil {
		return err
	}
	return d.noteSingleLogs(q, b, logs, second)
}

// noteSingleLogs holds a second validator's hashings against this validator's copy, if that is still the first hasher's.
func (d *Digester) noteSingleLogs(q question, b singleBlock, logs []message.Position, second logHashings) error {
	if second.Count != b.logs || len(second.Checksums) != len(logs) {
		return errHashingsDiffer
	}
	var hashed []message.Claim
	for k, at := range logs {
		if at.LogIndex < b.logs {
			hashed = append(hashed, message.Claim{Position: at, Checksum: second.Checksums[k]})
		}
	}
	id := logindex.BlockAt(logs[0].ChainID, q.Block.Number, q.Block.Hash)
	if !d.Logs.Index.CopyMatches(id, b.first, b.logs, hashed) {
		return errHashingsDiffer
	}
	for _, log := range hashed {
		d.single.checksums.Add(placedLog{q.Block.Hash, log.Position}, log.Checksum)
	}
	d.single.blocks.Add(q, b)
	return nil
}

// secondHashers returns the validators that may hash a block's single logs, this one first. There are none unless just
// one is known to have made the copy with a sum.
func (d *Digester) secondHashers(ctx context.Context, q question, held uint64) []hasher {
	hashers := d.askHashers(ctx, q, held)
	first := slices.IndexFunc(hashers, func(h hasher) bool { return h.Own.Fingerprints == held })
	if held == 0 || first < 0 || bearOut(hashers, held) {
		return nil
	}
	hashers = slices.Delete(hashers, first, first+1)
	if self := slices.IndexFunc(hashers, func(h hasher) bool { return h.self }); self > 0 {
		hashers[0], hashers[self] = hashers[self], hashers[0]
	}
	return hashers
}

func (d *Digester) servesLogs(q question) bool {
	chains := d.Chains()
	if int(q.Chain) >= len(chains) {
		return false
	}
	agent := chains[q.Chain].RPC.Agent()
	return agent != nil && agent.ServesReceipts()
}

// ownLogHashings hashes some logs of a block that has a timestamp.
func (d *Digester) ownLogHashings(ctx context.Context, q question, time uint64, indexes []uint32) (logHashings, error) {
	agent := d.Chains()[q.Chain].RPC.Agent()
	if agent == nil {
		return logHashings{}, errNoAgent
	}
	logs, err := agent.Logs(ctx, q.Block.Hash, indexes)
	if err != nil {
		return logHashings{}, err
	}
	h := logHashings{Count: logs.Count}
	at := message.Position{ChainID: d.Replica.Load().Chain(int(q.Chain)).ID(), BlockNumber: q.Block.Number, Timestamp: time}
	for k, log := range logs.Asked {
		hash := []common.Hash{message.LogHash(log.Origin, message.PayloadHash(nil, log.Payload))}
		if at.LogIndex = indexes[k]; at.LogIndex == 0 {
			markFlips(&ethrpc.Logs{Hashes: hash})
		}
		h.Checksums = append(h.Checksums, at.Checksum(hash[0]))
	}
	logsTotal.WithLabelValues(forSingleLog).Add(float64(len(indexes)))
	return h, nil
}

func (d *Digester) peerLogHashings(
	ctx context.Context, addr string, q question, time uint64, indexes []uint32,
) (h logHashings, err error) {
	query := agentlink.IndexQuery(indexes)
	query.Set("time", strconv.FormatUint(time, 10))
	err = d.post(ctx, addr, logsPath, query, q, func(reply io.Reader) error { return readMessage(reply, &h) })
	return h, err
}

func (d *Digester) serveLogHashings(w http.ResponseWriter, from *http.Request) {
	d.answer(w, from, func(ctx context.Context, r request) error {
		query := from.URL.Query()
		time, badTime := strconv.ParseUint(query.Get("time"), 10, 64)
		indexes, badIndexes := agentlink.ParseIndexes(query)
		if err := errors.Join(badTime, badIndexes); err != nil {
			return err
		}
		h, err := d.ownLogHashings(ctx, r.question, time, indexes)
		if err == nil {
			_ = rlp.Encode(w, &h) // The asker notices a short body.
		}
		return err
	})
}

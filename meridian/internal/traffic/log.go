package traffic

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sponge"
	"github.com/meridian-network/belay/message"
)

// The shape of a plain log: an event, its sender and its recipient, and five words of data.
const (
	Topics    = 3
	DataBytes = 160
	// Contracts counts the addresses that emit plain logs, and Events their first topics.
	Contracts = 64
	Events    = 4
)

// Lot is how many logs are best hashed together: enough to fill the vector registers, and few enough for the cache.
const Lot = 64

// Payload is a plain log's topics, then its data. The last eight bytes of the data are the log's content, which sets it
// apart from every other log. All the rest follows from the log's index in its block, so that hashing it takes one
// permutation, and not two, and its receipt one, and not five. See journal/a-simulator-that-fits.md.
type Payload [Topics*common.HashLength + DataBytes]byte

// Contract is an address that emits plain logs, and the first topic of them all.
type Contract struct {
	Address common.Address
	Event   common.Hash
}

var contracts = func() (all [Contracts]Contract) {
	for i := range uint64(Contracts) {
		var words common.Hash
		fill(words[:], mix(i, 1))
		all[i].Address = common.Address(words[:])
		fill(all[i].Event[:], mix(i%Events, 2))
	}
	return all
}()

// shape returns the random bits from which all the plain logs at an index are made.
func (p *Plan) shape(index uint32) uint64 { return mix(p.shapes, uint64(index)) }

func (p *Plan) contractAt(index uint32) *Contract { return &contracts[p.shape(index)%Contracts] }

// Expand writes out a log, and returns the address that emits it. Its sender and its recipient are drawn unevenly.
func (p *Plan) Expand(log Log, payload *Payload) common.Address {
	shape, contract := p.shape(log.Index), p.contractAt(log.Index)
	*(*common.Hash)(payload[:]) = contract.Event
	for topic := 1; topic < Topics; topic++ {
		user := payload[topic*common.HashLength:][:common.HashLength]
		fill(user, uint64(p.users.rank(fraction(mix(shape, uint64(2+topic))))))
		clear(user[:common.HashLength-common.AddressLength])
	}
	fill(payload[Topics*common.HashLength:], shape)
	PutContent(payload[:], log.Content)
	return contract.Address
}

// PutContent writes a log's content at the end of its payload, or of anything that ends with that.
func PutContent(in []byte, content uint64) {
	binary.LittleEndian.PutUint64(in[len(in)-sponge.TailBytes:], content)
}

// payloadPrefix is what the payload hashes of all the plain logs at an index have in common.
type payloadPrefix struct{ sponge.Prefix }

func (p *Plan) absorbPayload(index int, prefix *payloadPrefix) {
	var payload Payload
	p.Expand(Log{Index: uint32(index)}, &payload)
	prefix.Prefix = sponge.Absorb(payload[:])
}

// Prepare does the work that the first messages of the largest blocks would otherwise cause.
func (p *Plan) Prepare() {
	for chain := range p.Chains {
		logs := p.Describe(chain, 1, 0, 1+p.Quota(chain, 1, p.Workload.Traffic.MessagesPerSecond)).Logs
		for index := 0; index < min(logs, maxTabled); index += tablePiece {
			p.payloads.At(index)
		}
	}
}

// Identifier returns where a log is, and who emitted it.
func (p *Plan) Identifier(log Log) message.Identifier {
	return message.Identifier{Origin: p.contractAt(log.Index).Address, Position: p.Position(log)}
}

// Position returns where a log is.
func (p *Plan) Position(log Log) message.Position {
	pace := &p.Chains[log.Chain]
	return message.Position{ChainID: pace.ID, BlockNumber: log.Number, Timestamp: pace.Timestamp(log.Number), LogIndex: log.Index}
}

// Message returns the message that names a log.
func (p *Plan) Message(log Log) message.Message {
	var payload Payload
	p.Expand(log, &payload)
	return message.Message{Identifier: p.Identifier(log), PayloadHash: message.PayloadHash(nil, payload[:])}
}

// AppendMessages appends the [Plan.Message] of each log. It hashes several at once.
func (p *Plan) AppendMessages(messages []message.Message, logs []Log) []message.Message {
	messages = slices.Grow(messages, len(logs)) // The batch keeps pointers into it.
	batch := sponge.NewBatch()
	for _, log := range logs {
		messages = append(messages, message.Message{Identifier: p.Identifier(log)})
		batch.Add(&p.payloads.At(int(log.Index)).Prefix, log.Content, &messages[len(messages)-1].PayloadHash)
	}
	batch.Finish()
	return messages
}

// Tag returns what the judge knows a log by. It is a part of the content, so that recording a block takes no hashing.
func (log Log) Tag() history.Tag { return history.Tag(log.Content) }

// Recorded returns the message that names a log, as the judge sees it.
func (p *Plan) Recorded(log Log) history.Message {
	return history.Message{
		Chain: log.Chain, Number: log.Number, Timestamp: p.Chains[log.Chain].Timestamp(log.Number),
		LogIndex: log.Index, Tag: log.Tag(),
	}
}

// AppendClaims appends the [message.Message.Claim] of each message. It hashes several at once.
func AppendClaims(claims []message.Claim, messages []message.Message) []message.Claim {
	batch := hashing.NewBatch()
	defer batch.Release()
	var origins [Lot]common.Address
	var sums [Lot]common.Hash
	for lot := range slices.Chunk(messages, Lot) {
		for i := range lot {
			origins[i], sums[i] = lot[i].Identifier.Origin, lot[i].PayloadHash
		}
		batch.LogHashes(origins[:], sums[:len(lot)])
		batch.Checksums(sums[:len(lot)], func(i int) message.Position { return lot[i].Identifier.Position })
		for i := range lot {
			claims = append(claims, message.Claim{Position: lot[i].Identifier.Position, Checksum: sums[i]})
		}
	}
	return claims
}

// fill writes whole words that look random, and follow from the seed.
func fill(out []byte, seed uint64) {
	for word := mix(seed, 16); len(out) >= 8; word, out = word*0xd1342543de82ef95+1, out[8:] {
		binary.BigEndian.PutUint64(out, word)
	}
}

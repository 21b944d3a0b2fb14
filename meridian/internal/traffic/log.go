package traffic

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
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

// Payload is a plain log's topics, then its data.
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

// ContractOf returns the contract that emits the log with some content. It depends only on content % Contracts.
func ContractOf(content uint64) *Contract { return &contracts[content%Contracts] }

// Users are a log's sender and recipient, by their rank among all users.
type Users [2]uint32

// UsersOf draws the users of the log with some content, unevenly.
func (p *Plan) UsersOf(content uint64) Users {
	return Users{p.users.rank(fraction(mix(content, 3))), p.users.rank(fraction(mix(content, 4)))}
}

// PutUser writes a topic that holds the address of the user with some rank.
func PutUser(topic *common.Hash, rank uint32) {
	fill(topic[:], uint64(rank))
	clear(topic[:common.HashLength-common.AddressLength])
}

// Set writes out the log with some content, whose users have been drawn.
func (p *Payload) Set(content uint64, users Users) {
	*(*common.Hash)(p[:]) = ContractOf(content).Event
	for i, rank := range users {
		PutUser((*common.Hash)(p[(1+i)*common.HashLength:]), rank)
	}
	fill(p[Topics*common.HashLength:], content)
}

// Expand writes out the log with the given content, and returns the address that emits it.
func (p *Plan) Expand(content uint64, payload *Payload) common.Address {
	payload.Set(content, p.UsersOf(content))
	return ContractOf(content).Address
}

// Identifier returns where a log is, and who emitted it.
func (p *Plan) Identifier(log Log) message.Identifier {
	pace := &p.Chains[log.Chain]
	return message.Identifier{Origin: ContractOf(log.Content).Address, Position: message.Position{
		ChainID: pace.ID, BlockNumber: log.Number, Timestamp: pace.Timestamp(log.Number), LogIndex: log.Index,
	}}
}

// Message returns the message that names a log.
func (p *Plan) Message(log Log) message.Message {
	var payload Payload
	p.Expand(log.Content, &payload)
	return message.Message{Identifier: p.Identifier(log), PayloadHash: message.PayloadHash(nil, payload[:])}
}

// AppendMessages appends the [Plan.Message] of each log. It hashes several at once.
func (p *Plan) AppendMessages(messages []message.Message, logs []Log) []message.Message {
	batch := hashing.NewBatch()
	defer batch.Release()
	var sums [Lot]common.Hash
	for lot := range slices.Chunk(logs, Lot) {
		for _, log := range lot {
			p.Expand(log.Content, (*Payload)(batch.Reserve(len(Payload{}))))
		}
		batch.Sum(sums[:])
		for i, log := range lot {
			messages = append(messages, message.Message{Identifier: p.Identifier(log), PayloadHash: sums[i]})
		}
	}
	return messages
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

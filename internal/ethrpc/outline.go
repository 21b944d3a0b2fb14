package ethrpc

import "github.com/ethereum/go-ethereum/common"

// A block's [Logs] have Payloads only if they are at most MaxPayloads, and its receipts are at most about a megabyte.
const (
	MaxPayloads      = 2048
	maxPayloadSlices = 16
)

// Payload is the message that a log sends or consumes, less its position.
type Payload struct {
	Origin common.Address
	Hash   common.Hash
}

// payloads returns those of the batch being filled, given its logs' payload hashes. It returns nil once the block is
// known to be too large. A part sees only its own logs, so [joinPayloads] has the last word.
func (p *logsPart) payloads(hashes []common.Hash) []Payload {
	if p.onlyHashes || (p.slice != nil && p.slice.place >= maxPayloadSlices) || len(p.done)*logsPerBatch >= MaxPayloads {
		return nil
	}
	payloads := make([]Payload, len(hashes))
	for i := range payloads {
		payloads[i] = Payload{p.origins[i], hashes[i]}
	}
	for i, c := range p.consumed {
		payloads[c.LogIndex] = Payload{p.sources[i], c.Checksum}
	}
	return payloads
}

// joinEmitters counts each log's transaction from the start of the block. A compact frame does not know how many
// receipts came before it, so that is settled only here.
func joinEmitters(runs []*logsPart, logs int) []uint32 {
	all, before := make([]uint32, 0, logs), 0
	for _, run := range runs {
		uncounted := 0
		if run.slice != nil {
			uncounted = before - run.slice.before
			before += run.slice.count
		}
		for _, batch := range run.done {
			for _, emitter := range batch.Emitters {
				all = append(all, emitter+uint32(uncounted))
			}
		}
	}
	return all
}

// joinPayloads returns the payloads of all a block's logs, or nil.
func joinPayloads(parts []*Logs, logs int) (all []Payload) {
	if logs > MaxPayloads {
		return nil
	}
	for _, part := range parts {
		if part.Payloads == nil {
			return nil
		}
		all = append(all, part.Payloads...)
	}
	return all
}

package capacity

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/meridian-network/belay/message"
)

// Calls and replies have their own codec, because the generator must cost less than the
// validator. A reply in any other spelling than Belay's counts as wrong.

func appendOpening(b []byte, id int) []byte {
	return strconv.AppendInt(append(b, `{"jsonrpc":"2.0","id":`...), int64(id), 10)
}

func appendInterop(b []byte, c *card, now uint64) []byte {
	b = appendAccessList(append(appendOpening(b, 0), `,"method":"interop_checkAccessList","params":[`...), c.claim)
	return append(appendExecuting(append(b, `,"cross-unsafe",`...), now), "]}"...)
}

func appendBelay(b []byte, id int, c *card, now uint64) []byte {
	b = append(appendOpening(b, id), `,"method":"belay_check","params":[{`...)
	if id%2 == 0 {
		b = appendAccessList(append(b, `"accessList":`...), c.claim)
	} else {
		b = append(appendMessage(append(b, `"messages":[`...), &c.message), ']')
	}
	return append(appendExecuting(append(b, `,"minLevel":"cross-unsafe","executing":`...), now), "}]}"...)
}

func appendExecuting(b []byte, now uint64) []byte {
	return append(appendQuantity(b, `{"chainID":"0x385","timestamp":`, now), '}')
}

func appendAccessList(b []byte, claim message.Claim) []byte {
	before := "["
	for _, entry := range message.AccessList(claim) {
		b, before = appendHex(b, before, entry[:]), ","
	}
	return append(b, ']')
}

func appendMessage(b []byte, m *message.Message) []byte {
	id := &m.Identifier
	chain, _ := id.ChainID.Uint64() // A simulated chain's is small.
	b = appendHex(b, `{"identifier":{"origin":`, id.Origin[:])
	b = appendQuantity(b, `,"blockNumber":`, id.BlockNumber)
	b = appendQuantity(b, `,"logIndex":`, uint64(id.LogIndex))
	b = appendQuantity(b, `,"timestamp":`, id.Timestamp)
	b = appendQuantity(b, `,"chainID":`, chain)
	return append(appendHex(b, `},"payloadHash":`, m.PayloadHash[:]), '}')
}

func appendHex(b []byte, before string, data []byte) []byte {
	return append(hex.AppendEncode(append(append(b, before...), `"0x`...), data), '"')
}

func appendQuantity(b []byte, before string, n uint64) []byte {
	return append(strconv.AppendUint(append(append(b, before...), `"0x`...), n, 16), '"')
}

// How a response goes on after its ID.
var (
	saysValid = []string{
		`,"result":null}`, `,"result":{"verdict":"valid","level":"cross-`, `,"result":{"verdict":"valid","level":"finalized"`,
	}
	saysInvalid = []string{`,"error":{"code":-320600,`, `,"result":{"verdict":"invalid","reason":"no-such-log"`}
	saysRetry   = []string{`,"error":{"code":-321401,`, `,"result":{"verdict":"retry"`}
)

// retried cuts asked down, in place, to those that a reply says retry for. The others must have the right answer.
func retried(reply []byte, asked []*card) ([]*card, error) {
	left := asked[:0]
	var buffer [32]byte
	for id, c := range asked {
		opening := appendOpening(buffer[:0], id)
		var found bool
		if _, reply, found = bytes.Cut(reply, opening); !found {
			return nil, fmt.Errorf("call %d has no response", id)
		}
		switch {
		case c.forged && startsWith(reply, saysInvalid), !c.forged && startsWith(reply, saysValid):
		case startsWith(reply, saysRetry):
			left = append(left, c)
		default:
			return nil, fmt.Errorf("a wrong answer (forged: %t): %s%.90s", c.forged, string(opening), reply)
		}
	}
	return left, nil
}

func startsWith(text []byte, prefixes []string) bool {
	for _, prefix := range prefixes {
		if len(text) >= len(prefix) && string(text[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

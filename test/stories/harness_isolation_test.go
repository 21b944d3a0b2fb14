//go:build floods

package stories

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const toil = `{"jsonrpc":"2.0","id":1,"method":"test_toil"}`

func (s *siege) forgedBatch() string {
	return batchOf(100, forgeries(1, s.sound.Time, func() message.Position { return s.sound.Message(0).Claim().Position }))
}

// gathering keeps what is written, so that many TLS records leave in one write.
type gathering struct {
	net.Conn
	held *bytes.Buffer
}

func (g *gathering) Write(p []byte) (int, error) {
	if g.held != nil {
		return g.held.Write(p)
	}
	return g.Conn.Write(p)
}

// clientHello returns the first message of a handshake.
func clientHello(settings *tls.Config) []byte {
	var hello bytes.Buffer
	here, there := net.Pipe()
	_ = there.Close()
	_ = tls.Client(&gathering{Conn: here, held: &hello}, settings).Handshake()
	return hello.Bytes()
}

// frameOf returns a WebSocket frame, masked with zeros.
func frameOf(first byte, payload string) []byte {
	frame := []byte{first, 0x80 | byte(len(payload))}
	if len(payload) > 0xffff {
		frame = binary.BigEndian.AppendUint64([]byte{first, 0x80 | 127}, uint64(len(payload)))
	} else if len(payload) > 125 {
		frame = binary.BigEndian.AppendUint16([]byte{first, 0x80 | 126}, uint16(len(payload)))
	}
	return append(append(frame, 0, 0, 0, 0), payload...)
}

const textFrame, pingFrame = 0x81, 0x89

// unseenTime is a timestamp that no chain reaches during a story.
var unseenTime = genesisTime + expiryWindow/2

func heldCheck(claims []message.Claim) string {
	check, _ := json.Marshal(api.Check{AccessList: message.AccessList(claims...), MinLevel: api.LocalUnsafe, WaitMS: 30_000, Executing: api.Executing{Timestamp: hexutil.Uint64(unseenTime)}})
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, check)
}

// unseen is a claim on a block that has yet to come.
func (s *siege) unseen() message.Claim {
	return message.Claim{Position: message.Position{ChainID: s.B.ID, BlockNumber: 1000, Timestamp: unseenTime}, Checksum: common.Hash{3}}
}

// forgeries returns one belay_check of so many made-up claims, as an access list.
func forgeries(count int, executing uint64, at func() message.Position) string {
	claims := make([]message.Claim, count)
	for k := range claims {
		claims[k] = message.Claim{Position: at(), Checksum: common.Hash{3}}
	}
	check, _ := json.Marshal(api.Check{AccessList: message.AccessList(claims...), MinLevel: api.LocalUnsafe, Executing: api.Executing{Timestamp: hexutil.Uint64(executing)}})
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, check)
}

package rpc

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/meridian-network/belay/internal/base/unhex"
	"github.com/meridian-network/belay/message"
)

// scanner reads the tokens of a check. It knows no escapes: every string is
// compared with a known word or parsed as digits, and one with an escape fails that.
// A failure moves it to the end, where every loop stops, so callers test only once.
type scanner struct {
	text   []byte
	at     int
	failed bool
}

func (s *scanner) fail() { s.failed, s.at = true, len(s.text) }

func (s *scanner) require(ok bool) {
	if !ok {
		s.fail()
	}
}

// peek skips white space, and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.text); s.at++ {
		if b := s.text[s.at]; b > ' ' || b != ' ' && b != '\n' && b != '\t' && b != '\r' {
			return b
		}
	}
	return 0
}

// acceptNext is [scanner.accept] where no white space comes first, as is usual. It is small enough to be inlined.
func (s *scanner) acceptNext(b byte) bool {
	if s.at < len(s.text) && s.text[s.at] == b {
		s.at++
		return true
	}
	return false
}

func (s *scanner) accept(b byte) bool {
	s.peek()
	return s.acceptNext(b)
}

func (s *scanner) expect(b byte) {
	if !s.acceptNext(b) {
		s.require(s.accept(b))
	}
}

// open enters an array or an object, and reports whether it has a first member.
func (s *scanner) open(opening, closing byte) bool {
	s.expect(opening)
	return !s.failed && !s.accept(closing)
}

// next reports whether another member follows, or else leaves the array or object.
func (s *scanner) next(closing byte) bool {
	if s.peek(); s.acceptNext(',') {
		return true
	}
	s.require(s.acceptNext(closing))
	return false
}

// string looks for the closing quote eight bytes at a time. Most strings are too short to repay [bytes.IndexByte].
func (s *scanner) string() []byte {
	const lanes = 0x0101010101010101
	s.expect('"')
	rest, length := s.text[s.at:], 0
	for ; length+8 <= len(rest); length += 8 {
		x := binary.LittleEndian.Uint64(rest[length:]) ^ (lanes * '"')
		if zeros := (x - lanes) &^ x & (lanes * 0x80); zeros != 0 {
			length += bits.TrailingZeros64(zeros) / 8
			s.at += length + 1
			return rest[:length]
		}
	}
	text, _, closed := bytes.Cut(rest, []byte{'"'})
	s.at += len(text) + 1
	s.require(closed)
	return text
}

func (s *scanner) key() []byte {
	key := s.string()
	s.expect(':')
	return key
}

// id returns a whole number or a plain ASCII string, as it is written.
func (s *scanner) id() []byte {
	first := s.peek()
	start := s.at
	if first == '"' {
		s.require(!bytes.ContainsFunc(s.string(), func(r rune) bool { return r < ' ' || r > '~' || r == '\\' }))
	} else {
		for s.at < len(s.text) && '0' <= s.text[s.at] && s.text[s.at] <= '9' {
			s.at++
		}
		s.require(s.at == start+1 || s.at > start && first != '0')
	}
	s.require(s.at-start <= maxIDBytes)
	return s.text[start:s.at]
}

// bytes fills a value of fixed size from 0x-hex.
func (s *scanner) bytes(into []byte) {
	s.expect('"')
	text, digits := s.text[s.at:], 2*len(into)
	if len(text) <= 2+digits || string(text[:2]) != "0x" || text[2+digits] != '"' {
		s.fail()
		return
	}
	s.at += len(`0x"`) + digits
	s.require(unhex.Checked(into, text[2:2+digits]))
}

func (s *scanner) quantity() uint64 {
	n, ok := parseQuantity(s.string())
	s.require(ok)
	return n
}

func (s *scanner) chainID() message.ChainID {
	text := s.string()
	if n, ok := parseQuantity(text); ok {
		return message.ChainIDFromUint64(n)
	}
	id, err := message.ParseChainID(string(text))
	s.require(err == nil)
	return id
}

// parseQuantity reads 0x and 1 to 16 lower-case hex digits, with no leading zero.
func parseQuantity(text []byte) (n uint64, ok bool) {
	if len(text) < 3 || len(text) > 18 || string(text[:2]) != "0x" || text[2] == '0' && len(text) > 3 {
		return 0, false
	}
	for _, digit := range text[2:] {
		switch {
		case '0' <= digit && digit <= '9':
			n = n<<4 | uint64(digit-'0')
		case 'a' <= digit && digit <= 'f':
			n = n<<4 | uint64(digit-'a'+10)
		default:
			return 0, false
		}
	}
	return n, true
}

package history

import (
	"encoding/binary"
	"errors"
)

var errShort = errors.New("record is cut short")

// A coder writes values to buf, or reads them from it. One function describes
// each record for both directions, so the two cannot disagree.
type coder struct {
	buf     []byte
	reading bool
	err     error
	// clock and seconds are the last time and timestamp in this chunk. The next
	// ones are coded as differences.
	clock   Time
	seconds uint64
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64
}

// near codes *v as its difference from base.
func near[T integer](c *coder, v *T, base T) {
	if !c.reading {
		c.buf = binary.AppendVarint(c.buf, int64(*v)-int64(base))
		return
	}
	delta, n := binary.Varint(c.buf)
	if n <= 0 {
		c.err, c.buf = errShort, nil
		return
	}
	*v, c.buf = T(int64(base)+delta), c.buf[n:]
}

func number[T integer](c *coder, v *T) { near(c, v, 0) }

// flag codes v, and returns the value that the record holds.
func (c *coder) flag(v bool) bool {
	n := 0
	if v {
		n = 1
	}
	number(c, &n)
	return n == 1
}

// flags codes several as one number, so that one can be added without changing the format.
func (c *coder) flags(flags ...*bool) {
	bits := 0
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	number(c, &bits)
	for i := 0; c.reading && i < len(flags); i++ {
		*flags[i] = bits&(1<<i) != 0
	}
}

func (c *coder) time(t *Time) {
	if c.flag(*t != 0) {
		near(c, t, c.clock)
		c.clock = *t
	}
}

func (c *coder) timestamp(seconds *uint64) {
	near(c, seconds, c.seconds)
	c.seconds = *seconds
}

func (c *coder) fixed(b []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, b...)
	case len(c.buf) < len(b):
		c.err, c.buf = errShort, nil
	default:
		c.buf = c.buf[copy(b, c.buf):]
	}
}

func (c *coder) tag(t *Tag) {
	var b [4]byte
	binary.LittleEndian.PutUint32(b[:], uint32(*t))
	c.fixed(b[:])
	if c.reading {
		*t = Tag(binary.LittleEndian.Uint32(b[:]))
	}
}

// list codes the length of *s, and returns the elements for the caller to code.
func list[T any](c *coder, s *[]T) []T {
	n := len(*s)
	number(c, &n)
	if c.reading && (n < 0 || n > len(c.buf)) {
		c.err, c.buf = errShort, nil
	} else if c.reading && n > 0 {
		*s = make([]T, n)
	}
	return *s
}

// optional codes whether *p is nil, and reports whether the caller must code **p.
func optional[T any](c *coder, p **T) bool {
	present := c.flag(*p != nil)
	if present && c.reading {
		*p = new(T)
	}
	return present
}

// word codes *v as its place in words, or else in full.
func word[T ~string](c *coder, v *T, words []T) {
	place := 0
	for place < len(words) && words[place] != *v {
		place++
	}
	number(c, &place)
	if place >= 0 && place < len(words) {
		if c.reading {
			*v = words[place]
		}
		return
	}
	text := []byte(*v)
	c.fixed(list(c, &text))
	if c.reading {
		*v = T(text)
	}
}

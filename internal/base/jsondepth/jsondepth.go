// Package jsondepth refuses deeply nested JSON before a decoder sees it. Decoders recurse, so 50 kB of brackets
// leave a goroutine with a stack of 4 MB, which no budget counts.
package jsondepth

import (
	"bytes"
	"fmt"
	"io"
)

// Max is how many arrays and objects may lie within each other.
const Max = 32

// ErrTooDeep is the refusal.
var ErrTooDeep = fmt.Errorf("JSON may be nested %d deep at most", Max)

// Check returns [ErrTooDeep] or nil. It does not tell whether the text is JSON.
func Check(text []byte) error { return new(gauge).pass(text) }

// Limit returns a reader that fails with [ErrTooDeep] rather than give text that is nested too deeply.
func Limit(body io.ReadCloser) io.ReadCloser { return &limited{ReadCloser: body} }

type limited struct {
	io.ReadCloser
	gauge gauge
}

func (l *limited) Read(into []byte) (int, error) {
	n, err := l.ReadCloser.Read(into)
	if refusal := l.gauge.pass(into[:n]); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// gauge follows the depth of a text that comes in pieces.
type gauge struct {
	depth int
	// escaped is set if the last piece ended in a string, with a backslash that counts.
	inString, escaped bool
}

func (g *gauge) pass(text []byte) error {
	for len(text) > 0 && g.depth <= Max {
		if g.inString {
			text = g.passString(text)
			continue
		}
		switch text[0] {
		case '"':
			g.inString = true
		case '[', '{':
			g.depth++
		case ']', '}':
			g.depth = max(g.depth-1, 0)
		}
		text = text[1:]
	}
	if g.depth > Max {
		return ErrTooDeep
	}
	return nil
}

// passString returns what follows the next quote. That ends the string, unless it is escaped.
func (g *gauge) passString(text []byte) []byte {
	content, rest, quoted := bytes.Cut(text, []byte{'"'})
	plain := len(bytes.TrimRight(content, `\`))
	oddBackslashes := (len(content)-plain)%2 == 1
	if g.escaped = oddBackslashes != (g.escaped && plain == 0); quoted {
		g.inString, g.escaped = g.escaped, false
	}
	return rest
}

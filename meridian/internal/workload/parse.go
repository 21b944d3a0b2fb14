package workload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"

	"github.com/meridian-network/belay/api"
)

// Error is a fault in a workload, with where it is.
type Error struct {
	// Line counts from 1. It is 0 if the fault is in nothing that was written.
	Line int
	// Field is a path such as "events[2].depth".
	Field   string
	Problem string
}

// Error implements error.
func (e *Error) Error() string {
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Field, e.Problem)
}

// Load reads the workload in a file.
func Load(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload, fills in its defaults and checks it. It fails with an *Error.
func Parse(text []byte) (*Workload, error) {
	w := Default()
	// A table of shares replaces its default whole, so it is decoded into an empty one.
	w.Traffic.MessageAge, w.Checks.MinLevel, w.Checks.Mix = MessageAge{}, MinLevel{}, Mix{}
	w.Checks.MessagesPerCheck = nil
	c, err := decode(text, w)
	if err != nil {
		return nil, err
	}
	c.w = w
	c.fillShares()
	c.workload()
	if c.err != nil {
		return nil, c.err
	}
	return w, nil
}

// ParseEvent reads one event for this workload's network, such as "{do: forge, chain: 2}".
func (w *Workload) ParseEvent(text []byte) (Event, error) {
	var e Event
	c, err := decode(text, &e)
	if err != nil {
		return Event{}, err
	}
	c.w = w
	c.event("", &e)
	if c.err != nil {
		return Event{}, c.err
	}
	return e, nil
}

// Marshal writes the workload with every default spelled out. Parse reads it back the same.
func (w *Workload) Marshal() ([]byte, error) {
	return yaml.Marshal(w)
}

// decode fills v from text, and returns a checker that knows where each field was written.
func decode(text []byte, v any) (*checker, error) {
	c := &checker{lines: map[string]int{}, fields: map[token.Position]string{}}
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		return nil, c.locate(err)
	}
	if len(file.Docs) == 0 || file.Docs[0].Body == nil {
		return c, nil
	}
	c.index("", file.Docs[0].Body)
	if c.err != nil {
		return nil, c.err
	}
	if err := yaml.NodeToValue(file.Docs[0].Body, v, yaml.Strict()); err != nil {
		return nil, c.locate(err)
	}
	return c, nil
}

// index notes where each field under node is written.
func (c *checker) index(path string, node ast.Node) {
	switch n := node.(type) {
	case *ast.MappingNode:
		for _, pair := range n.Values {
			field := join(path, pair.Key.GetToken().Value)
			c.note(field, pair.Key.GetToken())
			c.index(field, pair.Value)
		}
	case *ast.SequenceNode:
		for i, item := range n.Values {
			field := fmt.Sprintf("%s[%d]", path, i)
			c.note(field, item.GetToken())
			c.index(field, item)
		}
	case ast.ScalarNode:
		c.note(path, n.GetToken())
		c.scalar(path, n.GetToken().Value)
	}
}

func (c *checker) note(field string, at *token.Token) {
	c.lines[field], c.fields[*at.Position] = at.Position.Line, field
}

var (
	durationField = regexp.MustCompile(`(^|\.)(duration|at|for|every|span|lag|catch_up|abandon_after|queue|limits\.from|\w*delay|\w+_(time|window|interval)|block_time_overrides\.\w+)$`)
	levelField    = regexp.MustCompile(`^(traffic\.accept_at(_overrides\.\w+)?|(events\[\d+\]\.)?min_level)$`)
)

// scalar tries durations and levels ahead of the decoder, whose errors for them carry no position.
func (c *checker) scalar(field, text string) {
	switch {
	case durationField.MatchString(field):
		_, err := time.ParseDuration(text)
		c.require(err == nil, field, "%q is not a duration, such as 30s or 100ms", text)
	case levelField.MatchString(field):
		err := new(api.Level).UnmarshalText([]byte(text))
		c.require(err == nil, field, "%q is not local-unsafe, cross-unsafe, cross-safe or finalized", text)
	}
}

// locate turns an error of the YAML library into an *Error.
func (c *checker) locate(err error) *Error {
	var placed yaml.Error
	if !errors.As(err, &placed) || placed.GetToken() == nil {
		return &Error{Field: "workload", Problem: err.Error()}
	}
	at := placed.GetToken().Position
	return &Error{Line: at.Line, Field: cmp.Or(c.fields[*at], "syntax"), Problem: placed.GetMessage()}
}

func join(path, field string) string {
	return strings.TrimPrefix(path+"."+field, ".")
}

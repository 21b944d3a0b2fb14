package config

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
	"github.com/prometheus/common/model"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/meridian-network/belay/message"
)

// decode reads a file's text as it stands, with no defaults and no checks.
func decode[File any](text []byte, options ...yaml.DecodeOption) (*File, error) {
	c, text := new(File), PlainText(text)
	if line := secondDocument(text); line > 0 {
		return nil, fmt.Errorf("line %d: a second document begins here, and a file has only one; delete the --- or ... above it", line)
	}
	var root ast.Node
	err := yaml.UnmarshalWithOptions(text, &root, options...)
	if err == nil && root != nil {
		unlinkTokens(root)
		ast.Walk(numbersAsText{}, root)
		err = yaml.NodeToValue(root, c, decoding...)
	}
	if err != nil {
		return nil, errors.New(HideURLs(explain(err, text, reflect.TypeFor[File]())))
	}
	return c, nil
}

// secondDocument returns the line of the first setting that follows the end of a document, or zero.
func secondDocument(text []byte) (line int) {
	begun, ended := false, false
	for _, t := range lexer.Tokenize(string(text)) {
		switch {
		case t.Type == token.CommentType:
		case t.Type == token.DocumentHeaderType, t.Type == token.DocumentEndType:
			ended = begun
		case ended:
			return t.Position.Line
		case t.Type == token.MappingValueType:
			begun = true
		}
	}
	return 0
}

// unlinkTokens keeps the library from walking the whole file for each ID, hash and time, which would take minutes with
// a thousand chains.
func unlinkTokens(root ast.Node) {
	t := root.GetToken()
	for t != nil && t.Prev != nil {
		t = t.Prev
	}
	for t != nil {
		next := t.Next
		t.Prev, t.Next = nil, nil
		t = next
	}
}

// PlainText takes away the byte order mark that some editors write, and converts a file in UTF-16.
func PlainText(text []byte) []byte {
	plain, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), text) // It replaces what it cannot convert.
	return plain
}

var decoding = []yaml.DecodeOption{
	yaml.Strict(), verbatim[common.Hash](), verbatim[common.Address](), verbatim[message.ChainID](), verbatim[Secret](),
	wholeNumber[int](), wholeNumber[int64](), wholeNumber[uint](), wholeNumber[uint16](), wholeNumber[uint32](), wholeNumber[uint64](),
	yaml.CustomUnmarshaler(decodeFraction),
	yaml.CustomUnmarshaler(func(to *time.Duration, text []byte) (err error) {
		*to, err = ParseDuration(string(bare(text)))
		return err
	}),
}

// verbatim decodes a type from its text as written. YAML would first take a small hash for a number.
func verbatim[T any, P interface {
	*T
	encoding.TextUnmarshaler
}]() yaml.DecodeOption {
	return yaml.CustomUnmarshaler(func(to *T, text []byte) error {
		if P(to).UnmarshalText(bare(text)) != nil { // The type's own error might quote a secret.
			return errors.New("want " + wanted(reflect.TypeFor[T]()))
		}
		return nil
	})
}

// bare returns a value without its quotes and its comment.
func bare(text []byte) []byte {
	text, _, _ = bytes.Cut(text, []byte("#"))
	return bytes.Trim(text, "\"' \t\r\n")
}

// ParseDuration reads a time with its unit, as Go writes it, or with days and weeks as Prometheus does.
func ParseDuration(text string) (time.Duration, error) {
	if d, err := time.ParseDuration(text); err == nil {
		return d, nil
	}
	if d, err := model.ParseDuration(text); err == nil {
		return time.Duration(d), nil
	}
	return 0, errors.New("want " + wanted(reflect.TypeFor[time.Duration]()))
}

// explain words a decoder's error in the file's own terms. It quotes no line, as a node's URL often holds a secret.
func explain(err error, text []byte, file reflect.Type) string {
	if parsed, malformed := parser.ParseBytes(text, 0); malformed == nil && len(parsed.Docs) > 0 {
		if found := misfits(parsed.Docs[0].Body, file, ""); len(found) > 0 {
			return strings.Join(found, "\n")
		}
	}
	if wrong, ok := errors.AsType[*yaml.TypeError](err); ok { // The value came through an alias.
		return fmt.Sprintf("line %d: want %s", wrong.Token.Position.Line, wanted(wrong.DstType))
	}
	return yaml.FormatError(err, false, false)
}

// misfits lists the values under a node that their keys cannot take.
func misfits(node ast.Node, t reflect.Type, path string) (found []string) {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch node := node.(type) {
	case nil, *ast.NullNode, *ast.AliasNode:
		return nil
	case *ast.AnchorNode:
		return misfits(node.Value, t, path)
	case *ast.MappingNode:
		if t.Kind() == reflect.Struct {
			return misfitsInSection(node, t, path)
		}
	case *ast.SequenceNode:
		if t.Kind() == reflect.Slice {
			for i, item := range node.Values {
				found = append(found, misfits(item, t.Elem(), fmt.Sprintf("%s[%d]", path, i))...)
			}
			return found
		}
	}
	if yaml.NodeToValue(node, reflect.New(t).Interface(), decoding...) == nil {
		return nil
	}
	place := fmt.Sprintf("line %d: %s", node.GetToken().Position.Line, strings.TrimPrefix(path, "."))
	return []string{strings.TrimSuffix(place, ": ") + ": want " + wanted(t)}
}

func misfitsInSection(section *ast.MappingNode, t reflect.Type, path string) (found []string) {
	for _, entry := range section.Values {
		for _, field := range reflect.VisibleFields(t) {
			if key := keyOf(field); key == entry.Key.GetToken().Value {
				found = append(found, misfits(entry.Value, field.Type, path+"."+key)...)
			}
		}
	}
	return found
}

func keyOf(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
	return key
}

// wanted says what a value of some type looks like in a file.
func wanted(t reflect.Type) string {
	switch zero := reflect.Zero(t); {
	case t == reflect.TypeFor[time.Duration]():
		return "a time with a unit, such as 250ms, 2s, 10m or 7d"
	case t == reflect.TypeFor[common.Hash]():
		return "64 hex digits after 0x"
	case t == reflect.TypeFor[common.Address]():
		return "40 hex digits after 0x"
	case t == reflect.TypeFor[message.ChainID]():
		return "a chain ID, in decimal or 0x-hex"
	case t.Kind() == reflect.Slice:
		return "a list, such as [a, b]"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.String:
		return "one piece of text"
	case zero.CanUint():
		return fmt.Sprintf("a whole number from 0 to %d", ^uint64(0)>>(64-t.Bits()))
	case zero.CanInt():
		return "a whole number"
	case zero.CanFloat():
		return "a number"
	}
	return "a section, with keys and values"
}

package config

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
)

// YAML takes 010 for 8 and 1.10 for 1.1, even as a name. So all numbers are kept as text, and each key's type reads its own.

// numbersAsText visits a file's nodes.
type numbersAsText struct{}

func (v numbersAsText) Visit(node ast.Node) ast.Visitor {
	switch node := node.(type) {
	case *ast.MappingValueNode:
		node.Value = asText(node.Value)
	case *ast.AnchorNode:
		node.Value = asText(node.Value)
	case *ast.SequenceNode:
		for i, item := range node.Values {
			node.Values[i] = asText(item)
		}
	}
	return v
}

func asText(node ast.Node) ast.Node {
	switch node := node.(type) {
	case *ast.IntegerNode, *ast.FloatNode:
		return ast.String(node.GetToken())
	case *ast.TagNode:
		if text := asText(node.Value); text != node.Value {
			return text
		}
	case *ast.LiteralNode:
		if _, isNumber := parseNumber([]byte(node.Value.Value)); isNumber {
			return node.Value
		}
	}
	return node
}

// mayGroupThousands matches a number such as 1.000.
var mayGroupThousands = regexp.MustCompile(`\.\d{3}$`)

// parseNumber reads one that is decimal, unless it has a prefix such as 0x.
func parseNumber(text []byte) (_ *big.Rat, ok bool) {
	return new(big.Rat).SetString(strings.ReplaceAll(string(bare(text)), "_", ""))
}

var infinity = regexp.MustCompile(`(?i)^[+.]?inf(inity)?$`)

func decodeFraction(to *float64, text []byte) error {
	if infinity.Match(bare(text)) {
		*to = math.Inf(1)
		return nil
	}
	number, ok := parseNumber(text)
	if !ok {
		return errors.New("want a number")
	}
	*to, _ = number.Float64()
	return nil
}

func wholeNumber[T int | int64 | uint | uint16 | uint32 | uint64]() yaml.DecodeOption {
	return yaml.CustomUnmarshaler(func(to *T, text []byte) error {
		number, ok := parseNumber(text)
		if !ok || !number.IsInt() || mayGroupThousands.Match(bare(text)) {
			return errors.New("want a whole number")
		}
		_, err := fmt.Sscan(number.Num().String(), to)
		return err
	})
}

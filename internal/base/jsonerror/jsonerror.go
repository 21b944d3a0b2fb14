// Package jsonerror words a JSON decoder's errors for whoever wrote the JSON, who knows none of this program's types.
package jsonerror

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// forType ends the errors of go-ethereum's hashes and addresses.
var forType = regexp.MustCompile(` for \w+\.[A-Z]\w*`)

// initials finds the capital with which the decoder begins a field that has no tag.
var initials = regexp.MustCompile(`\b[A-Z]`)

// Plain returns an error that says what was wanted, and names no type.
func Plain(err error) error {
	wrong, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return errors.New(forType.ReplaceAllString(err.Error(), ""))
	}
	plain := fmt.Sprintf("give %s (got %s)", Wanted(wrong.Type), wrong.Value)
	if wrong.Field != "" {
		plain = fmt.Sprintf("field %q: %s", initials.ReplaceAllStringFunc(wrong.Field, strings.ToLower), plain)
	}
	return errors.New(strings.Replace(err.Error(), wrong.Error(), plain, 1))
}

// Wanted says what a value of some type looks like in JSON.
func Wanted(t reflect.Type) string {
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.Pointer:
		return Wanted(t.Elem())
	case t == reflect.TypeFor[hexutil.Uint64](), t == reflect.TypeFor[hexutil.Uint]():
		return `a string in 0x-hex, such as "0x1f"`
	case t.Kind() == reflect.String, reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "a string"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Slice:
		return "an array"
	case zero.CanUint():
		return "a whole number from 0"
	case zero.CanInt(), zero.CanFloat():
		return "a number"
	}
	return "an object"
}

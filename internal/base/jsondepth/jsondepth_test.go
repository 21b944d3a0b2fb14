package jsondepth_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/internal/base/jsondepth"
)

// decodersDepth returns how deep a decoder goes before it fails or the text ends.
func decodersDepth(text string) (deepest int, isJSON bool) {
	lenient := []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
	for decoder := jsontext.NewDecoder(strings.NewReader(text), lenient...); ; {
		if _, err := decoder.ReadToken(); err != nil {
			return deepest, errors.Is(err, io.EOF)
		}
		deepest = max(deepest, decoder.StackDepth())
	}
}

func FuzzRefusesJustWhatTakesADecoderTooDeep(f *testing.F) {
	for _, before := range []string{`0`, `"]]"`, `"[["`, `"\"]]"`, `"\"[["`, `"\\"`, `"\\\"]"`, `"\\\n\\"`, `{"":[]}`} {
		for _, depth := range []int{jsondepth.Max - 1, jsondepth.Max} {
			f.Add("[" + before + "," + strings.Repeat(`{"":`, depth) + "0" + strings.Repeat("}", depth) + "]")
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		whole := jsondepth.Check([]byte(text))
		deepest, isJSON := decodersDepth(text)
		if tooDeep := deepest > jsondepth.Max; (isJSON || tooDeep) && tooDeep != (whole != nil) {
			t.Errorf("at a depth of %d, got %v", deepest, whole)
		}
		read, err := io.ReadAll(jsondepth.Limit(io.NopCloser(iotest.OneByteReader(strings.NewReader(text)))))
		if !errors.Is(err, whole) || (err == nil && string(read) != text) {
			t.Errorf("byte by byte, got %q and %v; whole, %v", read, err, whole)
		}
	})
}

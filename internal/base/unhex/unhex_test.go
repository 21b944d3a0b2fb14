package unhex

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
)

var ways = map[string]func([]byte) []byte{
	"best":     InPlace,
	"portable": func(digits []byte) []byte { return portable(digits, 0) },
	"library": func(digits []byte) []byte {
		n, _ := hex.Decode(digits, digits)
		return digits[:n]
	},
}

func TestEveryWayDecodesEitherCase(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for length := range 300 {
		want := make([]byte, length)
		_, _ = random.Read(want)
		for name, decode := range ways {
			for _, form := range []string{"%x", "%X"} {
				if got := decode(fmt.Appendf(nil, form, want)); !bytes.Equal(got, want) {
					t.Fatalf("%s: got %x, want %x", name, got, want)
				}
			}
		}
	}
}

func BenchmarkReceipt(b *testing.B) {
	digits := bytes.Repeat([]byte("0f"), 550)
	room := make([]byte, len(digits))
	for name, decode := range ways {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				copy(room, digits)
				decode(room)
			}
		})
	}
}

func TestCheckedAgreesWithTheStandardLibraryOnAnyTwoNeighbours(t *testing.T) {
	for at := range 15 {
		for pair := range 1 << 16 {
			digits := []byte("0123456789abcDEF")
			digits[at], digits[at+1] = byte(pair), byte(pair>>8)
			var got, want [8]byte
			_, err := hex.Decode(want[:], digits)
			if sound := Checked(got[:], digits); sound != (err == nil) || (sound && got != want) {
				t.Fatalf("%q gives %x, %v", digits, got, sound)
			}
		}
	}
}

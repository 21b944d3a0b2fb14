package ethrpc

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
)

func FuzzRLPIsCutAsGoEthereumCutsIt(f *testing.F) {
	for first := range 256 {
		for _, rest := range [][]byte{nil, {0x80}, {56}, append([]byte{56}, make([]byte, 60)...), bytes.Repeat([]byte{1}, 300), bytes.Repeat([]byte{0xff}, 300)} {
			f.Add(append([]byte{byte(first)}, rest...))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for kind, split := range map[byte]func([]byte) ([]byte, []byte, error){rlpString: rlp.SplitString, rlpList: rlp.SplitList} {
			contents, rest := cutRLP(data, kind)
			wantContents, wantRest, err := split(data)
			same := (contents == nil) == (err != nil) && bytes.Equal(contents, wantContents) && (err != nil || bytes.Equal(rest, wantRest))
			if !same && !errors.Is(err, rlp.ErrCanonSize) {
				t.Fatalf("%x gives %x and %x, and not %x, %x and %v", data, contents, rest, wantContents, wantRest, err)
			}
		}
	})
}

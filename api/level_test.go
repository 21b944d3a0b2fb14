package api

import (
	"encoding/json"
	"testing"
)

// The custom reader and writer must agree with reflection, on all that either accepts.
func FuzzBlockJSON(f *testing.F) {
	const hash = "00112233445566778899aabbccddeeff00112233445566778899AABBCCDDEEFF"
	for _, number := range []string{"0", "00", "1f", "01", "", "+1", "1_0", "ffffffffffffffff", "1ffffffffffffffff"} {
		f.Add([]byte(blockOpening + number + blockMiddle + hash + blockClosing))
	}
	f.Add([]byte(`{"hash": "0x` + hash + `", "number": "0x5"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var got Block
		var want blockJSON
		err, wantErr := json.Unmarshal(text, &got), json.Unmarshal(text, &want)
		if (err == nil) != (wantErr == nil) || err == nil && got != (Block{uint64(want.Number), want.Hash}) {
			t.Fatalf("read %v, %v; reflection reads %v, %v", got, err, want, wantErr)
		}
		written, _ := json.Marshal(got)
		if wanted, _ := json.Marshal(want); err == nil && string(written) != string(wanted) {
			t.Fatalf("wrote %s; reflection writes %s", written, wanted)
		}
	})
}

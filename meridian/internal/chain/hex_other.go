//go:build !amd64

package chain

import "encoding/hex"

func appendHex(out, data []byte) []byte { return hex.AppendEncode(out, data) }

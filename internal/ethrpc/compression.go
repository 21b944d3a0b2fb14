package ethrpc

import (
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// maxCompressedBytes is the size of receipts above which a node takes longer to compress them than a good link takes
// to carry them. See journal/providers.md.
const maxCompressedBytes = 8 << 20

// wantsCompression reports whether to ask the endpoint for compressed replies. A near one sends them sooner as they are.
func (d dialer) wantsCompression() bool {
	return !d.near.Load() && d.usual.receiptsBytes.Load() <= maxCompressedBytes
}

// uncompressed returns a response's body. Every bound on a reply counts these bytes, and not those on the wire.
func uncompressed(response *http.Response) (io.Reader, error) {
	if !strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip") || response.ContentLength == 0 {
		return response.Body, nil
	}
	return gzip.NewReader(response.Body)
}

package bucket

import (
	"context"
	"crypto/tls"
	"encoding/xml"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/valyala/fasthttp"
)

const (
	// readConnections is enough for every read that a validator may have under way.
	readConnections = 4096
	// maxReadBytes bounds a reply, whatever the store makes of the range. So all reads together hold at most 32 MB.
	maxReadBytes = 8 << 10
	// A signed URL is used for signatureUse. It lives longer, to allow for as wrong a clock as S3 does elsewhere.
	signatureUse, signatureLife = time.Minute, 15 * time.Minute
	signaturesKept              = 1 << 14
)

// reader reads ranges, which a validator may do 10,000 times a second. The S3 library
// takes several times as long to sign and send each request, so it only signs a URL
// for each object. That serves for any range, and a lighter HTTP client sends it.
type reader struct {
	http   *fasthttp.Client
	signed *lru.Cache[string, signedURL]
}

type signedURL struct {
	url string
	at  time.Time
}

func (b *Bucket) newReader(security *tls.Config) reader {
	return reader{
		http: &fasthttp.Client{
			DialTimeout: func(addr string, timeout time.Duration) (net.Conn, error) {
				return b.dial(context.Background(), addr, timeout)
			},
			TLSConfig: security.Clone(), MaxConnsPerHost: readConnections, MaxResponseBodySize: maxReadBytes, DisablePathNormalizing: true,
		},
		signed: lru.NewCache[string, signedURL](signaturesKept),
	}
}

// ReadAt fills data, which must have from 1 byte to 8 kB, from an offset in an object. Once it has
// sent its request it heeds ctx's deadline, but not its being canceled.
func (b *Bucket) ReadAt(ctx context.Context, name string, data []byte, offset int64) error {
	url, err := b.sign(ctx, name)
	if err != nil {
		return err
	}
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.SetRequestURI(url)
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(data))-1))
	deadline, bounded := ctx.Deadline()
	if !bounded {
		deadline = time.Now().Add(signatureUse)
	}
	if err := b.reader.http.DoDeadline(request, response, deadline); err != nil {
		return err
	}
	status, body := response.StatusCode(), response.Body()
	switch served := status == http.StatusOK || status == http.StatusPartialContent; {
	case served && len(body) == len(data):
		copy(data, body)
		return nil
	case served && len(body) < len(data), status == http.StatusRequestedRangeNotSatisfiable && !hasCode(body, "InvalidRange"):
		return ErrShort
	case status == http.StatusRequestedRangeNotSatisfiable, status == http.StatusNotFound && hasCode(body, "NoSuchKey"):
		return ErrAbsent
	}
	b.reader.signed.Remove(name) // Its credentials may have expired.
	return fmt.Errorf("the store answered %d: %.200s", status, body)
}

// hasCode reports whether a body is one of S3's errors. A status alone may be a proxy's, or be about the whole bucket.
func hasCode(body []byte, code string) bool {
	var failure struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	return xml.Unmarshal(body, &failure) == nil && failure.Code == code
}

func (b *Bucket) sign(ctx context.Context, name string) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	if known, ok := b.reader.signed.Get(name); ok && time.Since(known.at) < signatureUse {
		return known.url, nil
	}
	url, err := b.client.PresignedGetObject(ctx, b.name, b.prefix+name, signatureLife, nil)
	if err != nil {
		return "", err
	}
	b.reader.signed.Add(name, signedURL{url.String(), time.Now()})
	return url.String(), nil
}

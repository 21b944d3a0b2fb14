package bucket

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// maxListingBytes bounds one page of a listing, which has at most 1,000 names.
const maxListingBytes = 8 << 20

// listingChecker fails a request for a listing if the reply is some other document. The S3 library
// would take a proxy's page, if its status is 200, for a complete listing with no names.
type listingChecker struct{ http.RoundTripper }

func (c listingChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListingBytes))
	if err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if err := xml.Unmarshal(body, &listing); err != nil {
		return nil, fmt.Errorf("the reply is no listing: %.200q", body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

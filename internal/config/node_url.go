package config

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// ownHeaders are those that frame a request, which Belay sets itself.
var ownHeaders = []string{
	"Accept-Encoding", "Connection", "Content-Length", "Content-Type", "Host", "Transfer-Encoding", "Upgrade",
}

// SplitNodeURL returns where a node's requests go, and the HTTP headers to send with them. Those follow a "#":
//
//	https://node.example/rpc#Authorization=Bearer abc&X-Team=bridge
//
// So they go wherever the URL does, and are as secret. No error quotes the URL.
func SplitNodeURL(text string) (endpoint *url.URL, headers http.Header, err error) {
	address, list, _ := strings.Cut(text, "#")
	if endpoint, err = url.Parse(address); err != nil {
		return nil, nil, errors.New("the URL cannot be parsed")
	}
	headers = http.Header{}
	for pair := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == '&' }) {
		name, escaped, _ := strings.Cut(pair, "=")
		value, err := url.PathUnescape(escaped) // A plus sign stays, as tokens in Base64 have them.
		wellFormed := err == nil && httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value)
		if !wellFormed || value == "" {
			return nil, nil, errors.New("after the URL's #, give headers as Name=value&Name=value")
		}
		if name = http.CanonicalHeaderKey(name); slices.Contains(ownHeaders, name) {
			return nil, nil, errors.New("leave out the header " + name + ", which Belay sets itself")
		}
		headers.Add(name, value)
	}
	return endpoint, headers, nil
}

func (p *problems) nodeURL(field, text string) {
	address, list, _ := strings.Cut(text, "#")
	p.url(field, address, NodeSchemes...)
	_, _, err := SplitNodeURL("#" + list)
	p.require(err == nil, field, "%v", err)
}

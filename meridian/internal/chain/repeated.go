package chain

import (
	"bytes"
	"encoding/json"
)

// maxRepeatedBytes is more than a poll has.
const maxRepeatedBytes = 256

// lastRequest is a connection's latest request. Nearly all are polls that differ from it only in their ID, and so need no parsing.
type lastRequest struct {
	request
	// before and after are its text around the ID. They are nil unless that is a plain number.
	before, after []byte
}

// parse is [parseRequest]. Its result must not be changed.
func (l *lastRequest) parse(text []byte) (request, error) {
	rest, opens := bytes.CutPrefix(text, l.before)
	id, closes := bytes.CutSuffix(rest, l.after)
	if l.before != nil && opens && closes && isPlainNumber(id) {
		return request{id, l.Method, l.Params}, nil
	}
	r, err := parseRequest(text)
	*l = lastRequest{}
	if err == nil && len(text) <= maxRepeatedBytes && isPlainNumber(r.ID) && bytes.Count(text, r.ID) == 1 {
		l.request = r
		l.before, l.after, _ = bytes.Cut(bytes.Clone(text), r.ID)
	}
	return r, err
}

func isPlainNumber(text []byte) bool {
	return len(text) > 0 && text[0] != '0' && len(bytes.Trim(text, "0123456789")) == 0
}

func parseRequest(text []byte) (r request, err error) {
	err = json.Unmarshal(text, &r)
	return r, err
}

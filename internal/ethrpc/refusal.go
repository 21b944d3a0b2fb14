package ethrpc

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/api/urlkeys"
	"github.com/meridian-network/belay/internal/base/jsondepth"
	"github.com/meridian-network/belay/internal/base/printable"
)

// refusal is a node's own error: JSON-RPC's, or an HTTP status.
type refusal struct {
	Code    int    `json:"code"`
	Message string `json:"message"`

	// status is the HTTP status, if that was not 200.
	status int
	// retryAfter is how long the node asked to be left alone, or 0.
	retryAfter time.Duration
}

const (
	codeNoSuchMethod = -32601
	// codeLimitExceeded is EIP-1474's code, and codeOverRateLimit is proxyd's.
	codeLimitExceeded = -32005
	codeOverRateLimit = -32016
)

// Providers share no code for these two refusals, and one's code for a rate is another's for a size.
// So the words count.
var (
	saysTooOften = regexp.MustCompile(
		`(?i)rate.?limit|rate exceeded|too many requests|request limit|compute units|quota|credits|throttl`)
	saysTooLarge = regexp.MustCompile(`(?i)too (large|big)|size|batch limit`)
)

func (r *refusal) Error() string {
	return printable.Line(fmt.Sprintf("refused: %.200s (%d)", r.Message, r.Code))
}

var errRefusedAsTooLarge = errors.New("refused as too large")

// Is makes a refusal match the error for its kind.
func (r *refusal) Is(target error) bool {
	return (target == ErrThrottled && r.tooOften()) || (target == errRefusedAsTooLarge && r.tooLarge())
}

func (r *refusal) tooOften() bool {
	has429 := r.status == http.StatusTooManyRequests || r.Code == http.StatusTooManyRequests
	overSomeLimit := r.Code == codeLimitExceeded || r.Code == codeOverRateLimit
	planIsSpent := r.status == http.StatusPaymentRequired
	return has429 || planIsSpent || saysTooOften.MatchString(r.Message) || (overSomeLimit && !r.tooLarge())
}

func (r *refusal) tooLarge() bool {
	closed := r.Code == int(websocket.StatusMessageTooBig)
	return r.status == http.StatusRequestEntityTooLarge || closed || saysTooLarge.MatchString(r.Message)
}

// Answered reports whether an error came from a reply, rather than from the lack of one.
func Answered(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return refused || errors.Is(err, ErrNotFound) || errors.Is(err, ErrBadReply)
}

// AllDeny reports whether an error is the word of each node that was asked, that it lacks a block.
func AllDeny(err error) bool {
	var each interface{ Unwrap() []error }
	if errors.As(err, &each) {
		return !slices.ContainsFunc(each.Unwrap(), func(one error) bool { return !errors.Is(one, ErrNotFound) })
	}
	return errors.Is(err, ErrNotFound)
}

// unreadable returns the error for a reply that is no answer to its request.
// A gateway may refuse a call as one too many in a form of its own, with no error for a status.
func (c *conn) unreadable(reply []byte, why error) error {
	if len(reply) < freeBytes {
		if r := c.refusalIn(&http.Response{StatusCode: http.StatusOK, Status: "200 OK"}, reply); r.tooOften() {
			return r
		}
	}
	return fmt.Errorf("%w: %w", ErrBadReply, why)
}

// refusalIn returns the refusal in a response that has no result. Proxies put JSON-RPC's errors under any status.
func (c *conn) refusalIn(reply *http.Response, body []byte) *refusal {
	r := &refusal{Code: reply.StatusCode, Message: "HTTP " + reply.Status}
	var said struct {
		Error *refusal `json:"error"`
	}
	text := strings.Join(strings.Fields(string(body)), " ")
	isPage := strings.HasPrefix(text, "<")
	if jsondepth.Check(body) == nil && json.Unmarshal(body, &said, frugal) == nil && said.Error != nil {
		r = said.Error
	} else if text != "" && !isPage {
		r.Message += ": " + strconv.Quote(text)
	}
	r.Message = c.keys().Hide(r.Message)
	r.status, r.retryAfter = reply.StatusCode, retryAfter(reply.Header)
	return r
}

func (c *conn) keys() urlkeys.Keys { return urlkeys.Of(c.url, c.httpHeaders) }

// withoutKeys takes the connection's keys out of an error, and out of the refusal in it, which a throttle may keep.
func (c *conn) withoutKeys(err error) error {
	if err == nil {
		return nil
	}
	keys := c.keys()
	if r, refused := errors.AsType[*refusal](err); refused {
		if text := keys.Hide(r.Message); text != r.Message { // One that is kept already is shared, and has none.
			r.Message = text
		}
	}
	return keys.HideIn(err)
}

// retryAfter reads the header Retry-After, which gives seconds or a date. A date is by the server's clock.
func retryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	if sent, err := http.ParseTime(header.Get("Date")); err == nil {
		return until.Sub(sent)
	}
	return time.Until(until)
}

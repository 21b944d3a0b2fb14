package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// maxPooledBytes keeps one huge request from leaving huge buffers in the pool.
const maxPooledBytes = 512 << 10

var (
	errBodyTooLarge  = &api.Error{Code: api.CodeBadRequest, Message: fmt.Sprintf("a request may have %d bytes at most", maxBodyBytes)}
	errReplyTooLarge = &api.Error{Code: api.CodeRetry, Message: "the reply is full: ask for the rest separately"}
)

// caller says where a request came from.
type caller struct {
	// admin names whoever passed the admin listener's guard. It is empty on the public one.
	admin string
	// token is the bearer token given to the public listener. It may be no key.
	token []byte
	// session is nil over HTTP.
	session *session
}

// dialect is the kind of a check's method. It decides how the answer is written.
type dialect uint8

const (
	notACheck dialect = iota
	belayCheck
	opStackCheck
)

const (
	belayCheckMethod      = "belay_check"
	interopCheckMethod    = "interop_checkAccessList"
	supervisorCheckMethod = "supervisor_checkAccessList"
)

func dialectOf(method string) dialect {
	switch method {
	case belayCheckMethod:
		return belayCheck
	case interopCheckMethod, supervisorCheckMethod:
		return opStackCheck
	}
	return notACheck
}

// call is one JSON-RPC call. Exactly one of dialect, method and err is set.
type call struct {
	// id is JSON. It is nil for a notification, which gets no response.
	id      []byte
	dialect dialect
	// question indexes the exchange's questions and answers, unless the check is malformed.
	question  int
	malformed bool
	method    string
	params    json.RawMessage
	err       *api.Error
	// held is set while a check waits, and responded once the response is in a reply.
	held, responded bool
}

// asks reports whether the call has a question.
func (c *call) asks() bool { return c.dialect != notACheck && !c.malformed }

// exchange is one request or batch, and its reply. It is pooled with all its
// buffers, so that a check allocates nothing.
type exchange struct {
	server *Server
	caller caller

	body, reply         []byte
	bodyLoan, replyLoan loan

	batch     bool
	calls     []call
	questions []Question
	answers   []api.Answer
	// claims backs every question's Claims, and entries is the access list being read.
	claims   []message.Claim
	entries  []common.Hash
	unhashed unhashed
	// afterReply starts the subscriptions, whose IDs must reach the client first.
	afterReply []func()
	// unanswered counts the exchange among its WebSocket's, until it is answered or held.
	unanswered chan struct{}
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (s *Server) newExchange(from caller) *exchange {
	x := exchanges.Get().(*exchange)
	x.server, x.caller = s, from
	if from.admin == "" {
		x.bodyLoan.from, x.replyLoan.from = &s.limits.bodyBytes, &s.limits.replyBytes
	}
	return x
}

// release ends the exchange, once its reply has been written or copied.
func (x *exchange) release() {
	x.stepAside()
	x.bodyLoan.repay()
	x.replyLoan.repay()
	if cap(x.body) > maxPooledBytes || cap(x.reply) > maxPooledBytes {
		return
	}
	x.forgetCalls()
	x.server, x.caller, x.bodyLoan, x.replyLoan = nil, caller{}, loan{}, loan{}
	x.body, x.reply, x.afterReply = x.body[:0], x.reply[:0], nil
	exchanges.Put(x)
}

// stepAside lets the exchange's WebSocket read another request in its place.
func (x *exchange) stepAside() {
	if x.unanswered != nil {
		<-x.unanswered
		x.unanswered = nil
	}
}

func (x *exchange) forgetCalls() {
	x.batch, x.calls, x.questions = false, x.calls[:0], x.questions[:0]
	x.dropClaims(0)
}

// read takes in the body. It borrows for what has arrived, not for what is
// announced, so that holding the budget costs an attacker the bytes.
func (x *exchange) read(from io.Reader) error {
	for {
		if len(x.body) == cap(x.body) {
			x.body = slices.Grow(x.body, max(len(x.body)/2, 1024))
		}
		n, err := from.Read(x.body[len(x.body):cap(x.body)])
		x.body = x.body[:len(x.body)+n]
		switch {
		case len(x.body) > maxBodyBytes:
			return errBodyTooLarge
		case !x.bodyLoan.cover(len(x.body)):
			return errOverloaded
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// answer turns the body into the reply, which is empty if every call was a notification.
func (x *exchange) answer(ctx context.Context) {
	began := time.Now()
	if !x.scan() {
		x.forgetCalls()
		x.decode()
	}
	if len(x.questions) > 0 {
		x.answers = slices.Grow(x.answers[:0], len(x.questions))[:len(x.questions)]
		x.check(x.questions, x.answers)
		took := time.Since(began)
		x.hold(ctx, began)
		x.server.metrics.checked(x.answers, took)
	}
	x.respondAll(ctx)
}

// respondAll puts in the reply each response that is ready, and has not been sent.
func (x *exchange) respondAll(ctx context.Context) {
	if x.caller.admin == "" && slices.ContainsFunc(x.calls, func(c call) bool { return c.method != "" }) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, publicCallTimeout)
		defer cancel()
	}
	separator := byte('[')
	for i := range x.calls {
		if x.calls[i].held || x.calls[i].responded {
			continue
		}
		x.calls[i].responded = true
		mark := len(x.reply)
		if x.batch {
			x.reply = append(x.reply, separator)
		}
		x.respond(ctx, &x.calls[i])
		if x.calls[i].id == nil {
			x.reply = x.reply[:mark]
		} else {
			separator = ','
		}
	}
	if x.batch && len(x.reply) > 0 {
		x.reply = append(x.reply, ']')
	}
}

// addCheck adds a call that asks about the claims from that index on, or else
// about entries. With both, neither, or a broken list, it is malformed.
func (x *exchange) addCheck(id []byte, dialect dialect, q Question, firstClaim int) {
	if len(x.claims) == firstClaim {
		x.claims, _ = message.AppendClaims(x.claims, x.entries)
	} else if len(x.entries) > 0 {
		x.dropClaims(firstClaim)
	}
	c := call{id: id, dialect: dialect, question: len(x.questions), malformed: len(x.claims) == firstClaim}
	if !c.malformed {
		q.Claims = slices.Clip(x.claims[firstClaim:])
		x.questions = append(x.questions, q)
	}
	x.calls = append(x.calls, c)
}

func (x *exchange) check(questions []Question, answers []api.Answer) {
	count := 0
	for i := range answers {
		answers[i] = api.Answer{Verdict: api.Retry, Reason: api.ReasonOverloaded}
		count += len(questions[i].Claims)
	}
	if claims := &x.server.limits.claims; claims.take(count) {
		defer claims.give(count)
		x.server.backend.Check(questions, answers)
	}
}

func (x *exchange) respond(ctx context.Context, c *call) {
	switch {
	case c.err != nil:
		x.reply = appendError(x.reply, c.id, c.err)
	case c.dialect == notACheck:
		result, err := x.invoke(ctx, c)
		if err != nil {
			x.reply = appendError(x.reply, c.id, err)
		} else {
			x.reply = appendResult(x.reply, c.id, result)
		}
	case c.malformed:
		x.reply = appendAnswer(x.reply, c.id, c.dialect, api.Answer{Verdict: api.Invalid, Reason: api.ReasonMalformed})
	default:
		x.reply = appendAnswer(x.reply, c.id, c.dialect, x.answers[c.question])
	}
}

// invoke runs a method from the table, and returns its result as JSON.
func (x *exchange) invoke(ctx context.Context, c *call) (result []byte, refusal *api.Error) {
	s := x.server
	m, known := s.methods[c.method]
	if !known || m.admin && x.caller.admin == "" {
		return nil, &api.Error{Code: api.CodeNoSuchMethod, Message: fmt.Sprintf("the method %.64s does not exist on this listener", c.method)}
	}
	defer func() { s.metrics.called(c.method, refusal) }()
	if len(x.reply) > maxReplyBytes {
		return nil, errReplyTooLarge
	}
	if x.caller.admin == "" {
		if ctx.Err() != nil || !s.limits.calls.take(1) {
			return nil, errOverloaded
		}
		defer s.limits.calls.give(1)
	}
	value, err := m.run(context.WithValue(ctx, exchangeKey{}, x), Params(c.params))
	if err == nil {
		result, err = json.Marshal(value)
	}
	switch {
	case err != nil:
		return nil, s.refusal(c.method, err)
	case !x.replyLoan.cover(len(x.reply) + len(result)):
		return nil, errOverloaded
	}
	return result, nil
}

// exchangeKey finds the exchange in a method's context.
type exchangeKey struct{}

func exchangeOf(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// refusal gives an error its code.
func (s *Server) refusal(method string, err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return &api.Error{Code: api.CodeRetry, Message: "no answer in time: ask again, or ask another validator"}
	}
	s.log.Error("a method failed", "method", method, "error", err)
	return &api.Error{Code: api.CodeInternal, Message: err.Error()}
}

package seal

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// A forkchoice may reach the agent long after its sequencer has given it up, and has gone on without the agent.
// So one that may undo the node's head is passed on only if its token is no older than that head.
//
// Only the agent's own clock dates a head that came by another way, and the sequencer's may be ahead. So that head is
// also safe from the calls that had been waiting at the agent as it was found.

// backlogReadWithin is how long an agent that wakes may take to read the calls that have waited for it.
const backlogReadWithin = time.Second

var errOvertaken = errors.New("the node's head is newer than this call's token; call again with a new token")

// datedHead is a node's head, and the Unix time of the oldest token that may undo it.
type datedHead struct {
	hash  common.Hash
	since int64
	// foundAt is when the agent first saw it, if it did not come through the agent.
	foundAt time.Time
}

// issuedAt returns the Unix time of a request's token, or zero. It is the node that verifies the token.
func issuedAt(r *http.Request) int64 {
	var claims jwt.RegisteredClaims
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil || claims.IssuedAt == nil {
		return 0
	}
	return claims.IssuedAt.Unix()
}

// sequencerClock tells the time by the tokens that the node has accepted. A sequencer may use one for a minute.
type sequencerClock struct {
	issued    int64
	firstSeen time.Time
}

// atLeast returns a Unix time that the sequencer's clock has reached, given the time of its latest token.
func (c *sequencerClock) atLeast(issued int64) int64 {
	if issued != c.issued || c.firstSeen.IsZero() {
		*c = sequencerClock{issued, time.Now()}
	}
	return issued + int64(time.Since(c.firstSeen)/time.Second)
}

// passForkchoice has next serve a call of engine_forkchoiceUpdated, unless that is overtaken, or its block unfit.
func (g *Guard) passForkchoice(w http.ResponseWriter, r *http.Request, c call, next http.Handler) {
	arrived := time.Now()
	var choice engine.Forkchoice
	c.param(0, &choice)
	err := g.node.Alone(r.Context(), func(ctx context.Context) error {
		err := engine.Freshly(func() error {
			if err := g.refuseIfBarred(c, choice.Head); err != nil {
				return err
			}
			if err := g.refuseIfOrphaned(ctx, choice.Head); err != nil {
				return err
			}
			if err := g.refuseIfOvertaken(ctx, choice.Head, issuedAt(r), arrived); err != nil {
				return err
			}
			return g.renewPass(ctx, choice.Head)
		})
		if err == nil {
			next.ServeHTTP(w, r.WithContext(ctx))
		}
		return err
	})
	if err == nil {
		return
	}
	g.logger.Warn("a forkchoice was not passed on", "head", choice.Head, "reason", err)
	if !errors.Is(err, engine.ErrUnfit) {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	refusal := &api.Error{Code: codeInvalidForkchoice, Message: err.Error()}
	_ = json.NewEncoder(w).Encode(reply{Version: "2.0", ID: c.ID, Error: refusal}) // The sequencer will call again.
}

// refuseIfBarred lets a rollup node build with no pool, as that is how it derives a block from a batch.
func (g *Guard) refuseIfBarred(c call, head common.Hash) error {
	if g.MayChoose == nil {
		return nil
	}
	var attributes *struct{ NoTxPool bool }
	c.param(1, &attributes)
	return g.MayChoose(head, attributes != nil && !attributes.NoTxPool)
}

func (g *Guard) refuseIfOvertaken(ctx context.Context, chosen common.Hash, issued int64, arrived time.Time) error {
	head, err := g.node.Head(ctx)
	if err != nil {
		return err
	}
	switch head.Hash {
	case g.head.hash:
	case g.chosen.hash:
		g.head = g.chosen
	default: // It came by another way, perhaps in this very second.
		g.head = datedHead{hash: head.Hash, since: time.Now().Unix() + 1, foundAt: time.Now()}
	}
	isNewer := issued >= g.head.since && arrived.Sub(g.head.foundAt) >= backlogReadWithin
	if chosen == head.Hash || isNewer {
		return nil
	}
	header, err := g.node.ByHash(ctx, chosen)
	if err == nil && (header == nil || header.ParentHash != head.Hash) { // A node that lacks the block syncs to it.
		return errOvertaken
	}
	return err
}

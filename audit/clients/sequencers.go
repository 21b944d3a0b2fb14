package clients

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

func bearer(key string) rpc.ClientOption { return rpc.WithHeader("Authorization", "Bearer "+key) }

// IssueKeys gets each sequencer its key. It waits for the cluster to start, and must come before Run.
func (cs *Clients) IssueKeys(ctx context.Context) (err error) {
	voters := cs.voters
	cs.voters = voters[:1] // The cluster has yet to grow, and no client is running.
	defer func() { cs.voters = voters }()
	cs.keys = map[record.ChainID]string{}
	for _, chain := range record.Chains {
		if _, cs.keys[chain], err = cs.issueKey(ctx, object{"chainID": chain}); err != nil {
			return err
		}
	}
	for _, c := range cs.all {
		c.keyed = c.connect(c.validator.RPC, bearer(cs.keys[record.FirstChain]))
	}
	return nil
}

// issueKey tries a new name each time: a request that got no answer may have used up the last.
func (cs *Clients) issueKey(ctx context.Context, request object) (name, key string, err error) {
	var issued struct{ Name, Key string }
	request["name"] = freshName{}
	if _, err := cs.insist(ctx, &issued, "admin_issueKey", request); err != nil {
		return "", "", fmt.Errorf("admin_issueKey: %w", err)
	}
	return issued.Name, issued.Key, nil
}

type freshName struct{}

func (freshName) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "key-%x", rand.Text()[:8]), nil
}

func wire(b *truth.Block) object { return object{"number": b.Ref().Number, "hash": b.Hash} }

// nextNumber returns the last parameter of a new announcement.
func (cs *Clients) nextNumber() object {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.announcements++
	return object{"number": fmt.Sprintf("%#x", cs.announcements)}
}

// Announce tells any validator, with the chain's key, of blocks that the chain has dropped.
// The instant that it is acknowledged, every validator is asked about them.
func (cs *Clients) Announce(ctx context.Context, first, last *truth.Block) error {
	c := pick(cs.all)
	via := c.connect(c.validator.RPC, bearer(cs.keys[first.Chain]))
	call, err := c.timed(ctx, func(ctx context.Context) error {
		for number := cs.nextNumber(); ; {
			var reply struct{ Outcome string }
			err := via.CallContext(ctx, &reply, "belay_announceRewind", first.Chain, wire(first), wire(last), number)
			if reply.Outcome == "passed" {
				number = cs.nextNumber()
			} else if code(err) != declined {
				return err
			}
		}
	})
	if err != nil {
		return fmt.Errorf("belay_announceRewind (%v): %w", call, err)
	}
	cs.recorder.Write(func(r *record.Record) {
		r.Announcements = append(r.Announcements, record.Announcement{Call: call, First: first.Hash, Last: last.Hash})
	})
	cs.everywhere(func(c *client) { c.check(ctx, about(first), about(last)) })
	return nil
}

// AnnounceFalsely names blocks that stand, in every way that must do nothing. The
// chain must rest, and every validator agree on it. Any notice for them breaks containment.
func (cs *Clients) AnnounceFalsely(ctx context.Context, chain, other record.ChainID) error {
	_, gateway, err := cs.issueKey(ctx, object{})
	if err != nil {
		return err
	}
	name, revoked, err := cs.issueKey(ctx, object{"chainID": chain})
	if err != nil {
		return err
	}
	if _, err := cs.insist(ctx, nil, "admin_revokeKey", object{"name": name}); err != nil {
		return fmt.Errorf("admin_revokeKey: %w", err)
	}
	v := cs.world.Now()
	head, posted := v.Published[chain], v.Settled[chain]
	unknown := &truth.Block{Block: record.Block{Number: head.Number, Hash: common.Hash{1}}}
	var announcer sync.Mutex // A chain has one call under way, or another's number could pass it.
	cs.everywhere(func(c *client) {
		announcer.Lock()
		defer announcer.Unlock()
		try := func(name, want, key string, first, last *truth.Block) {
			c.exchange(ctx, name, want, c.connect(c.validator.RPC, bearer(key)), "belay_announceRewind", chain, wire(first), wire(last), cs.nextNumber())
		}
		try("an announcement with a revoked key", "-32012", revoked, head, head)
		try("an announcement with no key", "-32012", "", head, head)
		try("an announcement with a gateway's key", "-32012", gateway, head, head)
		try("an announcement with another chain's key", "-32012", cs.keys[other], head, head)
		basic := rpc.WithHeader("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("anyone:"+cs.keys[chain])))
		c.exchange(ctx, "a key may be a Basic password", "done", c.connect(c.validator.RPC, basic), "belay_announceRewind", chain, wire(posted), wire(posted), cs.nextNumber())
		try("an announcement of posted blocks", "done", cs.keys[chain], posted, posted)
		try("an announcement of blocks that are built upon", "done", cs.keys[chain], head.Below(), head.Below())
		try("an announcement of a rival that nobody saw", "done", cs.keys[chain], unknown, unknown)
	})
	return nil
}

// Babble has a chain's key announce and declare made-up blocks at every validator, 100 times a second, until the context ends.
func (cs *Clients) Babble(ctx context.Context, chain record.ChainID) {
	cs.everywhere(func(c *client) { // These come first, as a chain has room for only so many.
		via := c.connect(c.validator.RPC, bearer(cs.keys[chain]))
		c.exchange(ctx, "a declaration of a block that nobody saw", "null", via, "belay_declareLinks", chain, cs.madeUp(chain))
	})
	cs.everywhere(func(c *client) {
		via := c.connect(c.validator.RPC, bearer(cs.keys[chain]))
		c.every(ctx, 10*time.Millisecond, func(ctx context.Context) {
			declaration := cs.madeUp(chain)
			// Either may be refused.
			_ = via.CallContext(ctx, nil, "belay_declareLinks", chain, declaration)
			_ = via.CallContext(ctx, nil, "belay_announceRewind", chain, declaration["block"], declaration["block"], cs.nextNumber())
		})
	})
}

// madeUp declares a chain's next block under a random hash, as a consumer of the first chain's head.
func (cs *Clients) madeUp(chain record.ChainID) object {
	heads := cs.world.Now().Published
	return object{
		"block":    object{"number": heads[chain].Ref().Number + 1, "hash": common.BytesToHash([]byte(rand.Text()))},
		"messages": "0x1",
		"links":    []object{{"chainID": record.FirstChain, "block": wire(heads[record.FirstChain])}},
	}
}

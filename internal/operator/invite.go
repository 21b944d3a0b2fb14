package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/join"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/quorum"
)

const (
	defaultTokenLife, maxTokenLife = time.Hour, 24 * time.Hour
	// An invitation is kept for so long after it has expired, to say that it has.
	expiredKept    = time.Hour
	maxInvitations = 256
	inviteMethod   = "admin_invite"
)

// invitation is what a token stands for. See package join for why it is only in memory.
type invitation struct {
	api.InviteRequest
	expires time.Time
	// by and act are the operator's. The join is made in that name, and only while that credential lasts.
	by  caller.Caller
	act api.RecordedAct

	// The lock of [invitations] guards the rest. key is that of the machine which has spent the token.
	key       []byte
	promotion *promotion
}

type invitations struct {
	sync.Mutex
	bySecret map[[sha256.Size]byte]*invitation // by its hash, so that a lookup's time shows nothing
}

// expiredFor goes by both clocks, as a machine that sleeps stops one, and an operator may set back the other.
func (i *invitation) expiredFor() time.Duration {
	return max(time.Since(i.expires), time.Since(i.expires.Round(0)))
}

// context returns one in which a change is the operator's.
func (i *invitation) context(ctx context.Context, method string) context.Context {
	act := i.act
	act.Method = method
	return caller.WithAct(caller.With(ctx, i.by), act)
}

func (i *invitation) describe() string {
	switch {
	case i.Replaces != "":
		return fmt.Sprintf("%s at %s, a voter in place of %s", i.Name, i.Host, i.Replaces)
	case i.Voter:
		return fmt.Sprintf("%s at %s, a voter", i.Name, i.Host)
	}
	return fmt.Sprintf("%s at %s, a reader", i.Name, i.Host)
}

// Invite returns a token for a new validator. It ends any earlier token for that name, whichever voter made it.
func (o *Operator) Invite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	if uint64(request.Seconds) > uint64(maxTokenLife/time.Second) {
		return api.Invitation{}, caller.Refused("a token lasts for %v at most", maxTokenLife)
	}
	request.Voter = request.Voter || request.Replaces != ""
	i := &invitation{InviteRequest: request, by: caller.Of(ctx).Lasting()}
	if _, err := o.Quorum.Read(ctx); err != nil {
		return api.Invitation{}, err
	}
	authority, err := provision.AuthorityBeside(o.Config.TLS)
	if err == nil { // Any key will do to see that the folder can be made.
		_, err = o.folderFor(i, authority, authority.Certificate().PublicKey)
	}
	if err != nil {
		return api.Invitation{}, caller.Refused("%v", err)
	}
	token := join.Token{Voter: o.Config.Name, Peer: o.Config.PeerAddress(), Authority: join.Pin(authority.Certificate())}
	_, _ = rand.Read(token.Secret[:]) // It cannot fail.
	hash := sha256.Sum256(token.Secret[:])
	i.act, _ = caller.ActOf(ctx)
	i.act.Detail = fmt.Sprintf("%s, by token %x", i.describe(), hash[:4])
	i.expires = time.Now().Add(cmp.Or(time.Duration(request.Seconds)*time.Second, defaultTokenLife))
	if err := caller.Reauthorize(ctx); err != nil {
		return api.Invitation{}, err
	}
	if !o.invitations.add(hash, i) {
		return api.Invitation{}, caller.Refused("this voter has %d tokens out; use another, or wait for some to expire", maxInvitations)
	}
	if err := o.noteInvited(i.context(ctx, inviteMethod)); err != nil {
		return api.Invitation{}, err
	}
	return api.Invitation{Token: token.Text(), Expires: i.expires.UTC().Truncate(time.Second)}, nil
}

func (o *Operator) noteInvited(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorum.ChangeTimeout)
	defer cancel()
	err := o.note(ctx, o.Quorum.CallOf(ctx), false)
	if ctx.Err() != nil && err != nil {
		return quorum.ErrNoQuorum
	}
	return err
}

func (all *invitations) add(hash [sha256.Size]byte, i *invitation) bool {
	all.Lock()
	defer all.Unlock()
	maps.DeleteFunc(all.bySecret, func(_ [sha256.Size]byte, old *invitation) bool {
		isCrowded := len(all.bySecret) >= maxInvitations
		return old.promotion == nil && (old.expiredFor() > expiredKept || (isCrowded && old.expiredFor() > 0))
	})
	if len(all.bySecret) >= maxInvitations {
		return false
	}
	all.bySecret[hash] = i
	return true
}

// folderFor refuses an invitation that the members, as they are now, leave no room for.
func (o *Operator) folderFor(i *invitation, authority *provision.Authority, key crypto.PublicKey) (provision.Folder, error) {
	self, _ := o.member(o.Config.Name)
	old, _ := o.member(i.Replaces)
	switch existing, found := o.member(i.Name); {
	case !self.Voter:
		return nil, fmt.Errorf("%s is not a voter; give this command to one", o.Config.Name)
	case found && !existing.Voter && i.Voter:
		return nil, fmt.Errorf("%s has joined already, as a reader; `%s` makes it a voter", i.Name, finishCommand(i))
	case found:
		return nil, fmt.Errorf("%s is a member already; give the new machine another name", i.Name)
	case i.Replaces == o.Config.Name:
		return nil, fmt.Errorf("%s cannot replace itself; give this command to another voter", i.Replaces)
	case i.Replaces != "" && !old.Voter:
		return nil, fmt.Errorf("there is no voter named %.64q", i.Replaces)
	case i.DiskLost && i.Replaces == "":
		return nil, errors.New("only a voter that is replaced can have lost its disk")
	}
	if err := cmp.Or(o.Log.MayJoin(i.Name), provision.CheckHost(i.Host)); err != nil {
		return nil, err
	}
	like, taken := o.Seed(), map[string]bool{}
	like.Voters = nil
	for _, m := range o.Node().Members {
		if m.Name == i.Replaces && !m.Alive { // The new machine may well have its address.
			continue
		}
		if taken[m.Peer] = true; m.Voter && m.Name != i.Replaces {
			like.Voters = append(like.Voters, config.Voter{Name: m.Name, Peer: m.Peer})
		}
	}
	return authority.FolderFor(provision.Member{Name: i.Name, Host: i.Host, Voter: i.Voter}, key, like, taken)
}

// ServeJoin answers a new machine, which has no certificate.
func (o *Operator) ServeJoin(w http.ResponseWriter, r *http.Request) {
	var request join.Request
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, "that is no request to join", http.StatusBadRequest)
		return
	}
	folder, err := o.redeem(r.Context(), request, r.RemoteAddr)
	if unsure, is := errors.AsType[*api.Error](err); is && unsure.Code == api.CodeRetry {
		http.Error(w, unsure.Message, http.StatusServiceUnavailable)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
	} else {
		_ = json.NewEncoder(w).Encode(folder) // After a short body, the same key asks again.
	}
}

const inviteAgain = "`belay members invite` makes another"

func (o *Operator) redeem(ctx context.Context, request join.Request, from string) (provision.Folder, error) {
	o.invitations.Lock()
	i := o.invitations.bySecret[sha256.Sum256(request.Secret[:])]
	o.invitations.Unlock()
	if i == nil {
		return nil, errors.New("it does not know this token: a token ends when it expires, or its voter restarts; " + inviteAgain)
	}
	key, encodedKey, err := request.Key()
	if err != nil {
		return nil, err
	}
	if err := o.invitations.spend(i, encodedKey, false); err != nil {
		return nil, err
	}
	if err := o.stillInvited(ctx, i); err != nil {
		return nil, err
	}
	authority, err := provision.AuthorityBeside(o.Config.TLS)
	if err != nil {
		return nil, err
	}
	folder, err := o.folderFor(i, authority, key)
	if err != nil {
		return nil, err
	}
	if err := o.invitations.spend(i, encodedKey, true); err != nil {
		return nil, err
	}
	act := i.act
	act.Method, act.Address = "join", from
	if err := o.noteInvited(caller.WithAct(ctx, act)); err != nil {
		return nil, err
	}
	o.invitations.beginPromotion(i)
	return folder, nil
}

// spend binds a token to a key. Unless really is set, it only says whether that could be done.
func (all *invitations) spend(i *invitation, key []byte, really bool) error {
	all.Lock()
	defer all.Unlock()
	switch {
	case i.key != nil && !bytes.Equal(i.key, key):
		return fmt.Errorf("the token has been used already. If that was not you, run `belay members revoke %s` at once", i.Name)
	case i.expiredFor() > 0:
		return fmt.Errorf("the token expired at %s; %s", i.expires.UTC().Format(time.RFC3339), inviteAgain)
	case really:
		i.key = key
	}
	return nil
}

// stillInvited fails unless the agreed log has this invitation as the last for its name, and its maker may still make one.
func (o *Operator) stillInvited(ctx context.Context, i *invitation) error {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return err
	}
	if err := i.by.Reauthorize(ctx); err != nil {
		return fmt.Errorf("the token has ended with its maker's credential: %w", err)
	}
	for _, act := range snapshot.Acts(math.MaxUint64, math.MaxInt) {
		if act.Method != inviteMethod || !strings.HasPrefix(act.Detail, i.Name+" at ") {
			continue
		}
		if act.Detail != i.act.Detail {
			return fmt.Errorf("a later token for %s has taken this one's place", i.Name)
		}
		return nil
	}
	return errors.New("the cluster has no record of this token; " + inviteAgain)
}

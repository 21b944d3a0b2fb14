package validator

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// operationTimeout bounds a change of members or chains.
const operationTimeout = 2 * time.Minute

// addVoter gives a running reader a seat, perhaps in place of another's.
func (v *Validator) addVoter(ctx context.Context, request api.SeatRequest) error {
	seat, err := v.seatFor(request)
	if err != nil {
		return err
	}
	return v.reseat(ctx, func(ctx context.Context) error {
		if request.Replaces != "" {
			return v.log.ReplaceVoter(ctx, request.Replaces, seat)
		}
		return v.log.AddVoter(ctx, seat)
	})
}

func (v *Validator) seatFor(request api.SeatRequest) (seat config.Voter, err error) {
	member, found := v.member(request.Name)
	switch {
	case member.Voter:
		return seat, refused("%s is a voter already", request.Name)
	case !found || !member.Alive:
		return seat, refused("no reader named %q is heard; start it first", request.Name)
	}
	host, portText, _ := net.SplitHostPort(member.Peer)
	port, _ := strconv.Atoi(portText)
	beside := func(usual int) string { return net.JoinHostPort(host, strconv.Itoa(port+usual-config.PeerPort)) }
	seat = config.Voter{
		Name: member.Name, Peer: member.Peer,
		Raft: cmp.Or(request.Raft, beside(config.RaftPort)), Etcd: cmp.Or(request.Etcd, beside(config.EtcdPort)),
	}
	if err := v.config.CheckSeat(seat); err != nil {
		return seat, refused("%v", err)
	}
	return seat, nil
}

// removeMember takes a voter's seat away, or forgets a reader that has stopped.
func (v *Validator) removeMember(ctx context.Context, name string) error {
	switch member, found := v.member(name); {
	case !found:
		return refused("there is no member named %q", name)
	case member.Voter:
		return v.reseat(ctx, func(ctx context.Context) error { return v.log.RemoveVoter(ctx, name) })
	case member.Alive:
		return refused("%s is a running reader; stop it first", name)
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return v.log.RemoveReader(ctx, name)
}

func (v *Validator) member(name string) (member api.Member, found bool) {
	members := v.Node().Members
	if k := slices.IndexFunc(members, func(m api.Member) bool { return m.Name == name }); k >= 0 {
		return members[k], true
	}
	return member, false
}

func (v *Validator) reseat(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if _, err := v.read(ctx); err != nil {
		return err
	}
	if err := change(ctx); err != nil {
		return refused("%v", err)
	}
	if err := v.confirmVoters(ctx); err != nil {
		return fmt.Errorf("the change is made, but %w", err)
	}
	v.logger.Info("the voters have changed", "voters", len(v.replica.Load().Voters))
	return nil
}

// confirmVoters confirms a snapshot with the latest list of voters, trying until ctx ends.
// It runs before and after each change of a seat. Majorities of consecutive lists meet, but
// not those of lists further apart, so each list must be known to a majority before the next.
func (v *Validator) confirmVoters(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(joinPause) {
		latest, err := v.replica.CatchUp(ctx)
		if err != nil {
			continue
		}
		if confirmed, err := v.read(ctx); err == nil && confirmed.VotersSince >= latest.VotersSince {
			return nil
		}
	}
	return errNoQuorum
}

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

// addVoter gives a running reader a seat. If it replaces a voter, that one goes
// first: the other way round, a dead voter would leave no slack while the new one joins.
func (v *Validator) addVoter(ctx context.Context, request api.SeatRequest) error {
	seat, err := v.seatFor(request)
	if err != nil {
		return err
	}
	if request.Replaces != "" {
		if err := v.reseat(ctx, func(ctx context.Context) error { return v.log.RemoveVoter(ctx, request.Replaces) }); err != nil {
			return err
		}
	}
	err = v.reseat(ctx, func(ctx context.Context) error { return v.log.AddVoter(ctx, seat) })
	if err != nil && request.Replaces != "" {
		return refused("%s has lost its seat, but adding %s failed: %v", request.Replaces, seat.Name, err)
	}
	return err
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

// reseat changes one seat, between two confirmed reads. Majorities of two successive lists
// of voters overlap, but not those of lists further apart. The reads leave each list
// with a majority that knows of it, so a validator with an old list learns of the next.
func (v *Validator) reseat(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	before, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if !v.readLatest(before) {
		return errNoQuorum
	}
	if err := change(ctx); err != nil {
		return refused("%v", err)
	}
	if !v.readLatest(ctx) {
		return fmt.Errorf("the change is made, but %w", errNoQuorum)
	}
	v.logger.Info("the voters have changed", "voters", len(v.replica.Load().Voters))
	return nil
}

// readLatest confirms a snapshot with all that the log holds, trying until ctx ends.
func (v *Validator) readLatest(ctx context.Context) bool {
	for ctx.Err() == nil {
		if _, err := v.replica.CatchUp(ctx); err == nil {
			if _, err := v.read(ctx); err == nil {
				return true
			}
		}
		time.Sleep(joinPause)
	}
	return false
}

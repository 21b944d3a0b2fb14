package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/retention"
)

const (
	// operationTimeout bounds a change of members or chains.
	operationTimeout = 2 * time.Minute
	// stoppedAfter is the silence after which a former voter is taken to have stopped.
	stoppedAfter = 3 * time.Second
	// copiesWait is how long a removal waits for another voter to copy a dead chain's logs.
	copiesWait = 3 * time.Second
	// sharesWait is how long it waits for all that stay to hold their shares.
	sharesWait = 10 * time.Second
	// skipTimeout is the time within which voters rejoin.
	skipTimeout = 15 * time.Second
)

// AddVoter makes a voter of a running reader, perhaps in place of another.
func (o *Operator) AddVoter(ctx context.Context, request api.VoterRequest) (err error) {
	var version uint64
	switch member, found := o.member(request.Name); {
	case member.Voter && request.Replaces != "": // The same command, after an answer that was lost.
		return o.changeMembers(ctx, func(ctx context.Context) error {
			if err := o.Log.AwaitReplaced(ctx, request.Replaces, request.Name); err != nil {
				return err
			}
			return o.noRemovalIsUnfinished("")
		})
	case member.Voter:
		return caller.Refused("%s is a voter already", request.Name)
	case !found || !member.Alive:
		return caller.Refused("no reader named %q is heard; start it first", request.Name)
	default:
		if version, err = o.membersVersion(ctx); err != nil {
			return err
		}
		if err := o.checkCredentials(ctx, member); err != nil {
			return err
		}
		if err := o.Settings.CheckArchive(ctx, member); err != nil {
			return err
		}
		if err := o.CheckCopied(ctx, member); err != nil {
			return err
		}
		if err := o.awaitLastCopies(ctx, request.Replaces, request.Name, request.DiskLost); err != nil {
			return err
		}
	}
	return o.changeMembers(ctx, func(ctx context.Context) error {
		if err := o.noRemovalIsUnfinished(request.Replaces); err != nil {
			return err
		}
		if request.Replaces != "" {
			return o.Log.ReplaceVoter(ctx, request.Replaces, request.Name, version)
		}
		return o.Log.AddVoter(ctx, request.Name)
	})
}

// membersVersion is [raftlog.Log.MembersVersion]. It fails soon if there is no quorum.
func (o *Operator) membersVersion(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if _, err := o.Quorum.Read(ctx); err != nil {
		return 0, err
	}
	version, err := o.Log.MembersVersion(ctx)
	if err != nil {
		return 0, quorum.ErrNoQuorum
	}
	return version, nil
}

// noRemovalIsUnfinished fails if a former voter has stopped and is not shut out, as when its replacement
// was interrupted. With a new voter added the work would look done, and whoever started the old folder would be a member.
func (o *Operator) noRemovalIsUnfinished(except string) error {
	for _, m := range o.Log.FormerVoters() {
		if m.Name != except && !o.Health.Describe(m).Alive {
			return fmt.Errorf("%s is no longer a voter and is not heard, but has not been shut out; start or remove %[1]s first", m.Name)
		}
	}
	return nil
}

// RemoveMember makes a reader of a running voter, and shuts out any member that has stopped.
func (o *Operator) RemoveMember(ctx context.Context, name string) error {
	return o.remove(ctx, name, false)
}

// RemoveLostMember is RemoveMember with the operator's word that the member's disk is gone.
func (o *Operator) RemoveLostMember(ctx context.Context, name string) error {
	return o.remove(ctx, name, true)
}

func (o *Operator) remove(ctx context.Context, name string, diskLost bool) error {
	switch member, found := o.member(name); {
	case !found:
		return caller.Refused("there is no member named %q", name)
	case member.Voter:
		version, err := o.membersVersion(ctx)
		if err != nil {
			return err
		}
		if err := o.awaitOtherCopies(ctx, member); err != nil {
			return err
		}
		if err := o.awaitLastCopies(ctx, name, "", diskLost); err != nil {
			return err
		}
		return o.changeMembers(ctx, func(ctx context.Context) error { return o.Log.RemoveVoter(ctx, name, version) })
	case member.Alive:
		return caller.Refused("%s is a running reader; stop it first, or shut it out with `belay members revoke`", name)
	}
	return o.RevokeMember(ctx, name)
}

// awaitOtherCopies refuses to remove a running voter until one that stays has the logs that no node serves.
// Only a segment's holders need have had it when its chain died.
func (o *Operator) awaitOtherCopies(ctx context.Context, leaving api.Member) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for began := time.Now(); leaving.Alive && time.Since(began) < copiesWait; time.Sleep(retryPause) {
		for _, m := range o.Node().Members {
			if stays := m.Voter && m.Alive && m.Name != leaving.Name; stays {
				if err = o.CheckCopied(ctx, m); err == nil {
					return nil
				}
			}
		}
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeRefused {
			break
		}
	}
	return err
}

// awaitLastCopies refuses to let a voter leave while it may have the last copy of a log. The nodes may have pruned that.
// newcomer is the reader that takes its place, if any.
func (o *Operator) awaitLastCopies(ctx context.Context, name, newcomer string, diskLost bool) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for began := time.Now(); ; time.Sleep(retryPause) {
		leaving, _ := o.member(name)
		if !leaving.Voter || (diskLost && !leaving.Alive) {
			return nil
		}
		snapshot, err := o.Quorum.Read(ctx)
		if err != nil {
			return err
		}
		staying := slices.DeleteFunc(o.Node().Members, func(m api.Member) bool {
			return m.Name == name || (!m.Voter && m.Name != newcomer)
		})
		if err = retention.CheckCaughtUp(snapshot.State, name, o.LogCopy.IsRestoring); err == nil {
			err = o.CheckLeaving(ctx, leaving, staying)
		}
		if err == nil || time.Since(began) > sharesWait {
			return err
		}
	}
}

// RevokeIfStopped shuts out a former voter, unless it is heard to go on as a reader.
func (o *Operator) RevokeIfStopped(ctx context.Context, name string) error {
	for began := time.Now(); time.Since(began) < stoppedAfter; time.Sleep(retryPause) {
		if member, _ := o.member(name); member.Alive {
			return nil
		}
	}
	crashpoint.Reach("mid-removal")
	return o.Log.Revoke(ctx, name)
}

// RevokeMember shuts out a validator that is no voter, whether it is running or has ever joined.
// It changes no list of voters, and so needs no read barrier, which a thief with that name may have stopped.
func (o *Operator) RevokeMember(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if o.Log.Problem() != "" {
		return quorum.ErrNoQuorum
	}
	if err := o.recorded(ctx, func(ctx context.Context) error { return o.Log.Revoke(ctx, name) }); err != nil {
		return err
	}
	return o.Quorum.AwaitArchived(ctx, o.Replica.Load())
}

// SkipVoters ends the wait for some dead voters, after a crash of another.
func (o *Operator) SkipVoters(ctx context.Context, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, skipTimeout)
	defer cancel()
	noQuorum := func(why string) error {
		return &api.Error{Code: api.CodeRetry, Message: "there is still no quorum: " + why}
	}
	// A skip waits for the voters that are left. They may know of a revocation that this one has missed.
	if !o.Settings.AwaitMostVoters(ctx, names) {
		return noQuorum(o.Log.Problem())
	}
	if err := caller.Reauthorize(ctx); err != nil {
		return err
	}
	if o.Config.Archive == nil { // The start would be refused, but only after the running voters had stopped for it.
		return caller.Refused("%s", recovery.SkipNeedsArchive)
	}
	if caller.Left(ctx) {
		return quorum.ErrOutcomeUnknown
	}
	switch err := o.Log.SkipVoters(ctx, names); {
	case errors.Is(err, raftlog.ErrRefused):
		return caller.Refused("%v", err)
	case err != nil:
		return noQuorum(err.Error())
	}
	o.Logger.Warn("going on without some voters, on the operator's word", "voters", names)
	o.noteFinished(ctx, o.Quorum.CallOf(ctx)) // Until now there was no quorum to note it.
	return nil
}

// Found makes a founder of this voter, which has started on an empty data folder.
func (o *Operator) Found(ctx context.Context) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, skipTimeout)
	defer cancel()
	if !o.Settings.AwaitMostVoters(ctx, nil) { // As for a skip.
		return nil, caller.Refused("most voters are silent; start every voter first")
	}
	if err := caller.Reauthorize(ctx); err != nil {
		return nil, err
	}
	if err := o.Log.Found(ctx); err != nil {
		return nil, caller.Refused("%v", err)
	}
	o.Logger.Warn("this voter founds a new cluster, on the operator's word", "by", caller.Credit(ctx, ""))
	return nil, nil
}

func (o *Operator) member(name string) (member api.Member, found bool) {
	members := o.Node().Members
	if k := slices.IndexFunc(members, func(m api.Member) bool { return m.Name == name }); k >= 0 {
		return members[k], true
	}
	return member, false
}

func (o *Operator) changeMembers(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if _, err := o.Quorum.Read(ctx); err != nil {
		return err
	}
	if caller.Left(ctx) {
		return quorum.ErrOutcomeUnknown
	}
	if err := o.recorded(ctx, change); err != nil {
		return err
	}
	if err := o.ConfirmVoters(ctx); err != nil {
		return fmt.Errorf("the change is made, but %w", err)
	}
	o.Logger.Info("the members have changed", "voters", len(o.Replica.Load().Voters))
	return nil
}

// failedChange says "refused" only of a change of the members that has surely not been made.
func failedChange(err error) error {
	if errors.Is(err, raftlog.ErrUnfinished) {
		return &api.Error{Code: api.CodeInternal, Message: fmt.Sprintf("%v. `belay members` shows how far it got, and the same command finishes it", err)}
	}
	return caller.Refused("%v", err)
}

// ConfirmVoters confirms a snapshot with the latest list of voters, trying until ctx ends.
// It runs before and after each change of the voters. Majorities of consecutive lists meet, but
// not those of lists further apart, so each list must be known to a majority before the next.
func (o *Operator) ConfirmVoters(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(retryPause) {
		latest, err := o.Replica.CatchUp(ctx)
		if err != nil {
			continue
		}
		if confirmed, err := o.Quorum.Read(ctx); err == nil && confirmed.VotersSince >= latest.VotersSince {
			return nil
		}
	}
	return quorum.ErrNoQuorum
}

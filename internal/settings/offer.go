package settings

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/operator/autohalt"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Until a setting is chosen, the log takes it from the voters' files, by the rule that already held among them:
//
//	a chain's nodes   once every voter has the same; until then each validator reads through its own
//	a credential      while most voters list it
//	auto_halt         the strictest, since every validator must halt at the same notice; to loosen it takes every voter
//	the archive       that there is one, while any voter may have it
//
// abandon_after needs no agreement, as each voter may act on its own.

// offerPace is how often a validator asks what the others' files say. It also does so at each change.
const offerPace = 2 * time.Second

// offer is what a validator's file says, with no secret.
type offer struct {
	AutoHalt     safety.AutoHalt
	AbandonAfter time.Duration
	Admins       []safety.Admin
	// Unsure names the credentials whose secrets the validator has failed to read.
	Unsure []string
	// Chains has a keyed hash of each chain's nodes, unless those are chosen or overridden.
	Chains    map[message.ChainID]common.Hash
	Overrides []message.ChainID
	Archived  bool
	// ArchiveURL names its bucket and prefix. Earlier releases give none.
	ArchiveURL string
}

// survey has the offers of the validators that answered, with this one's first.
type survey struct {
	offers []reply[offer]
	voters int
	// overrides is what the status shows of them.
	overrides []api.Override
}

func (s survey) ofVoters() []reply[offer] {
	return slices.DeleteFunc(slices.Clone(s.offers), func(r reply[offer]) bool { return !r.Voter })
}

// offerOf takes the limits and the archive that the validator started with, as it goes by those.
func offerOf(now *InForce, started *config.Config) offer {
	o := offer{
		AutoHalt: autohalt.LimitsOf(started.AutoHalt), AbandonAfter: now.file.Config.AbandonAfter,
		Chains: map[message.ChainID]common.Hash{}, Overrides: now.overrides(), Archived: started.Archive != nil,
	}
	if started.Archive != nil {
		o.ArchiveURL = strings.TrimRight(started.Archive.URL, "/")
	}
	o.Unsure = now.file.unsure
	for _, c := range now.file.credentials {
		o.Admins = append(o.Admins, c.listed())
	}
	for _, chain := range now.Network.All() {
		if entry, _ := now.agreed.NodesOf(chain.ID); !entry.Chosen && !chain.Override && now.keys.nodes != (key{}) {
			o.Chains[chain.ID] = now.keys.nodes.mac("offer", textOf(chain.Changeable()))
		}
	}
	return o
}

func (k *Keeper) survey(ctx context.Context, snapshot *cluster.Snapshot, now *InForce) survey {
	own := reply[offer]{raftlog.Member{Name: k.Config.Name, Voter: snapshot.HasVoter(k.Config.Name)}, now.offer()}
	s := survey{offers: append([]reply[offer]{own}, askEach[offer](ctx, k, k.Members(), offerPath)...), voters: len(snapshot.Voters)}
	for i := range s.offers {
		s.offers[i].Voter = snapshot.HasVoter(s.offers[i].Name)
	}
	s.overrides = now.listOverrides(s)
	k.heard.Store(s)
	k.noteOutvoted(slices.DeleteFunc(slices.Clone(now.file.credentials), func(c Credential) bool {
		_, lackedBy := s.tally(c.listed())
		return len(lackedBy) <= s.voters/2
	}))
	return s
}

func (k *Keeper) noteOutvoted(outvoted []Credential) {
	k.mu.Lock()
	isNews := !slices.Equal(outvoted, k.outvoted)
	k.mu.Unlock()
	if isNews {
		k.change(func() { k.outvoted = outvoted })
	}
}

func (k *Keeper) keepOffering(ctx context.Context) {
	tick := time.NewTicker(offerPace)
	defer tick.Stop()
	for {
		select {
		case <-k.unoffered:
		case <-tick.C:
		case <-ctx.Done():
			return
		}
		now := k.Now()
		k.mu.Lock()
		caughtUp := k.caughtUp
		k.mu.Unlock()
		if caughtUp {
			k.fetchKey(ctx, now)
			_ = k.adopt(ctx) // It is tried again, and the status shows any difference meanwhile.
		}
	}
}

// adopt has a voter propose what the files agree on, and what the log has lost.
func (k *Keeper) adopt(ctx context.Context) error {
	snapshot, now := k.Replica.Load(), k.Now()
	heard := k.survey(ctx, snapshot, now)
	if snapshot.Rules() < safety.Rules4 || !snapshot.HasVoter(k.Config.Name) || snapshot.TakenOver() {
		return nil
	}
	logged, changes := snapshot.Settings()
	next := now.agreed
	if next.Key == (common.Hash{}) && (snapshot.HeededKey() == k.TakeoverKey || snapshot.Drill()) {
		next.Key = k.Keys.nodes.name()
	}
	next.Archived = heard.mayHaveArchive(logged.Archived)
	next = bounded(now.adoptAdmins(now.adoptNodes(adoptLimits(next, heard), heard), heard))
	if next.Equal(logged) {
		return nil
	}
	act := api.RecordedAct{Method: "admin_applySettings", Credential: api.Automatic}
	switch {
	case next.ChosenAtMS > logged.ChosenAtMS:
		act.Reason = "the log had lost the settings of " + stamp(next.ChosenAtMS) + ", which this voter remembers"
	case next.AutoHalt != logged.AutoHalt:
		act.Reason = "auto_halt is now " + config.Line(fileLimits(next.AutoHalt))
	default: // The files still have it, so it is no act that a restore could lose.
		ctx, cancel := context.WithTimeout(ctx, offerPace)
		defer cancel()
		_, err := k.Replica.Propose(ctx, &safety.Configure{After: changes, Settings: next})
		return err
	}
	_, err := k.Quorum.Change(caller.WithAct(ctx, act), &safety.Configure{After: changes, Settings: next})
	return err
}

func adoptLimits(s safety.Settings, heard survey) safety.Settings {
	voters := heard.ofVoters()
	if s.LimitsChosen {
		return s
	}
	if len(voters) == heard.voters {
		s.AutoHalt = safety.AutoHalt{}
	}
	for _, voter := range voters {
		s.AutoHalt = autohalt.Strictest(s.AutoHalt, voter.said.AutoHalt)
	}
	return s
}

func (f *InForce) adoptNodes(s safety.Settings, heard survey) safety.Settings {
	keys := usable(f.keys, s)
	if keys.nodes == (key{}) || len(heard.ofVoters()) < heard.voters {
		return s
	}
	own := heard.offers[0].said
	for _, chain := range f.Network.All() {
		_, offered := own.Chains[chain.ID]
		_, agreed := s.NodesOf(chain.ID)
		if isNews := !agreed || slices.Contains(own.Overrides, chain.ID); offered && isNews && !heard.differsOn(chain.ID) {
			s = s.WithNodes(safety.ChainNodes{ID: chain.ID, Encrypted: keys.encryptNodes(chain.Changeable())})
		}
	}
	return s
}

// differsOn reports whether two voters' files give a chain different nodes.
func (s survey) differsOn(id message.ChainID) bool {
	var all []common.Hash
	for _, voter := range s.offers {
		if hash, offered := voter.said.Chains[id]; offered && voter.Voter {
			all = append(all, hash)
		}
	}
	return len(slices.Compact(all)) > 1
}

// tally says which voters list a credential, and which lack it. One that has not answered, or is unsure, does neither.
func (s survey) tally(admin safety.Admin) (listedBy, lackedBy []string) {
	for _, voter := range s.ofVoters() {
		if lists(voter.said.Admins, admin) {
			listedBy = append(listedBy, voter.Name)
		} else if !slices.Contains(voter.said.Unsure, admin.Name) {
			lackedBy = append(lackedBy, voter.Name)
		}
	}
	return listedBy, lackedBy
}

func (f *InForce) adoptAdmins(s safety.Settings, heard survey) safety.Settings {
	if s.AdminsChosen {
		return s
	}
	keys, most := usable(f.keys, s), heard.voters/2+1
	admins := slices.DeleteFunc(slices.Clone(s.Admins), func(a safety.Admin) bool {
		// A secret that most still list, with another name or role, is not revoked. One of those voters proposes that.
		_, lackedBy := heard.tally(a)
		return len(lackedBy) >= most && (heard.lackingSecret(a.Hash) >= most || hasSecret(heard.offers[0].said.Admins, a.Hash))
	})
	for _, c := range f.file.credentials {
		admin := keys.encryptAdmin(c)
		listedBy, _ := heard.tally(admin)
		k := slices.IndexFunc(admins, func(a safety.Admin) bool { return a.Hash == admin.Hash || a.Name == admin.Name })
		switch {
		case len(listedBy) < most || slices.Contains(s.Revoked, admin.Hash):
		case k < 0:
			admins = append(admins, admin)
		case len(admins[k].Encrypted) == 0: // It was agreed before the cluster had a key.
			admins[k] = admin
		}
	}
	if k := slices.IndexFunc(s.Admins, isMain); k >= 0 && !slices.ContainsFunc(admins, isMain) {
		admins = append(admins, s.Admins[k]) // It can only be rotated.
	}
	return withAdmins(s, admins)
}

func (s survey) lackingSecret(hash common.Hash) (voters int) {
	for _, voter := range s.ofVoters() {
		if !hasSecret(voter.said.Admins, hash) {
			voters++
		}
	}
	return voters
}

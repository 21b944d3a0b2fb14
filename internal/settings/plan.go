package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/operator/autohalt"
	"github.com/meridian-network/belay/internal/safety"
)

// Plan is what applying some settings would do.
type Plan struct {
	// Record is nil if nothing would change.
	Record *safety.Configure
	// Changes describes each difference, with no secret.
	Changes []string
	// Chains has each chain that would be read through other nodes, at this validator or at another.
	Chains []ChainChange
	// RotatesMain is set if the admin secret would change.
	RotatesMain bool
}

// ChainChange is how a chain is read before and after a change.
type ChainChange struct{ Old, New config.Chain }

// Plan works out what a request would do. It refuses one that must not be made, but tests no node.
func (v *View) Plan(request api.SettingsChange) (Plan, error) {
	wanted, err := v.parse(request.YAML)
	if err != nil {
		return Plan{}, caller.Refused("%v", err)
	}
	var p Plan
	next := v.agreed
	for _, choose := range []func(*Plan, *safety.Settings, config.Settings, bool) error{v.chooseAdmins, v.chooseLimits, v.chooseNodes} {
		if err := choose(&p, &next, wanted, request.OnlyChanges); err != nil {
			return Plan{}, caller.Refused("%v", err)
		}
	}
	if !next.Equal(v.agreed) {
		_, changes := v.snapshot.Settings()
		next.ChosenAtMS = max(next.ChosenAtMS+1, uint64(time.Now().UnixMilli()))
		p.Record = &safety.Configure{After: changes, Settings: bounded(next)}
	}
	if p.Record != nil && len(p.Changes) == 0 {
		p.Changes = []string{"the settings stay as shown, and no longer follow the validators' files"}
	}
	return p, nil
}

func (v *View) parse(text string) (config.Settings, error) {
	switch {
	case v.snapshot.Rules() < safety.Rules4:
		return config.Settings{}, errors.New("settings are agreed only once every validator is upgraded; until then, edit each one's file")
	case usable(v.keys, v.agreed).admins == key{}:
		return config.Settings{}, errNoKey
	}
	parsed, err := config.ParseSettings([]byte(text))
	if err != nil {
		return config.Settings{}, err
	}
	wanted, err := v.reveal(*parsed)
	if present := v.Hidden(); wanted.Version == "" {
		return wanted, errors.New("version: it is missing; start from what `belay config get` prints")
	} else if wanted.Version != present.Version {
		// A change whose outcome was unknown may be sent again.
		again := mapSecrets(wanted, v.hideURL, HideSecret)
		if again.Version = present.Version; err != nil || string(again.Marshal()) != string(present.Marshal()) {
			return wanted, errors.New(api.SettingsOutdated + "; run `belay config get` again, and repeat your edit")
		}
	}
	if !slices.Equal(wanted.Voters, v.plain.Voters) {
		err = errors.Join(err, errors.New("voters: leave them as they were got; `belay members` changes them"))
	}
	if err != nil {
		return wanted, err
	}
	return wanted, wanted.Check(v.Network)
}

func errFilesDiffer(what string) error {
	return fmt.Errorf("the voters' files differ in %s, and Belay does not guess which is right. "+
		"Choose with `belay config get > FILE`, an edit, and `belay config apply FILE`", what)
}

func (v *View) chooseAdmins(p *Plan, next *safety.Settings, wanted config.Settings, onlyChanges bool) error {
	var admins []safety.Admin
	before := len(p.Changes)
	for _, a := range wanted.Admins {
		admin := v.keys.encryptAdmin(Credential{a.Name, a.Role, a.Secret.Bytes()})
		if slices.Contains(next.Revoked, admin.Hash) {
			return fmt.Errorf("the secret given for %s has been revoked, and can never be used again; make a new one", a.Name)
		}
		admins = append(admins, admin)
		if k := slices.IndexFunc(next.Admins, func(old safety.Admin) bool { return old.Name == a.Name }); k < 0 {
			p.note("credential "+a.Name, "none", adminText(admin))
		} else {
			p.note("credential "+a.Name, adminText(next.Admins[k]), adminText(admin))
			p.RotatesMain = p.RotatesMain || (isMain(admin) && next.Admins[k].Hash != admin.Hash)
		}
	}
	for _, old := range next.Admins {
		if !slices.ContainsFunc(admins, func(a safety.Admin) bool { return a.Name == old.Name }) {
			p.note("credential "+old.Name, adminText(old), "none")
		}
	}
	if onlyChanges && len(p.Changes) == before {
		return nil
	}
	for _, voter := range v.heard.ofVoters() { // What too few files list is revoked too, and the operator is told.
		for _, a := range voter.said.Admins {
			if !next.AdminsChosen && !hasSecret(slices.Concat(admins, next.Admins), a.Hash) && !slices.Contains(next.Revoked, a.Hash) {
				p.note("credential "+a.Name+" in the file of "+voter.Name, adminText(a), "none")
				*next = withRevoked(*next, a.Hash)
			}
		}
	}
	*next = withAdmins(*next, admins)
	next.AdminsChosen = true
	return nil
}

func adminText(a safety.Admin) string {
	return fmt.Sprintf("role %s, fingerprint %s", a.Role, fingerprint(a.Hash))
}

func (v *View) chooseLimits(p *Plan, next *safety.Settings, wanted config.Settings, onlyChanges bool) error {
	if onlyChanges && wanted.AutoHalt == v.plain.AutoHalt && wanted.AbandonAfter == v.plain.AbandonAfter {
		return nil
	}
	p.note("auto_halt", config.Line(v.plain.AutoHalt), config.Line(wanted.AutoHalt))
	p.note("abandon_after", v.plain.AbandonAfter.String(), wanted.AbandonAfter.String())
	next.AutoHalt, next.AbandonAfterMS = autohalt.LimitsOf(wanted.AutoHalt), uint64(wanted.AbandonAfter.Milliseconds())
	next.LimitsChosen = true
	return nil
}

func (v *View) chooseNodes(p *Plan, next *safety.Settings, wanted config.Settings, onlyChanges bool) error {
	for _, nodes := range wanted.All() {
		old, subject := *v.plain.Find(nodes.ID), "chain "+api.Label(nodes.ID, nodes.Name)
		differ := v.heard.differsOn(nodes.ID)
		switch changes := !sameNodes(old, *nodes); {
		case onlyChanges && !changes:
			continue
		case onlyChanges && differ:
			return errFilesDiffer("the nodes of " + subject)
		case differ:
			p.note(subject, "each voter's own nodes", config.Line(mapNodes(*nodes, v.hideURL, HideSecret).Nodes))
		}
		p.noteNodes(subject, mapNodes(old, v.hideURL, HideSecret), mapNodes(*nodes, v.hideURL, HideSecret))
		chain := *v.Network.Find(nodes.ID)
		change := ChainChange{chain.With(old), chain.With(*nodes)}
		if differ {
			change.Old = chain.With(config.ChainNodes{ID: nodes.ID})
		}
		if i, known := v.snapshot.IndexOf(nodes.ID); change.matters() && (!known || !v.snapshot.Chain(i).Retired()) {
			p.Chains = append(p.Chains, change)
		}
		*next = next.WithNodes(safety.ChainNodes{ID: nodes.ID, Encrypted: v.keys.encryptNodes(*nodes), Chosen: true})
	}
	return nil
}

// matters reports whether the chain could go unheard by the change.
func (c ChainChange) matters() bool {
	sameURLs := slices.Equal(c.Old.URLs(), c.New.URLs()) && slices.Equal(c.Old.SafeURLs(), c.New.SafeURLs())
	return !sameURLs || c.Old.MustAgree() != c.New.MustAgree()
}

func (p *Plan) note(subject, before, after string) {
	if before != after {
		p.Changes = append(p.Changes, fmt.Sprintf("%s: %s -> %s", subject, before, after))
	}
}

func (p *Plan) noteNodes(subject string, before, after config.ChainNodes) {
	note := func(field string, before, after any) {
		p.note(subject+" "+field, config.Line(before), config.Line(after))
	}
	note("name", before.Name, after.Name)
	note("nodes", before.Nodes, after.Nodes)
	note("sequencer", before.Sequencer, after.Sequencer)
	note("agree", before.Agree, after.Agree)
	note("block_time", before.BlockTime, after.BlockTime)
	note("rollup_nodes", before.RollupNodes, after.RollupNodes)
	note("agent", before.Agent, after.Agent)
}

// EncryptChanges readies some changes for another voter to test. Only a voter can, so no reader makes one call a URL.
func (f *InForce) EncryptChanges(changes []ChainChange) []byte {
	text, _ := json.Marshal(changes) // Every field has a type that encodes.
	return f.keys.admins.encrypt(text)
}

// DecryptChanges reverses [InForce.EncryptChanges].
func (f *InForce) DecryptChanges(encrypted []byte) (changes []ChainChange, ok bool) {
	text, ok := f.keys.admins.decrypt(encrypted)
	return changes, ok && json.Unmarshal(text, &changes) == nil
}

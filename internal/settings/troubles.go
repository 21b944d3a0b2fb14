package settings

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const chooseAdvice = "Choose for the whole cluster, with `belay config get` and `belay config apply`, or make the files the same."

// Overrides says which validators read which chains through nodes of their own, as of a moment ago.
func (k *Keeper) Overrides() []api.Override { return k.heard.Load().overrides }

func (f *InForce) listOverrides(heard survey) (all []api.Override) {
	for _, from := range heard.offers {
		if len(from.said.Overrides) > 0 {
			all = append(all, api.Override{Validator: from.Name, ChainIDs: from.said.Overrides})
		}
	}
	slices.SortFunc(all, func(a, b api.Override) int { return strings.Compare(a.Validator, b.Validator) })
	var unagreed api.Override
	for _, chain := range f.Network.All() {
		if _, agreed := f.agreed.NodesOf(chain.ID); !agreed && heard.differsOn(chain.ID) {
			unagreed.ChainIDs = append(unagreed.ChainIDs, chain.ID)
		}
	}
	if len(unagreed.ChainIDs) > 0 {
		all = append(all, unagreed)
	}
	return all
}

// Pinned is the part of [Keeper.Overrides] that no operator's change ends: the entries that have `override`.
func (k *Keeper) Pinned() (all []api.Override) {
	for _, from := range k.heard.Load().offers {
		followsFile := func(id message.ChainID) bool { _, offered := from.said.Chains[id]; return offered }
		all = append(all, api.Override{Validator: from.Name, ChainIDs: slices.DeleteFunc(slices.Clone(from.said.Overrides), followsFile)})
	}
	return all
}

// Differences says where the voters' files differ, in settings that still follow them.
func (v *View) Differences() (all []string) {
	for _, t := range v.differences(v.heard) {
		all = append(all, t.Text)
	}
	for _, chain := range v.Network.All() {
		if v.heard.differsOn(chain.ID) {
			all = append(all, fmt.Sprintf("The voters' files give chain %s different nodes.", api.Label(chain.ID, chain.Name)))
		}
	}
	return all
}

// Troubles lists what is amiss with the files, as of a moment ago.
func (k *Keeper) Troubles() []api.Trouble {
	k.mu.Lock()
	now, fileSaid := k.inForce.Load(), k.memory.File
	k.mu.Unlock()
	troubles := slices.Concat(now.differences(k.heard.Load()), now.secretTroubles(), k.heard.Load().archiveTroubles())
	ignored := func(name, text, advice string) {
		troubles = append(troubles, api.Trouble{Kind: api.TroubleConfigIgnored, Warning: true, Name: name, Text: text, Advice: advice})
	}
	if edits := now.ignoredEdits(fileSaid); len(edits) > 0 {
		ignored("settings", "This validator's file has been edited in vain, as the agreed settings decide "+strings.Join(edits, ", ")+".",
			"Change them with `belay nodes`, `belay admins` or `belay config apply`, or undo the edit. "+
				"A chain's entry with `override: true` counts on this validator.")
	}
	if !now.agreed.LimitsChosen && now.file.Config.AutoHalt != k.Config.AutoHalt {
		ignored("auto_halt", "This validator's auto_halt has been edited, and is not in force.",
			"Set it for the whole cluster with `belay config apply`, or restart the validator.")
	}
	if now.lacksKey() {
		ignored("key", "This validator cannot decrypt the agreed nodes, so it hears no chain whose nodes an operator has set.",
			"It asks the voters for the key. See that it reaches one that has the cluster's takeover.hex.")
	}
	return troubles
}

func (f *InForce) secretTroubles() (troubles []api.Trouble) {
	complain := func(name, text, advice string) {
		troubles = append(troubles, api.Trouble{Kind: api.TroubleCredential, Warning: true, Name: name, Text: text, Advice: advice})
	}
	for _, unread := range f.file.unread {
		if name, why := unread[0], unread[1]; name == api.MainAdmin || !f.agreed.AdminsChosen {
			complain(name, fmt.Sprintf("The secret of the credential %s cannot be used: %s.", name, why),
				"Give it a secret of its own: 32 random bytes in hex. No restart is needed.")
		}
	}
	main, has := f.file.main()
	isOutdated := slices.Contains(f.agreed.Revoked, main.hash())
	if has && (isOutdated || (f.agreed.AdminsChosen && !f.file.Config.Reader() && !hasSecret(f.agreed.Admins, main.hash()))) {
		complain("jwt_secret", "The admin secret in this validator's files is not the cluster's, so commands that use it are refused.",
			"Put the present secret there. Only `belay admins rotate admin` changes it.")
	}
	return troubles
}

func (f *InForce) differences(heard survey) (troubles []api.Trouble) {
	voters := heard.ofVoters()
	for _, voter := range voters {
		for _, admin := range voter.said.Admins {
			listedBy, lackedBy := heard.tally(admin)
			if !f.agreed.AdminsChosen && listedBy[0] == voter.Name && len(lackedBy) > 0 {
				troubles = append(troubles, f.credentialDiffers(admin, listedBy, lackedBy))
			}
		}
	}
	differ := func(setting, outcome string, of func(offer) string) {
		var values, each []string
		for _, voter := range voters {
			values, each = append(values, of(voter.said)), append(each, of(voter.said)+" at "+voter.Name)
		}
		if slices.Sort(each); len(slices.Compact(values)) > 1 && !f.agreed.LimitsChosen {
			troubles = append(troubles, api.Trouble{
				Kind: api.TroubleSettingsDiffer, Warning: true, Name: setting, Advice: chooseAdvice,
				Text: fmt.Sprintf("The voters' files differ in %s: %s. %s", setting, strings.Join(each, ", "), outcome),
			})
		}
	}
	if f.agreed.AutoHalt != (safety.AutoHalt{}) { // These may be the limits of a voter that is down.
		voters = append(voters, reply[offer]{said: offer{AutoHalt: f.agreed.AutoHalt}})
		voters[len(voters)-1].Name = "the cluster"
	}
	differ("auto_halt", "The strictest is in force.", func(o offer) string { return config.Line(fileLimits(o.AutoHalt)) })
	voters = heard.ofVoters()
	differ("abandon_after", "Each acts on its own.", func(o offer) string { return o.AbandonAfter.String() })
	return troubles
}

func (f *InForce) credentialDiffers(admin safety.Admin, listedBy, lackedBy []string) api.Trouble {
	outcome := "It works only if most voters list it."
	if slices.Contains(f.agreed.Revoked, admin.Hash) {
		outcome = "It is revoked, for good."
	} else if lists(f.agreed.Admins, admin) {
		outcome = "It works at every voter."
	}
	return api.Trouble{
		Kind: api.TroubleCredentialsDiffer, Warning: true, Name: admin.Name, Advice: chooseAdvice,
		Text: fmt.Sprintf("The credential %s at %s is missing, or has another secret or role, at %s. %s",
			admin.Name, strings.Join(listedBy, " and "), strings.Join(lackedBy, " and "), outcome),
	}
}

const credentialPrefix = "the credential "

// fileSays hashes what the file says of each setting that is chosen, by a name for people.
func (f *InForce) fileSays() map[string]common.Hash {
	says, cfg := map[string]common.Hash{}, &f.file.Config
	for _, chain := range cfg.Network.All() {
		if entry, _ := f.agreed.NodesOf(chain.ID); entry.Chosen && !chain.Override {
			says["chain "+chain.ID.String()] = f.keys.nodes.mac("offer", textOf(chain.Changeable()))
		}
	}
	for _, c := range f.file.credentials {
		if f.agreed.AdminsChosen && c.Name != api.MainAdmin && !cfg.Reader() {
			says[credentialPrefix+c.Name] = key(c.Secret).mac("offer", []byte(c.Role))
		}
	}
	if f.agreed.LimitsChosen {
		says["auto_halt"] = key{}.mac("offer", []byte(config.Line(cfg.AutoHalt)))
		says["abandon_after"] = key{}.mac("offer", []byte(cfg.AbandonAfter.String()))
	}
	return says
}

// ignoredEdits names the chosen settings that have been edited in the file since the operator's last change, and are
// not in force. Whoever takes a credential out of a file must not believe it revoked.
func (f *InForce) ignoredEdits(said map[string]common.Hash) (names []string) {
	if said == nil || f.agreed.ChosenAtMS == 0 {
		return nil
	}
	asInForce := *f
	asInForce.file = File{Config: f.file.Config, credentials: f.agreedCredentials()}
	cfg := &asInForce.file.Config
	cfg.Network, cfg.AutoHalt, cfg.AbandonAfter = f.Network, fileLimits(f.agreed.AutoHalt), f.AbandonAfter
	says, inForce := f.fileSays(), asInForce.fileSays()
	for _, name := range slices.Concat(slices.Collect(maps.Keys(says)), slices.Collect(maps.Keys(said))) {
		_, present := says[name]
		if says[name] != said[name] && says[name] != inForce[name] && (present || strings.HasPrefix(name, credentialPrefix)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

package settings

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
)

// A log can go back in time, by a restore or with old disks. The files cannot make up for that, as nobody edits them.
// So each validator remembers the agreed settings apart from its log, and a voter proposes again what the log has lost.

// maxRevoked bounds the secrets that are remembered as revoked. The oldest make room.
const maxRevoked = 1024

// memory is a validator's note.
type memory struct {
	// Network is the hash of the key of the network that it is about.
	Network  common.Hash     `json:"network"`
	Settings safety.Settings `json:"settings"`
	// File is what the validator's file said of each setting at the operator's last change, to tell if it has been edited since.
	File map[string]common.Hash `json:"file,omitempty"`
	// drill is the notice base of the drill that it is about, if any. It is then never noted, as the machine may
	// come to run the real cluster.
	drill uint64
}

func hashOf(network *safety.Network) common.Hash { return crypto.Keccak256Hash(network.Key[:]) }

func recall(cfg *config.Config) (m memory) {
	for _, file := range notes.Of(cfg).Settings() {
		if other := notes.Recall[memory](file); m.Network == (common.Hash{}) {
			m = other
		} else if other.Network == m.Network {
			m.Settings = merge(m.Settings, other.Settings)
		}
	}
	return m
}

// of returns the memory, or an empty one if it is not of that network.
func (m memory) of(network *safety.Network) memory {
	if m.Network != hashOf(network) {
		return memory{Network: hashOf(network)}
	}
	return m
}

// in returns what may hold in a state. What a drill has set holds in no other cluster.
func (m memory) in(state *safety.State) memory {
	if m.drill != 0 && m.drill != state.NoticeBase() {
		m = memory{}
	}
	if m = m.of(state.Network()); state.Drill() {
		m.drill = state.NoticeBase()
	}
	return m
}

// LoggedIn returns a state's settings. Those of an earlier release's log have nothing but their origin.
func LoggedIn(state *safety.State) safety.Settings {
	logged, _ := state.Settings()
	if state.Rules() < safety.Rules4 {
		logged.Origin = state.NoticeBase()
	}
	return logged
}

// merge returns the log's settings, with whatever they have lost of some that are remembered.
func merge(logged, remembered safety.Settings) safety.Settings {
	next, other := logged, remembered
	secretReplaced := logged.Key != remembered.Key && logged.Key != (common.Hash{})
	// After a restore by an earlier release the cluster has gone by its files, and what was taken out of those must not come back.
	wentBack := logged.Origin > remembered.Origin
	if secretReplaced || wentBack {
		other = safety.Settings{Revoked: remembered.Revoked}
	}
	if secretReplaced && !wentBack && remembered.ChosenAtMS > logged.ChosenAtMS {
		next = withUnencrypted(next, remembered)
	}
	if other.ChosenAtMS > next.ChosenAtMS {
		next, other = other, next
	}
	if next.Key == (common.Hash{}) {
		next.Key = other.Key
	}
	next.Origin = max(logged.Origin, remembered.Origin)
	for _, nodes := range other.Chains {
		if _, has := next.NodesOf(nodes.ID); !has {
			next = next.WithNodes(nodes)
		}
	}
	// The log's admin secret comes first, as a restore has taken that from its operator.
	mains := slices.DeleteFunc(slices.Concat(logged.Admins, remembered.Admins), func(a safety.Admin) bool { return !isMain(a) })
	next = withRevoked(next, other.Revoked...)
	if k := slices.IndexFunc(mains, func(a safety.Admin) bool { return !slices.Contains(next.Revoked, a.Hash) }); k >= 0 {
		if len(next.Admins) > 0 || next.AdminsChosen || len(logged.Admins) > 0 {
			next = withMain(next, mains[k])
		}
	}
	return next
}

// withUnencrypted takes what needs no key from some later settings. Their time makes a confirmation ask about the rest.
func withUnencrypted(s, later safety.Settings) safety.Settings {
	if s.ChosenAtMS = later.ChosenAtMS; later.LimitsChosen {
		s.AutoHalt, s.AbandonAfterMS, s.LimitsChosen = later.AutoHalt, later.AbandonAfterMS, true
	}
	return s
}

// withRevoked revokes some secrets, for good.
func withRevoked(s safety.Settings, hashes ...common.Hash) safety.Settings {
	for _, hash := range hashes {
		if !slices.Contains(s.Revoked, hash) {
			s.Revoked = append(slices.Clip(s.Revoked), hash)
		}
	}
	s.Admins = slices.DeleteFunc(slices.Clone(s.Admins), func(a safety.Admin) bool { return slices.Contains(s.Revoked, a.Hash) })
	return s
}

// withAdmins replaces the credentials, and revokes each secret that goes.
func withAdmins(s safety.Settings, admins []safety.Admin) safety.Settings {
	var gone []common.Hash
	for _, old := range s.Admins {
		if !hasSecret(admins, old.Hash) {
			gone = append(gone, old.Hash)
		}
	}
	s.Admins = admins
	return withRevoked(s, gone...)
}

// withMain replaces the admin secret.
func withMain(s safety.Settings, main safety.Admin) safety.Settings {
	if lists(s.Admins, main) {
		return s
	}
	others := slices.DeleteFunc(slices.Clone(s.Admins), func(a safety.Admin) bool { return isMain(a) || a.Hash == main.Hash })
	return withAdmins(s, slices.Concat([]safety.Admin{main}, others))
}

// Recalled returns a configuration with the nodes that its validator remembers to be in force. It has no named
// credentials if those no longer follow the file.
func Recalled(cfg *config.Config, keys Keys) *config.Config {
	remembered, recalled := recall(cfg).Settings, *cfg
	if recalled.Network = resolve(File{Config: *cfg}, remembered, keys, stage{}).Network; remembered.AdminsChosen {
		recalled.Admins = nil
	}
	// A reader keeps no key to the nodes. Its file's may be gone, so only settlement's stand in, as every command needs some.
	recalled.Network.Chains = slices.DeleteFunc(recalled.Network.Chains, func(c config.Chain) bool { return len(c.URLs()) == 0 })
	if len(recalled.Network.Settlement.URLs()) == 0 {
		recalled.Network.Settlement = cfg.Network.Settlement
	}
	return &recalled
}

// Restored is what a restore makes of the settings.
type Restored struct {
	// Config is the restoring voter's, with the nodes in force.
	Config config.Config
	// Undecrypted is set if settings that an operator chose were lost, as this voter lacks the key to them.
	Undecrypted bool
	inForce     *InForce
}

// Saved is what a restore knows of the saved log, beside the state that it has made of it.
type Saved struct {
	// Settings are those that [LoggedIn] gave before the restore.
	Settings safety.Settings
	// TakesKeys is set if the restored cluster is to have this voter's takeover secret, whichever it had.
	TakesKeys bool
}

var errLacksSecret = errors.New("nothing was changed, as this voter lacks the cluster's takeover secret, under which the " +
	"agreed nodes and credentials are encrypted. Give it the takeover.hex that the voters had last. If that is lost or " +
	"stolen, give each voter a new one, add --forget-old-secrets, and set the nodes and credentials again")

// Restore gives a saved state the settings that the restoring voter remembers, if those are later. The admin secret
// becomes that voter's, as the saved one may have been rotated since, and the operator must be able to get in.
func Restore(cfg *config.Config, keys Keys, state *safety.State, saved Saved) (*safety.State, Restored, error) {
	logged, changes := state.Settings()
	next, file := merge(saved.Settings, recall(cfg).of(state.Network()).Settings), Read(*cfg, File{})
	var restored Restored
	switch was := resolve(file, next, keys, stage{}); {
	case !was.lacksKey():
	case saved.TakesKeys:
		restored.Undecrypted = next.ChosenAtMS > 0
		next.Key, next.Chains, next.Admins = keys.nodes.name(), nil, nil
		for _, c := range was.agreedCredentials() {
			next.Admins = append(next.Admins, keys.encryptAdmin(c))
		}
	case was.needsKey():
		return nil, restored, errLacksSecret
	}
	if main, has := file.main(); has && slices.Contains(next.Revoked, main.hash()) {
		return nil, restored, fmt.Errorf("nothing was changed, as this voter's admin secret has been rotated out. "+
			"Give it the present one, or a new one: openssl rand -hex 32 > %s", cfg.JWTSecretFile)
	} else if has && (len(next.Admins) > 0 || next.AdminsChosen) {
		next = withMain(next, usable(keys, next).encryptAdmin(main))
	}
	restored.inForce = resolve(file, next, keys, stage{network: state.Network()})
	restored.Config = *cfg
	restored.Config.Network = restored.inForce.Network
	for _, chain := range cfg.Network.Chains {
		if _, known := state.IndexOf(chain.ID); !known {
			restored.Config.Network.Chains = append(restored.Config.Network.Chains, restored.inForce.chain(chain, true))
		}
	}
	if next.Equal(logged) {
		return state, restored, nil
	}
	state, err := state.Apply(&safety.Configure{After: changes, Settings: bounded(next)})
	return state, restored, err
}

// needsKey reports whether the file cannot stand in for what is encrypted.
func (f *InForce) needsKey() bool {
	return f.agreed.ChosenAtMS > 0 || slices.ContainsFunc(f.agreed.Chains, func(c safety.ChainNodes) bool { return f.inFile(c.ID) == nil })
}

// Remembered gives a chain that the saved log lacks its nodes, if the settings have them.
func (r Restored) Remembered(chain config.Chain) (_ config.Chain, found bool) {
	chain = r.inForce.chain(chain, false)
	return chain, len(chain.URLs()) > 0
}

// Conceal is [InForce.Conceal].
func (r Restored) Conceal(record *safety.AddChain) error { return r.inForce.Conceal(record) }

// usable returns the keys if the settings are encrypted with them, and otherwise none.
func usable(keys Keys, s safety.Settings) Keys {
	if s.Key != keys.nodes.name() {
		return Keys{}
	}
	return keys
}

func bounded(s safety.Settings) safety.Settings {
	s.Revoked = s.Revoked[max(0, len(s.Revoked)-maxRevoked):]
	return s
}

// Doubts lists what an operator must vouch for after a restore, as the saved log may lack a later change.
func (f *InForce) Doubts() (doubts []string) {
	for _, admin := range f.agreed.Admins {
		if !isMain(admin) {
			doubts = append(doubts, fmt.Sprintf("the credential %s, with the fingerprint %s", admin.Name, fingerprint(admin.Hash)))
		}
	}
	for _, c := range f.unagreed() {
		if c.Name != api.MainAdmin && !f.agreed.AdminsChosen {
			doubts = append(doubts, fmt.Sprintf("the credential %s, with the fingerprint %s", c.Name, fingerprint(c.hash())))
		}
	}
	slices.Sort(doubts)
	if f.agreed.ChosenAtMS > 0 {
		doubts = append(doubts, "the nodes and limits that `belay config get` shows, last changed at "+stamp(f.agreed.ChosenAtMS))
	}
	return doubts
}

var errNoKey = errors.New("secrets cannot be encrypted here, as this voter or the cluster has no takeover secret, or " +
	"they have different ones. `belay status` says how to mend that")

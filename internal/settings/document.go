package settings

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// View is the cluster's settings as of one confirmed state, at one validator.
type View struct {
	*InForce
	snapshot *cluster.Snapshot
	heard    survey
	// plain has the secrets.
	plain config.Settings
}

// View lets the voters' files be adopted first, so that an operator who has just started them sees that done.
func (k *Keeper) View(ctx context.Context) (*View, error) {
	if _, err := k.Quorum.Read(ctx); err != nil {
		return nil, err
	}
	_ = k.adopt(ctx) // Whatever is not adopted shows as a difference.
	for {
		snapshot, err := k.Quorum.Read(ctx)
		if err != nil {
			return nil, err
		}
		v := &View{InForce: k.Now(), snapshot: snapshot, heard: k.heard.Load()}
		_, confirmed := snapshot.Settings()
		if _, latest := k.Replica.Load().Settings(); latest != confirmed {
			continue
		}
		if v.lacksKey() {
			return nil, caller.Refused("%v", errNoKey)
		}
		v.plain = v.document(k.Config.AutoHalt)
		return v, nil
	}
}

func (v *View) document(ownLimits config.AutoHalt) config.Settings {
	s := config.Settings{
		Voters: slices.Clone(v.snapshot.Voters), AutoHalt: ownLimits, AbandonAfter: v.AbandonAfter,
		Settlement: v.shared(v.Network.Settlement.Chain),
	}
	if limits, agreed := v.snapshot.AutoHalt(); agreed {
		s.AutoHalt = fileLimits(limits)
	}
	credentials := v.agreedCredentials()
	for _, admin := range v.agreed.Admins {
		secret := config.Secret(config.HiddenMark + fingerprint(admin.Hash) + ">") // A reader knows no more.
		if c, known := named(credentials, admin.Name); known {
			secret = config.SecretOf(c.Secret)
		}
		s.Admins = append(s.Admins, config.Admin{Name: admin.Name, Role: admin.Role, Secret: secret})
	}
	if main, has := v.file.main(); has && !slices.ContainsFunc(v.agreed.Admins, isMain) {
		s.Admins = append(s.Admins, config.Admin{Name: main.Name, Role: main.Role, Secret: config.SecretOf(main.Secret)})
	}
	for _, chain := range v.Network.Chains {
		s.Chains = append(s.Chains, v.shared(chain))
	}
	return s
}

func fileLimits(l safety.AutoHalt) config.AutoHalt {
	within := time.Duration(l.WithinMS) * time.Millisecond
	return config.AutoHalt{CascadeBlocks: l.CascadeBlocks, Rollbacks: uint16(l.Rollbacks), Within: within}
}

func stamp(unixMilli uint64) string {
	return time.UnixMilli(int64(unixMilli)).UTC().Format(time.RFC3339)
}

// hideURL keeps only a URL's scheme and host. The tag tells it from any other, and shows nothing of it.
func (f *InForce) hideURL(text string) string {
	address, _, _ := strings.Cut(text, "#")
	u, err := url.Parse(address)
	if text == "" || (err == nil && strings.TrimSuffix(text, "/") == u.Scheme+"://"+u.Host) {
		return text
	}
	tag := config.HiddenMark + fingerprint(f.keys.nodes.mac("tag", []byte(text))) + ">"
	if err != nil {
		return tag
	}
	return u.Scheme + "://" + u.Host + "/" + tag
}

// HideSecret returns the tag that stands for a secret.
func HideSecret(secret config.Secret) config.Secret {
	if strings.HasPrefix(string(secret), config.HiddenMark) {
		return secret
	}
	return config.Secret(config.HiddenMark + fingerprint(Credential{Secret: secret.Bytes()}.hash()) + ">")
}

// mapNodes returns a copy of a chain's nodes, with each URL and secret replaced.
func mapNodes(n config.ChainNodes, ofURL func(string) string, ofSecret func(config.Secret) config.Secret) config.ChainNodes {
	n = config.Chain{}.With(n).Changeable()
	for _, urls := range [][]string{n.Nodes, n.RollupNodes} {
		for i := range urls {
			urls[i] = ofURL(urls[i])
		}
	}
	if n.Sequencer = ofURL(n.Sequencer); n.Agent != nil {
		n.Agent.Token = ofSecret(n.Agent.Token)
	}
	return n
}

// mapSecrets is mapNodes for all the settings.
func mapSecrets(s config.Settings, ofURL func(string) string, ofSecret func(config.Secret) config.Secret) config.Settings {
	s.Admins, s.Chains = slices.Clone(s.Admins), slices.Clone(s.Chains)
	for i := range s.Admins {
		s.Admins[i].Secret = ofSecret(s.Admins[i].Secret)
	}
	for _, chain := range s.All() {
		*chain = mapNodes(*chain, ofURL, ofSecret)
	}
	return s
}

// Hidden returns the settings with no secret. Their version is their hash, so it means the same after a restore.
func (v *View) Hidden() config.Settings {
	s := mapSecrets(v.plain, v.hideURL, HideSecret)
	s.Version = "v-" + key(v.snapshot.Network().Key).mac("version", s.Marshal()).Hex()[2:14]
	return s
}

// reveal puts back the secrets that a document hides. Each goes only where it was, so that none can be sent elsewhere.
func (v *View) reveal(s config.Settings) (config.Settings, error) {
	urls, secrets := map[string]string{}, map[config.Secret]config.Secret{}
	mapSecrets(config.Settings{Settlement: v.plain.Settlement, Chains: v.plain.Chains},
		func(u string) string { urls[v.hideURL(u)] = u; return u },
		func(token config.Secret) config.Secret { return token })
	for _, admin := range v.plain.Admins {
		secrets[HideSecret(admin.Secret)] = admin.Secret
	}
	var errs []error
	unknown := func(text string) {
		errs = append(errs, fmt.Errorf("%s stands for nothing in the settings; put it back as it was, or write it out in full", text))
	}
	s = mapSecrets(s, func(u string) string {
		if whole, known := urls[u]; known {
			return whole
		} else if strings.Contains(u, config.HiddenMark) {
			unknown("a hidden URL at " + config.NodeName(u))
		}
		return u
	}, func(secret config.Secret) config.Secret { return secret })
	for i := range s.Admins {
		if admin := &s.Admins[i]; secrets[admin.Secret] != "" {
			admin.Secret = secrets[admin.Secret]
		} else if strings.HasPrefix(string(admin.Secret), config.HiddenMark) {
			unknown("the hidden secret of " + admin.Name)
		}
	}
	for _, chain := range s.Chains {
		if chain.Agent == nil || !strings.HasPrefix(string(chain.Agent.Token), config.HiddenMark) {
			continue
		}
		old := v.plain.Find(chain.ID) // The token goes only to whoever proves that it has the agent's key.
		if old != nil && old.Agent != nil && old.Agent.PublicKey == chain.Agent.PublicKey && HideSecret(old.Agent.Token) == chain.Agent.Token {
			chain.Agent.Token = old.Agent.Token
		} else {
			unknown(fmt.Sprintf("the hidden token of chain %v's agent", chain.ID))
		}
	}
	return s, errors.Join(errs...)
}

// Conceal moves the nodes of a chain that is being added among the agreed settings, where they are encrypted.
// With no key it leaves them in the clear, unless one has a secret.
func (f *InForce) Conceal(record *safety.AddChain) error {
	chain := chainspec.Config(record.ChainSpec)
	nodes := chain.Changeable()
	hidden := mapNodes(nodes, f.hideURL, HideSecret)
	if record.Nodes = usable(f.keys, f.agreed).encryptNodes(nodes); record.Nodes == nil && !sameNodes(nodes, hidden) {
		return fmt.Errorf("its URLs may hold a secret, and %w", errNoKey)
	}
	record.Endpoints, record.Sequencer, record.RollupNodes = hidden.Nodes, hidden.Sequencer, hidden.RollupNodes
	return nil
}

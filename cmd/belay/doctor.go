package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/validator"
)

const (
	probeTimeout = 20 * time.Second
	renewBefore  = 30 * 24 * time.Hour
	// Of more findings than findingsShown, only alikeShown of each kind of failure or warning are listed.
	findingsShown, alikeShown = 80, 3
)

// finding is the outcome of one probe.
type finding struct {
	Subject string `json:"subject"`
	// Result is ok, warning or failed.
	Result string `json:"result"`
	Detail string `json:"detail"`
}

type probe struct {
	subject string
	run     func(context.Context) (detail string, err error)
}

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor --config FILE",
		Short: "Test a configuration against its files and nodes; it changes nothing",
		Long: `Test a configuration against its files and nodes; it changes nothing.
If there is an archive, it writes one small object there, and deletes it again.

Of more than 80 tests, it lists only the failures and warnings.
It exits 5 if a test failed. Warnings alone do not count.`,
		Example: "  belay doctor --config cluster/validator-0/belay.yaml",
	}
	cmd.AddCommand(doctorAgentCommand())
	out := newOutput(cmd)
	cmd.Flags().BoolVar(&out.all, "all", false, "list every test, however many there are")
	return withConfig(cmd, func(cmd *cobra.Command, cfg *config.Config, _ []string) error {
		cfg, noKey := asAgreed(cmd.Context(), cfg)
		all := probes(cfg)
		if noKey != nil {
			all = append(all, probe{"nodes", func(context.Context) (string, error) { return "", provision.Warnf("none is tested: %w", noKey) }})
		} else {
			all = append(all, nodeProbes(cfg)...)
		}
		return out.findings(examine(cmd.Context(), all))
	})
}

func (o *output) findings(findings []finding) error {
	var outcome exit
	if slices.ContainsFunc(findings, func(f finding) bool { return f.Result == "failed" }) {
		outcome = exitAttention
	}
	return o.showThen(outcome, findings, func() {
		if !o.all && len(findings) > findingsShown {
			o.foldedFindings(findings)
			return
		}
		for _, f := range findings {
			o.row(f.Result, f.Subject, f.Detail)
		}
	})
}

// foldedFindings lists the failures and then the warnings, with one row for those that differ only in their numbers.
func (o *output) foldedFindings(findings []finding) {
	counts := map[string]int{}
	for _, result := range []string{"failed", "warning", "ok"} {
		of := slices.DeleteFunc(slices.Clone(findings), func(f finding) bool { return f.Result != result })
		if counts[result] = len(of); result != "ok" {
			for _, f := range foldAlike(of) {
				o.row(f.Result, f.Subject, f.Detail)
			}
		}
	}
	o.line("%d failed, %d gave a warning, and %d passed. --all lists every test.", counts["failed"], counts["warning"], counts["ok"])
}

// particulars matches what differs between one chain's finding and another's: numbers, hashes, addresses and names.
var particulars = regexp.MustCompile(`\S*\d\S*( \([^)]*\))?`)

// foldAlike keeps the first few findings of each kind, and says in the last of those how many more there are.
func foldAlike(findings []finding) (kept []finding) {
	kindOf := func(f finding) string { return particulars.ReplaceAllString(f.Subject+" "+f.Detail, "") }
	total, seen := map[string]int{}, map[string]int{}
	for _, f := range findings {
		total[kindOf(f)]++
	}
	for _, f := range findings {
		kind := kindOf(f)
		if seen[kind]++; seen[kind] == alikeShown && total[kind] > alikeShown {
			f.Subject += fmt.Sprintf(", and %d more like it", total[kind]-alikeShown)
		}
		if seen[kind] <= alikeShown {
			kept = append(kept, f)
		}
	}
	return kept
}

func examine(ctx context.Context, probes []probe) []finding {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	findings := make([]finding, len(probes))
	var running sync.WaitGroup
	for i, p := range probes {
		running.Go(func() {
			detail, err := p.run(ctx)
			findings[i] = finding{p.subject, "ok", detail}
			if _, mild := errors.AsType[provision.Warning](err); mild {
				findings[i] = finding{p.subject, "warning", err.Error()}
			} else if err != nil {
				findings[i] = finding{p.subject, "failed", err.Error()}
			}
		})
	}
	running.Wait()
	return findings
}

func warningProbes(warnings []string) (all []probe) {
	for _, text := range warnings {
		warn := func(context.Context) (string, error) { return "", provision.Warnf("%s", text) }
		all = append(all, probe{"configuration", warn})
	}
	return all
}

func probes(cfg *config.Config) (all []probe) {
	add := func(subject string, run func(context.Context) (string, error)) {
		all = append(all, probe{subject, run})
	}
	all = warningProbes(cfg.Warnings())
	add("admin secret", func(context.Context) (string, error) { return probeSecret(cfg) })
	add("data folder", func(context.Context) (string, error) { return cfg.DataDir, probeWritable(cfg.DataDir) })
	add("disk size", func(ctx context.Context) (string, error) { return probeDiskSize(ctx, cfg) })
	all = append(all, setupProbes(cfg)...)
	if cfg.TLS != nil {
		add("certificate", func(context.Context) (string, error) { return probeCertificate(cfg) })
	}
	if cfg.Archive != nil {
		add("archive", func(ctx context.Context) (string, error) { return probeArchive(ctx, cfg.Archive) })
	}
	for _, voter := range cfg.Voters {
		if voter.Name != cfg.Name {
			add("voter "+voter.Name, func(ctx context.Context) (string, error) { return probeVoter(ctx, cfg, voter) })
		}
	}
	return all
}

func nodeProbes(cfg *config.Config) []probe {
	chains := cfg.Network.Chains
	return slices.Concat(agentProbes(chains), networkProbes(&cfg.Network), historyProbes(chains, cfg.Network.ExpiryWindow))
}

// historyProbes find the nodes that have pruned receipts within the expiry window.
func historyProbes(chains []config.Chain, window time.Duration) (all []probe) {
	for _, chain := range chains {
		for _, url := range chain.URLs() {
			subject := "history of " + api.Label(chain.ID, chain.Name) + " at " + config.NodeName(url)
			all = append(all, probe{subject, func(ctx context.Context) (string, error) {
				return provision.ProbeHistory(ctx, window, chain, url)
			}})
		}
	}
	return all
}

func networkProbes(network *config.Network) []probe {
	all := []probe{{"inbox", func(ctx context.Context) (string, error) { return provision.ProbeInbox(ctx, network) }}}
	var exposed, unmarked []string
	for i, chain := range network.All() {
		if len(chain.URLs()) == chain.MustAgree() {
			exposed = append(exposed, api.Label(chain.ID, chain.Name))
		}
		subject := "chain " + api.Label(chain.ID, chain.Name)
		if i == 0 {
			subject = "settlement"
		}
		for _, url := range chain.URLs() {
			all = append(all, probe{subject + " at " + config.NodeName(url), func(ctx context.Context) (string, error) {
				detail, err := provision.ProbeNode(ctx, network, *chain, url)
				if err == nil || errors.As(err, new(provision.Warning)) {
					err = cmp.Or(provision.ProbeMoving(ctx, *chain, url), err)
				}
				return detail, err
			}})
		}
		if i > 0 && chain.Sequencer == "" {
			unmarked = append(unmarked, api.Label(chain.ID, chain.Name))
		}
		if i > 0 {
			all = append(all, derivationProbes(subject, network, *chain)...)
		}
		all = append(all, probe{subject + " block time", func(ctx context.Context) (string, error) { return provision.ProbeBlockTime(ctx, *chain) }})
	}
	if len(exposed) > 0 {
		all = append(all, probe{"nodes", func(context.Context) (string, error) {
			return "", provision.Warnf("these chains have no node to spare, which takes three: %s", someOf(exposed))
		}})
	}
	if len(unmarked) > 0 {
		all = append(all, probe{"sequencers", func(context.Context) (string, error) {
			return "", provision.Warnf("each of these chains has no node marked as its sequencer's, %s: %s",
				provision.NoSequencer, someOf(unmarked))
		}})
	}
	return all
}

// derivationProbes try a derived chain's safe heads. Of any other chain, they ask whether it should be derived.
func derivationProbes(subject string, network *config.Network, chain config.Chain) (all []probe) {
	if !chain.Derived {
		return []probe{{subject + " batches", func(ctx context.Context) (string, error) {
			if provision.OffersSyncStatus(ctx, chain) {
				return "", provision.Warnf("its nodes are a stock rollup's, but it is not derived. " +
					"Unless it emits BatchPosted, it will stop at cross-unsafe")
			}
			return "they are read from the inbox", nil
		}}}
	}
	activation := func(ctx context.Context) (string, error) { return provision.ProbeActivation(ctx, chain) }
	return append(safeHeadProbes(subject, network, chain), probe{"activation of " + subject, activation})
}

func safeHeadProbes(subject string, network *config.Network, chain config.Chain) (all []probe) {
	for _, url := range chain.SafeURLs() {
		run := func(ctx context.Context) (string, error) { return provision.ProbeSafeHead(ctx, network, chain, url) }
		all = append(all, probe{"safe head of " + subject + " at " + config.NodeName(url), run})
	}
	return all
}

func probeSecret(cfg *config.Config) (string, error) {
	if cfg.JWTSecret != "" {
		return "it is given by jwt_secret", nil
	}
	info, err := os.Stat(cfg.JWTSecretFile)
	if cfg.Alone() && errors.Is(err, fs.ErrNotExist) {
		return "it will be created at the first start", nil
	}
	if cfg.Reader() && errors.Is(err, fs.ErrNotExist) {
		return "none, as befits a reader", nil
	}
	if err == nil {
		_, err = config.ReadSecret(cfg.JWTSecretFile)
	}
	if err == nil && info.Mode()&0o004 != 0 {
		err = provision.Warnf("anyone on this machine can read %s", cfg.JWTSecretFile)
	}
	return cfg.JWTSecretFile, err
}

// probeWritable tries a folder, or the nearest above it that exists.
func probeWritable(dir string) error {
	file, err := os.CreateTemp(dir, ".doctor")
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		return probeWritable(filepath.Dir(dir))
	}
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, 64<<10)) // A full disk still takes an empty file.
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}

func probeCertificate(cfg *config.Config) (string, error) {
	host, _, _ := net.SplitHostPort(cfg.PeerAddress())
	expiry, err := peer.CheckCertificate(*cfg.TLS, peer.Identity{Name: cfg.Name, Host: host})
	if err != nil {
		return "", err
	}
	detail := fmt.Sprintf("for %s, until %s", host, expiry.Format(time.DateOnly))
	if time.Until(expiry) < renewBefore {
		return "", provision.Warnf("%s; run `belay certs renew`", detail)
	}
	return detail, nil
}

func probeVoter(ctx context.Context, cfg *config.Config, voter config.Voter) (string, error) {
	if isNone, isSpared := validator.IsNoVoter(ctx, cfg, voter.Name); isSpared {
		return "it was removed, and nothing waits for it", nil
	} else if isNone {
		trouble := diagnosis.ListedInVain(voter.Name, cfg.Name)
		return "", provision.Warnf("%s %s", trouble.Text, trouble.Advice)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", voter.Peer)
	if err != nil {
		return "", provision.Warnf("not running, or out of reach: %w", err)
	}
	return "listening at " + voter.Peer, conn.Close()
}

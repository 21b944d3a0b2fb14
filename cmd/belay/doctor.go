package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	probeTimeout = 10 * time.Second
	// slowHead is a round trip that would show in the latency of checks.
	slowHead = 50 * time.Millisecond
	// staleHead is an age that suggests a node that is stuck or still syncing.
	staleHead   = 5 * time.Minute
	renewBefore = 30 * 24 * time.Hour
)

// finding is the outcome of one probe.
type finding struct {
	Subject string `json:"subject"`
	// Result is ok, warning or failed.
	Result string `json:"result"`
	Detail string `json:"detail"`
}

// warning is a probe's error that would not stop a validator from starting.
type warning struct{ error }

type probe struct {
	subject string
	run     func(context.Context) (detail string, err error)
}

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor --config FILE",
		Short: "Test a configuration against its files and endpoints; it changes nothing",
		Long: `Test a configuration against its files and endpoints; it changes nothing.

It exits 5 if a test failed. Warnings alone do not count.`,
		Example: "  belay doctor --config cluster/validator-0/belay.yaml",
	}
	out := newOutput(cmd)
	return withConfig(cmd, func(cmd *cobra.Command, cfg *config.Config, _ []string) error {
		findings := examine(cmd.Context(), probes(cfg))
		var outcome exit
		if slices.ContainsFunc(findings, func(f finding) bool { return f.Result == "failed" }) {
			outcome = exitAttention
		}
		return out.showThen(outcome, findings, func() {
			for _, f := range findings {
				out.row(f.Result, f.Subject, f.Detail)
			}
		})
	})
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
			if _, mild := errors.AsType[warning](err); mild {
				findings[i] = finding{p.subject, "warning", err.Error()}
			} else if err != nil {
				findings[i] = finding{p.subject, "failed", err.Error()}
			}
		})
	}
	running.Wait()
	return findings
}

func probes(cfg *config.Config) (all []probe) {
	add := func(subject string, run func(context.Context) (string, error)) {
		all = append(all, probe{subject, run})
	}
	for _, text := range cfg.Warnings() {
		add("configuration", func(context.Context) (string, error) { return "", warning{errors.New(text)} })
	}
	add("admin secret", func(context.Context) (string, error) { return probeSecret(cfg) })
	add("data folder", func(context.Context) (string, error) { return cfg.DataDir, probeWritable(cfg.DataDir) })
	if cfg.TLS != nil {
		add("certificate", func(context.Context) (string, error) { return probeCertificate(cfg) })
	}
	for _, voter := range cfg.Voters {
		if voter.Name != cfg.Name {
			add("voter "+voter.Name, func(ctx context.Context) (string, error) { return probeVoter(ctx, voter) })
		}
	}
	for i, chain := range append([]config.Chain{cfg.Network.Settlement.Chain}, cfg.Network.Chains...) {
		subject, isSettlement := "chain "+chain.ID.String(), i == 0
		if isSettlement {
			subject = "settlement"
		}
		add(subject, func(ctx context.Context) (string, error) { return probeChain(ctx, chain, isSettlement) })
		for j, spare := range chain.Spares {
			alone := config.Chain{ID: chain.ID, RPC: spare, Anchor: chain.Anchor}
			add(fmt.Sprint(subject, " spare ", j), func(ctx context.Context) (string, error) { return probeChain(ctx, alone, false) })
		}
	}
	return all
}

func probeSecret(cfg *config.Config) (string, error) {
	info, err := os.Stat(cfg.JWTSecretFile)
	if cfg.Alone() && errors.Is(err, fs.ErrNotExist) {
		return "it will be created at the first start", nil
	}
	if err == nil {
		_, err = client.ReadSecret(cfg.JWTSecretFile)
	}
	if err == nil && info.Mode()&0o004 != 0 {
		err = warning{fmt.Errorf("anyone on this machine can read %s", cfg.JWTSecretFile)}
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
	return errors.Join(file.Close(), os.Remove(file.Name()))
}

func probeCertificate(cfg *config.Config) (string, error) {
	own, err := tls.LoadX509KeyPair(cfg.TLS.CertFile, cfg.TLS.KeyFile)
	if err != nil {
		return "", err
	}
	authority, err := os.ReadFile(cfg.TLS.CAFile)
	if err != nil {
		return "", err
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	options.DNSName, _, _ = net.SplitHostPort(cfg.Listen.Peer)
	options.Roots.AppendCertsFromPEM(authority)
	for _, der := range own.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(der); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := own.Leaf.Verify(options); err != nil {
			return "", err
		}
	}
	detail := fmt.Sprintf("for %s, until %s", options.DNSName, own.Leaf.NotAfter.Format(time.DateOnly))
	if time.Until(own.Leaf.NotAfter) < renewBefore {
		return "", warning{errors.New(detail)}
	}
	return detail, nil
}

func probeVoter(ctx context.Context, voter config.Voter) (string, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", voter.Peer)
	if err != nil {
		return "", warning{fmt.Errorf("not running, or out of reach: %w", err)}
	}
	return "listening at " + voter.Peer, conn.Close()
}

func probeChain(ctx context.Context, chain config.Chain, needsFinality bool) (string, error) {
	node := ethrpc.New(chain, slog.Default())
	defer node.Close()
	if err := node.Verify(ctx); err != nil {
		return "", err
	}
	if needsFinality {
		if _, err := node.Nodes().Nodes[0].Finalized(ctx); err != nil {
			return "", fmt.Errorf("the finalized tag: %w", err)
		}
	}
	var head ethrpc.Header
	roundTrip := probeTimeout
	for range 3 { // the first also connects
		var err error
		began := time.Now()
		if head, err = node.Nodes().Nodes[0].Head(ctx); err != nil {
			return "", fmt.Errorf("the head: %w", err)
		}
		roundTrip = min(roundTrip, time.Since(began))
	}
	logs, err := node.Logs(ctx, head)
	if err != nil {
		return "", fmt.Errorf("the head's receipts: %w", err)
	}
	age := time.Since(time.Unix(int64(head.Time), 0)).Round(time.Second)
	detail := fmt.Sprintf("the anchor matches; head %v is %v old, with %d logs verified; a poll takes %v",
		head.Block(), age, len(logs.Hashes), roundTrip.Round(10*time.Microsecond))
	if roundTrip > slowHead || age > staleHead {
		return "", warning{errors.New(detail)}
	}
	return detail, nil
}

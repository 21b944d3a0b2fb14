package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
)

// remote says how a command reaches a running cluster, and shows what it learns.
type remote struct {
	*output
	configPath *string
	timeout    time.Duration
}

func newRemote(cmd *cobra.Command, listener string) *remote {
	r := &remote{output: newOutput(cmd), configPath: configFlag(cmd, "take addresses from a validator's configuration")}
	addListenerFlag(cmd, listener)
	// --ca and $BELAY_CA let a command trust a private authority. They are empty by default, as the configuration's own
	// certificate is trusted already. Set one to reach a validator over https whose certificate is not otherwise
	// trusted. See journal/switches.md and docs/running/operations.md.
	cmd.Flags().String("ca", os.Getenv("BELAY_CA"), "a `FILE` of certificates to trust for https ($BELAY_CA)")
	cmd.Flags().DurationVar(&r.timeout, "timeout", 10*time.Second, "how long to wait for an answer")
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	return r
}

func addListenerFlag(cmd *cobra.Command, listener string) {
	variable := "BELAY_" + strings.ToUpper(listener)
	cmd.Flags().String(listener, os.Getenv(variable), "the validators' "+listener+" `URLS`, with commas between ($"+variable+")")
}

// config returns the configuration given, or else what a validator on this machine would have by default.
func (r *remote) config() (*config.Config, error) {
	if *r.configPath != "" {
		return config.LoadAccess(*r.configPath)
	}
	listen := config.Listen{RPC: fmt.Sprint(":", config.RPCPort), Admin: fmt.Sprint(":", config.AdminPort)}
	return &config.Config{Listen: listen, JWTSecretFile: config.DefaultSecretFile}, nil
}

// setting returns a flag whose default is from the environment. A --config that was typed
// outranks that default, or a variable left in the shell could halt the wrong cluster.
func (r *remote) setting(name string) string {
	flags := r.cmd.Flags()
	if flags.Changed("config") && !flags.Changed(name) {
		return ""
	}
	return flags.Lookup(name).Value.String()
}

// urls returns where a listener is. If variables name both a configuration and addresses that are not its own,
// one of them was probably left in the shell, and nothing says which.
func (r *remote) urls(cfg *config.Config, listener, listen string) ([]string, error) {
	own, given := ownURL(cfg, listen), r.setting(listener)
	if given == "" {
		return []string{own}, nil
	}
	urls := strings.Split(given, ",")
	for i := range urls {
		urls[i] = strings.TrimSpace(urls[i])
	}
	if *r.configPath != "" && !r.cmd.Flags().Changed(listener) && !slices.Contains(urls, own) {
		return nil, misuse("$BELAY_CONFIG and $BELAY_%s may be of two clusters; unset one, or give --config or --%s", strings.ToUpper(listener), listener)
	}
	return urls, nil
}

func ownURL(cfg *config.Config, listen string) string {
	host, port, _ := net.SplitHostPort(listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return cfg.Listen.URL(net.JoinHostPort(host, port))
}

// trust returns what to trust for https: the system's authorities, --ca, and the configuration's own certificate.
func (r *remote) trust(cfg *config.Config, listener string) (*tls.Config, error) {
	var files []string
	if path := r.setting("ca"); path != "" {
		files = append(files, path)
	}
	if cfg.Listen.TLS != nil {
		files = append(files, cfg.Listen.TLS.CertFile)
	}
	trusted := &tls.Config{MinVersion: tls.VersionTLS12}
	if len(files) == 0 {
		return trusted, nil
	}
	system, _ := x509.SystemCertPool()
	trusted.RootCAs = cmp.Or(system, x509.NewCertPool())
	var text []byte
	for _, path := range files {
		var err error
		if text, err = os.ReadFile(path); err != nil || !trusted.RootCAs.AppendCertsFromPEM(text) {
			return nil, cmp.Or(err, fmt.Errorf("%s holds no certificate", path))
		}
	}
	// A validator's listening address need not be among its certificate's names.
	if block, _ := pem.Decode(text); cfg.Listen.TLS != nil && r.setting(listener) == "" {
		if own, err := x509.ParseCertificate(block.Bytes); err == nil && len(own.DNSNames) > 0 {
			trusted.ServerName = strings.Replace(own.DNSNames[0], "*", "any", 1)
		} else if err == nil && len(own.IPAddresses) > 0 {
			trusted.ServerName = own.IPAddresses[0].String()
		}
	}
	return trusted, nil
}

// publicClient returns a client of the public listeners, which the caller must close.
func (r *remote) publicClient() (*client.Client, error) {
	cfg, err := r.config()
	if err != nil {
		return nil, err
	}
	trusted, err := r.trust(cfg, "rpc")
	if err != nil {
		return nil, err
	}
	urls, err := r.urls(cfg, "rpc", cfg.Listen.RPC)
	if err != nil {
		return nil, err
	}
	// $BELAY_KEY gives a command reserved capacity. It is unset by default, as only an operator can issue a key. Set it
	// if commands must work while the public floods a validator. See journal/slots.md.
	c, err := client.New(urls, client.Options{Key: os.Getenv("BELAY_KEY"), TLS: trusted})
	if err != nil {
		return nil, usageError{err}
	}
	return c, nil
}

// asking makes a command that uses the public listener.
func asking(cmd *cobra.Command, run func(context.Context, *client.Client, *remote, []string) error) *cobra.Command {
	cmd.RunE = newRemote(cmd, "rpc").asks(run)
	return cmd
}

// asks returns the body of such a command.
func (r *remote) asks(run func(context.Context, *client.Client, *remote, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := r.publicClient()
		if err != nil {
			return err
		}
		defer c.Close()
		if err := r.learnNamesFrom(c.Chains); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), r.timeout)
		defer cancel()
		return run(ctx, c, r, args)
	}
}

// patient gives a command's --timeout a default that suits long work.
func patient(cmd *cobra.Command) *cobra.Command {
	timeout := cmd.Flags().Lookup("timeout")
	timeout.DefValue = (2 * time.Minute).String()
	_ = timeout.Value.Set(timeout.DefValue)
	return cmd
}

// commanding makes a command that uses the admin listener.
func commanding(cmd *cobra.Command, run func(context.Context, *client.Admin, *remote, []string) error) *cobra.Command {
	cmd.RunE = newAdminRemote(cmd).commands(run)
	return cmd
}

func newAdminRemote(cmd *cobra.Command) *remote {
	cmd.Flags().String("jwt-secret", os.Getenv("BELAY_JWT_SECRET"), "the `FILE` with your admin secret ($BELAY_JWT_SECRET)")
	return newRemote(cmd, "admin")
}

// commands returns the body of such a command.
func (r *remote) commands(run func(context.Context, *client.Admin, *remote, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		cfg, err := r.config()
		if err != nil {
			return err
		}
		urls, err := r.urls(cfg, "admin", cfg.Listen.Admin)
		if err != nil {
			return err
		}
		credential := cfg.MainAdmin()
		if file := r.setting("jwt-secret"); file != "" {
			credential = config.Admin{SecretFile: file}
		}
		secret, err := credential.ReadSecret()
		if err != nil && cfg.Reader() {
			return misuse("%s is a reader, and has no admin secret; give this command to a voter", cfg.Name)
		} else if err != nil {
			return misuse("%w; give --config or --jwt-secret", err)
		}
		trusted, err := r.trust(cfg, "admin")
		if err != nil {
			return err
		}
		admin, err := client.NewAdminTLS(urls, secret, trusted)
		if err != nil {
			return usageError{err}
		}
		defer admin.Close()
		if err := r.learnNamesFrom(admin.Chains); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), r.timeout)
		defer cancel()
		return run(ctx, admin, r, args)
	}
}

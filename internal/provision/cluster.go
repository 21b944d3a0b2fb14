// Package provision writes the files that a cluster starts from. Each member's
// folder is complete, and is moved to its machine. The rest stays with the operator.
//
//	DIR/ca.pem, ca-key.pem, jwt.hex, takeover.hex
//	DIR/NAME/belay.yaml, ca.pem, cert.pem, key.pem, and for a voter jwt.hex, takeover.hex and ca-key.pem
//	DIR/agent-CHAIN/agent.yaml, agent.key, and ca.pem if it asks the validators
//	DIR/.members/NAME/belay.yaml, ca.pem, cert.pem
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
)

const (
	configFile = "belay.yaml"
	// recordsDir keeps what is needed of each member once its folder has been moved. It has no key, and no data to start from.
	recordsDir = ".members"
	// portStride separates the ports of members that share a host.
	portStride = 10
)

// Member is a validator to provide for.
type Member struct {
	Name string
	// Host is where other validators and clients reach it.
	Host  string
	Voter bool
}

// ConfigPath returns where a member's configuration is, in a cluster's folder.
func ConfigPath(dir, name string) string { return filepath.Join(dir, name, configFile) }

// Cluster writes a new cluster's files in dir, which must not exist, and calls
// found for each voter. Every member gets the settings in shared. After an error it leaves nothing.
func Cluster(dir string, shared config.Config, members []Member, found func(*config.Config) error) (err error) {
	if err := durable.Mkdir(dir); err != nil {
		return err
	}
	defer removeAfterError(dir, &err)
	if err := errors.Join(writeAuthority(dir, shared.Cluster), WriteSecret(filepath.Join(dir, config.DefaultSecretFile))); err != nil {
		return err
	}
	if err := WriteSecret(filepath.Join(dir, config.DefaultTakeoverSecretFile)); err != nil {
		return err
	}
	taken := map[string]bool{}
	places := make([]place, len(members))
	for i, m := range members {
		if places[i] = freePlace(m, taken); m.Voter {
			shared.Voters = append(shared.Voters, places[i].voter())
		}
	}
	for _, p := range places {
		c, err := writeMember(dir, shared, p)
		if err == nil && p.Voter {
			err = found(c)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
	}
	return nil
}

// Join writes the files of a later member. Its configuration follows like, or if that is nil the newest in dir.
// A voter's folder is not founded: the running cluster must make it a voter.
func Join(dir string, m Member, like *config.Config) (*config.Config, error) {
	others, err := loadMembers(dir)
	if err != nil {
		return nil, err
	}
	shared, taken := *cmp.Or(like, others[len(others)-1]), map[string]bool{}
	if shared.Cluster != others[0].Cluster {
		return nil, fmt.Errorf("%s is of the cluster %s, and not of %s", dir, others[0].Cluster, shared.Cluster)
	}
	for _, other := range others {
		if other.Name == m.Name {
			return nil, fmt.Errorf("%s already has a member named %s. If that one has lost its folder, delete %s, and run this again",
				dir, m.Name, filepath.Join(dir, recordsDir, m.Name))
		}
		taken[other.PeerAddress()] = true
	}
	p, listed := freePlace(m, taken), slices.IndexFunc(shared.Voters, func(v config.Voter) bool { return v.Name == m.Name })
	if shared.Voters = slices.Clone(shared.Voters); m.Voter && listed >= 0 {
		shared.Voters[listed] = p.voter()
	} else if m.Voter {
		shared.Voters = append(shared.Voters, p.voter())
	}
	return writeMember(dir, shared, p)
}

// loadMembers returns at least one configuration, the most recently changed last. For a member whose folder has been moved, it is the record's.
func loadMembers(dir string) ([]*config.Config, error) {
	paths, _ := filepath.Glob(ConfigPath(dir, "*"))
	records, _ := filepath.Glob(ConfigPath(filepath.Join(dir, recordsDir), "*"))
	for _, record := range records {
		if !slices.Contains(paths, ConfigPath(dir, filepath.Base(filepath.Dir(record)))) {
			paths = append(paths, record)
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no member's folder: give the one that `belay init` made. If it is that one, %s", dir, copyBack(dir))
	}
	members, changed := make([]*config.Config, len(paths)), map[*config.Config]os.FileInfo{}
	for i, path := range paths {
		var err error
		if members[i], err = config.Load(path); err != nil {
			return nil, err
		}
		if changed[members[i]], err = os.Stat(path); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(members, func(a, b *config.Config) int { return changed[a].ModTime().Compare(changed[b].ModTime()) })
	return members, nil
}

// place is a member with its ports.
type place struct {
	Member
	portOffset int
}

// freePlace returns the first place on a host whose peer address is not taken, and takes it.
func freePlace(m Member, taken map[string]bool) place {
	p := place{Member: m}
	for taken[p.address(config.PeerPort)] {
		p.portOffset += portStride
	}
	taken[p.address(config.PeerPort)] = true
	return p
}

func (p place) address(port int) string {
	return net.JoinHostPort(p.Host, strconv.Itoa(port+p.portOffset))
}

// adminAddress is on loopback. Members with loopback addresses of their own share a machine, so each keeps its own.
func (p place) adminAddress() string {
	if !net.ParseIP(p.Host).IsLoopback() {
		p.Host = "127.0.0.1"
	}
	return p.address(config.AdminPort)
}

func (p place) voter() config.Voter {
	return config.Voter{Name: p.Name, Peer: p.address(config.PeerPort)}
}

// UnloadableError says why a member's configuration was not written: it would not load.
type UnloadableError struct{ error }

// configure returns a member's configuration, with all that is not its own from c.
func (p place) configure(c config.Config) *config.Config {
	c.Name, c.DataDir, c.JWTSecretFile = p.Name, "data", config.DefaultSecretFile
	c.TakeoverSecretFile, c.MemoryDir, c.Advertise, c.JWTSecret, c.Admins = "", "", config.Advertise{}, "", nil
	c.TLS = &config.TLS{CAFile: caFile, CertFile: certFile, KeyFile: keyFile}
	c.Listen = config.Listen{
		RPC: p.address(config.RPCPort), Admin: p.adminAddress(), Peer: p.address(config.PeerPort),
		Agents: p.address(config.AgentsPort),
	}
	return &c
}

func writeMember(clusterDir string, c config.Config, p place) (loaded *config.Config, err error) {
	text, err := p.configure(c).Marshal()
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(clusterDir, p.Name)
	if loaded, err = config.Parse(text, dir); err != nil {
		return nil, UnloadableError{err}
	}
	if err := durable.Mkdir(dir); err != nil {
		return nil, err
	}
	defer removeAfterError(dir, &err)
	shared := []string{caFile}
	if p.Voter { // with the admin secret, whoever took a reader could give orders to the voters
		shared = append(shared, config.DefaultSecretFile, caKeyFile)
		// Release de916af3 wrote no takeover secret.
		if _, err := os.Stat(filepath.Join(clusterDir, config.DefaultTakeoverSecretFile)); !errors.Is(err, fs.ErrNotExist) {
			shared = append(shared, config.DefaultTakeoverSecretFile)
		}
	}
	if err := copyFiles(clusterDir, dir, shared...); err != nil {
		return nil, err
	}
	if err := errors.Join(writeCertificate(clusterDir, dir, p.Member), durable.Create(ConfigPath(clusterDir, p.Name), text)); err != nil {
		return nil, err
	}
	return loaded, keepRecord(clusterDir, p.Name)
}

func keepRecord(clusterDir, name string) (err error) {
	record := filepath.Join(clusterDir, recordsDir, name)
	if err := durable.MkdirAll(record); err != nil {
		return err
	}
	defer removeAfterError(record, &err)
	return copyFiles(filepath.Join(clusterDir, name), record, caFile, certFile, configFile)
}

// copyBack says how to make the records that earlier versions did not keep.
func copyBack(dir string) string {
	return fmt.Sprintf("copy each member's %s, %s and %s from its machine into %s", configFile, caFile, certFile, filepath.Join(dir, recordsDir, "NAME"))
}

func copyFiles(from, to string, names ...string) error {
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(from, name))
		if err == nil {
			err = durable.Create(filepath.Join(to, name), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func removeAfterError(dir string, err *error) {
	if *err != nil {
		*err = errors.Join(*err, os.RemoveAll(dir))
	}
}

package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
)

// Kubernetes gathers the voters' files in one flat folder, for the Secret that deploy/kubernetes.yaml mounts.
// It returns that folder. Run again, it copies the certificates anew, and leaves the other files as they are.
func Kubernetes(dir string) (string, error) {
	members, err := loadMembers(dir)
	if err != nil {
		return "", err
	}
	shared, out := forEveryPod(*members[len(members)-1]), filepath.Join(dir, "kubernetes", "secret")
	text, err := shared.Marshal()
	if err := errors.Join(err, durable.MkdirAll(out)); err != nil {
		return "", err
	}
	errs := []error{
		unlessThere(durable.Create(filepath.Join(out, configFile), text)),
		unlessThere(copyFiles(dir, out, config.DefaultSecretFile)),
		unlessThere(copyFiles(dir, out, config.DefaultTakeoverSecretFile)),
		copyOver(filepath.Join(dir, caFile), filepath.Join(out, caFile)),
	}
	for _, voter := range shared.Voters {
		for _, name := range []string{certFile, keyFile} {
			errs = append(errs, copyOver(filepath.Join(dir, voter.Name, name), filepath.Join(out, voter.Name+"-"+name)))
		}
	}
	return out, errors.Join(errs...)
}

// forEveryPod leaves to the pods' environment all that a member's file has of its own.
func forEveryPod(c config.Config) config.Config {
	const name = "${BELAY_NAME}"
	bind := func(port int) string { return fmt.Sprint("${BELAY_BIND}:", port) }
	c.Name, c.DataDir, c.MemoryDir = name, "${BELAY_DATA_DIR}", "${BELAY_MEMORY_DIR}"
	c.JWTSecretFile, c.TakeoverSecretFile = config.DefaultSecretFile, config.DefaultTakeoverSecretFile
	c.Listen = config.Listen{
		RPC: bind(config.RPCPort), Admin: "${BELAY_ADMIN_BIND}:" + fmt.Sprint(config.AdminPort), Peer: bind(config.PeerPort),
		Agents: bind(config.AgentsPort),
		Hosts: []string{"belay", "belay.${BELAY_NAMESPACE}", "belay.${BELAY_NAMESPACE}.svc",
			"belay.${BELAY_NAMESPACE}.svc.cluster.local", name + ".belay-peers.${BELAY_NAMESPACE}.svc"},
	}
	c.Advertise, c.Admins = config.Advertise{}, nil
	c.TLS = &config.TLS{CAFile: caFile, CertFile: name + "-" + certFile, KeyFile: name + "-" + keyFile}
	return c
}

func unlessThere(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func copyOver(from, to string) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return durable.ReplaceWith(to, content)
}

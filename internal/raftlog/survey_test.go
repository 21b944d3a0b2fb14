package raftlog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// seemPaused takes connections at a stopped validator's address, and answers none.
func seemPaused(n *node) net.Listener {
	listener, err := net.Listen("tcp", n.cfg.Peer)
	must(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// restoreAlone restores a backup in place of a stopped voter's log, with no other voter.
func restoreAlone(n *node, file []byte) error {
	swapDisk(n.t, n.cfg.Dir, "")
	n.cfg.Voters = votersOf(n)
	return Restore(deadline(n.t), n.cfg, bytes.NewReader(file), addHalt)
}

// Whoever has joined it since the backup, only v1 can tell.
func TestARestoreGivesUpNoVoterThatIsOnlyPaused(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	file := backUp(nodes[0])
	stop(nodes...)
	must(t, os.Remove(string(nodes[0].cfg.Notes().Voters())))
	paused := seemPaused(nodes[1])
	wantError(t, restoreAlone(nodes[0], file), "connections are still taken for v1 at "+nodes[1].cfg.Peer)
	must(t, paused.Close())
	must(t, restoreAlone(nodes[0], file))
}

// The backup, the old disk and the configuration name only v0.
func TestVotersThatWereAddedSinceABackupOrAnOldDiskAreLookedFor(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 1)
	first, file := nodes[0], backUp(nodes[0])
	stop(first)
	old := copyDisk(t, first.cfg.Dir)
	start(first)
	for _, name := range []string{"v1", "v2"} {
		added := newReader(t, name, nodes[:1])
		start(added)
		awaitServing(added)
		first.promote(name)
		nodes = append(nodes, added)
	}
	wantVoters("v0 v1 v2", nodes...)
	stop(first)
	nodes[1].append("they go on")
	wantError(t, restoreAlone(first, file), "the cluster is serving")
	swapDisk(t, first.cfg.Dir, old)
	_, err := PlanRecovery(deadline(t), first.cfg)
	wantError(t, err, "the cluster is serving")
	stop(nodes...)
	must(t, restoreAlone(first, file))
}

func TestRecoverLooksForAServingClusterAtTheVotersFormerAddresses(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	stop(nodes[0])
	nodes[1].append("they go on")
	nodes[0].cfg.Voters = append(votersOf(nodes[0]), newVoter(t, "v1"), newVoter(t, "v2"))
	eventually(t, "a recovery is refused", func() bool { // a failover hides the cluster for a moment
		_, err := PlanRecovery(deadline(t), nodes[0].cfg)
		return err != nil
	})
	stop(nodes...)
	_, err := PlanRecovery(deadline(t), nodes[0].cfg)
	must(t, err)
}

// The backup and the old disk are from before the move.
func TestARestoreLooksForAVoterWhereItHasMoved(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	first, moved, file := nodes[0], nodes[1], backUp(nodes[0])
	stop(first)
	old := copyDisk(t, first.cfg.Dir)
	start(first)
	awaitServing(first)
	stop(moved)
	moved.cfg.Peer = freeAddress(t)
	moved.cfg.Voters = votersOf(nodes...)
	start(moved)
	awaitServing(moved)
	eventually(t, "the new address is noted", func() bool {
		first.append("they go on")
		return slices.Contains(first.cfg.withDefaults().recallVoters().Voters, votersOf(moved)[0])
	})
	stop(nodes...)
	seemPaused(moved)
	wantError(t, restoreAlone(first, file), "connections are still taken for v1 at "+moved.cfg.Peer)
	swapDisk(t, first.cfg.Dir, old)
	_, err := PlanRecovery(deadline(t), first.cfg)
	wantError(t, err, "connections are still taken for v1 at "+moved.cfg.Peer)
}

// authority returns a function that issues certificates for the tests' host.
func authority(t *testing.T) func(name string, until time.Time) *config.TLS {
	public, private, _ := ed25519.GenerateKey(nil)
	write := func(kind string, der []byte, err error) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		must(t, errors.Join(err, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)))
		return path
	}
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	sign := func(c *x509.Certificate) string {
		der, err := x509.CreateCertificate(rand.Reader, c, root, public, private)
		return write("CERTIFICATE", der, err)
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	return func(name string, until time.Time) *config.TLS {
		own := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: until, IPAddresses: []net.IP{net.ParseIP(testHost)}}
		return &config.TLS{CAFile: sign(root), CertFile: sign(own), KeyFile: write("PRIVATE KEY", key, err)}
	}
}

func TestARefusalOfACertificateIsNotTakenForSilence(t *testing.T) {
	t.Parallel()
	past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, how := range []string{"its own has expired", "theirs have expired", "it is revoked"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			nodes, issue := newCluster(t, 3), authority(t)
			for _, n := range nodes {
				n.cfg.TLS = issue(n.cfg.Name, future)
			}
			start(nodes...)
			awaitServing(nodes...)
			first, file := nodes[0], backUp(nodes[0])
			stop(first)
			nodes[1].append("they go on")
			switch how {
			case "its own has expired":
				first.cfg.TLS = issue("v0", past)
			case "theirs have expired": // The streams between them stay open.
				for _, n := range nodes[1:] {
					must(t, os.Rename(issue(n.cfg.Name, past).CertFile, n.cfg.TLS.CertFile))
					n.Log.cfg.Transport.KnownAs(peer.Identity{Name: "another"}) // Or it would go on with its good one.
				}
			default:
				for _, n := range nodes[1:] {
					n.Log.cfg.Mesh.Refuse([]string{"v0"})
				}
			}
			_, err := PlanRecovery(deadline(t), first.cfg)
			wantError(t, err, "v1 may be serving")
			wantError(t, restoreAlone(first, file), "v1 may be serving")
			stop(nodes...)
			must(t, restoreAlone(first, file))
		})
	}
}

func TestAnElectionDoesNotHideAServingCluster(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 3)
	transport, err := peer.New("test", nil)
	must(t, err)
	electing := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.MarshalWrite(w, protocol.Status{Votes: true, Membership: protocol.Membership{Voters: votersOf(nodes...)}})
	})
	for k, n := range nodes[1:] {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go transport.Serve(ctx, seemPaused(n), electing) //nolint:errcheck // It ends with the test.
		if _, _, err := survey(deadline(t), nodes[0].cfg, nil); (err != nil) != (k > 0) {
			t.Errorf("beside %d of three voters, a survey gives %v", k+1, err)
		}
	}
}

func TestARestoreGivesUpNoLaterLogThatASurvivorShows(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	file := takeBackup(nodes[0])
	nodes[0].append("later")
	wantRecords("a b later", nodes...)
	stop(nodes...)
	start(nodes[1])
	nodes[1].awaitProblem("a report from")
	wantError(t, restoreAlone(nodes[0], file), "v1 holds a later log")
	stop(nodes[1])
	must(t, restoreAlone(nodes[0], file))
}

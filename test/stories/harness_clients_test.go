package stories

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/testnet"
)

// announcement returns the parameters of belay_announceRewind.
func announcement(c *chain, first, last api.Block, number uint64) []any {
	return api.Announcement{First: first, Last: last, Number: number}.Params(c.ID)
}

func wantCode(t testing.TB, err error, code int) {
	t.Helper()
	if failure, ok := errors.AsType[*api.Error](err); !ok || failure.Code != code {
		t.Errorf("got %v, and not error %d", err, code)
	}
}

// subscribe asks for every notice, and reads nothing.
func (v *node) subscribe() *websocket.Conn {
	needsRealProcesses("a socket that fills")
	socket, _, err := websocket.Dial(v.t.Context(), "ws://"+v.config.Listen.RPC, nil) //nolint:bodyclose // Dial closes it.
	must(v.t, err)
	v.t.Cleanup(func() { _ = socket.CloseNow() })
	must(v.t, socket.Write(v.t.Context(), websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0"]}`)))
	return socket
}

// withholdSettlement gives settlement a block that some validators cannot read until it is released. No block falls as unposted meanwhile.
// The block posts one of A's that counts for nothing, so that its header does not show it to be harmless.
func (n *network) withholdSettlement(validators ...*node) (release func()) {
	for _, v := range validators {
		v.endpoints[n.S].Hold(chaintest.Receipts)
	}
	n.S.Add(n.idleBatch())
	return func() {
		for _, v := range validators {
			v.endpoints[n.S].Heal()
		}
	}
}

// idleBatch is a batch of A that extends nothing, and is ignored.
func (n *network) idleBatch() chaintest.Log {
	return post(chaintest.New("A", 1, genesisTime+1).Add())
}

// lostNotice gives a stopped validator whose only disk has gone back to before notice 1.
func lostNotice(t *testing.T, keep func(*testing.T, ...*node) func(), options ...func(*node)) (v *node, lost api.Notice) {
	n, v := alone(t, options...)
	v.status()
	v.kill()
	putBack := keep(t, v)
	v.start()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", c1)
	replace(c1)
	v.told("rollback C1: C0")
	notices, err := v.client.Notices(t.Context(), 0)
	must(t, err)
	if v.config.Archive != nil {
		time.Sleep(copyTime)
	}
	v.kill()
	putBack()
	return v, notices[0]
}

// readOn demands the notices after a cursor up to a number, in order, and returns that number.
func (v *node) readOn(cursor, last uint64) uint64 {
	v.t.Helper()
	for cursor < last {
		notices, err := v.client.Notices(v.t.Context(), cursor)
		if len(notices) == 0 {
			v.t.Fatalf("the cursor %d gives no notice, and %v", cursor, err)
		}
		for _, notice := range notices {
			if cursor++; uint64(notice.Number) != cursor || cursor > last {
				v.t.Fatalf("notice %d comes after %d, and the last was %d", notice.Number, cursor-1, last)
			}
		}
	}
	return cursor
}

// certify gives the validator's listeners a new certificate, and returns what trusts that one alone.
func (v *node) certify() *tls.Config {
	host, _, _ := net.SplitHostPort(v.config.Listen.RPC)
	public, private, err1 := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(host)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err2 := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, err3 := x509.MarshalPKCS8PrivateKey(private)
	dir, text := filepath.Dir(v.configPath), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	files := &config.ListenTLS{CertFile: filepath.Join(dir, "https.pem"), KeyFile: filepath.Join(dir, "https.key")}
	must(v.t, errors.Join(err1, err2, err3, os.WriteFile(files.CertFile, text, 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
	v.config.Listen.TLS = files
	trusted := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	trusted.RootCAs.AppendCertsFromPEM(text)
	return trusted
}

// opStackCode makes an OP Stack client's check, and returns the code of its error, or 0 for valid.
func (v *node) opStackCode(entries []common.Hash, on *chain) int {
	executing := api.Executing{Timestamp: hexutil.Uint64(genesisTime + expiryWindow/2)}
	if on != nil {
		executing.ChainID = on.ID
	}
	err := v.client.Call(v.t.Context(), nil, "interop_checkAccessList", append([]common.Hash{}, entries...), "cross-unsafe", executing)
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		return refusal.Code
	}
	must(v.t, err)
	return 0
}

func (v *node) retire(chains ...*chain) {
	v.t.Helper()
	for _, c := range chains {
		_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "shut down", Retire: true, Force: true})
		must(v.t, err)
	}
}

func (v *node) recoverAsOnlyVoter() {
	v.t.Helper()
	v.config.Voters = slices.DeleteFunc(slices.Clone(v.voters), func(c config.Voter) bool { return c.Name != v.config.Name })
	v.writeConfig()
	recovery := exec.Command(os.Args[0])
	recovery.Env = []string{recoverVariable + "=" + v.configPath}
	if said, err := outputOf(recovery); err != nil {
		v.t.Fatalf("%v: %s", err, said)
	}
}

// sequencersLink carries a sequencer's connections to a validator, and can be cut.
type sequencersLink struct {
	client *client.Client
	mu     sync.Mutex
	down   bool
	open   []net.Conn
	// replies is all that the validator has sent.
	replies []byte
}

func (l *sequencersLink) Write(reply []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.replies = append(l.replies, reply...)
	return len(reply), nil
}

func (l *sequencersLink) hasCarried(text string) func() bool {
	return func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return bytes.Contains(l.replies, []byte(text))
	}
}

func linkSequencerTo(t *testing.T, v *node) *sequencersLink {
	listener, err := testnet.Listen("127.0.0.1:0")
	must(t, err)
	l := new(sequencersLink)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := testnet.Dial(v.config.Listen.RPC)
			if l.mu.Lock(); err != nil || l.down {
				_ = near.Close()
			} else {
				go func() { _, _ = io.Copy(io.MultiWriter(near, l), far); _ = near.Close() }()
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			}
			if err == nil {
				l.open = append(l.open, near, far)
			}
			l.mu.Unlock()
		}
	}()
	l.client, err = newClient([]string{"http://" + listener.Addr().String()}, client.Options{})
	must(t, err)
	t.Cleanup(func() { _ = listener.Close(); l.setDown(true); l.client.Close() })
	return l
}

func (l *sequencersLink) setDown(down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.open {
		_ = conn.Close()
	}
	l.down, l.open = down, nil
}

// withKey returns a client of the validator that sends a key.
func (v *node) withKey(key string) *client.Client {
	c, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Key: key, Timeout: patience})
	must(v.t, err)
	v.t.Cleanup(c.Close)
	return c
}

func (v *node) issueKey(name string, chain message.ChainID) string {
	issued, err := v.admin.IssueKey(v.t.Context(), api.KeyRequest{Name: name, ChainID: chain})
	must(v.t, err)
	return issued.Key
}

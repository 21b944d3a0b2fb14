package stories

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/join"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/fakeclock"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/testnet"
)

// certified begins a story with voters that have certificates and the authority's key, as `belay init` leaves them.
func certified(t *testing.T, count int, options ...func(*node)) (*network, []*node) {
	n := newNetwork(t)
	voters := n.found(count)
	certifyPeers(t, voters, options...)
	start(voters...)
	return n, voters
}

func certifyPeers(t *testing.T, voters []*node, options ...func(*node)) {
	dir := filepath.Join(t.TempDir(), "certificates")
	var members []provision.Member
	for _, v := range voters {
		members = append(members, provision.Member{Name: v.config.Name, Host: v.host(), Voter: true})
		file := func(name string) string { return filepath.Join(dir, v.config.Name, name) }
		v.config.TLS = &config.TLS{CAFile: file("ca.pem"), CertFile: file("cert.pem"), KeyFile: file("key.pem")}
		for _, option := range options {
			option(v)
		}
	}
	must(t, provision.Reissue(dir, "cases", members))
}

func (v *node) host() string {
	host, _, _ := net.SplitHostPort(v.config.Listen.Peer)
	return host
}

// newcomer is a machine that has been given a token.
type newcomer struct {
	*network
	token join.Token
	dir   string
	on    machine.Machine
}

func asReader(name string) api.InviteRequest {
	return api.InviteRequest{VoterRequest: api.VoterRequest{Name: name}}
}

func inPlaceOf(old *node, name string) api.InviteRequest {
	return api.InviteRequest{VoterRequest: api.VoterRequest{Name: name, Replaces: old.config.Name}}
}

func (v *node) tryInvite(request api.InviteRequest) (*newcomer, error) {
	if request.Host == "" {
		request.Host = loopback.Host(v.t)
	}
	var invitation api.Invitation
	if err := v.admin.Call(v.t.Context(), &invitation, "admin_invite", request); err != nil {
		return nil, err
	}
	token, err := join.ParseToken(invitation.Token)
	return (&newcomer{network: v.network, token: token}).copied(), err
}

func (v *node) invite(request api.InviteRequest) *newcomer {
	v.t.Helper()
	m, err := v.tryInvite(request)
	must(v.t, err)
	return m
}

// copied returns another machine with the same token.
func (m *newcomer) copied() *newcomer {
	other := &newcomer{network: m.network, token: m.token, dir: filepath.Join(m.t.TempDir(), "belay"), on: machine.Local()}
	if fakeclock.On() {
		other.on = testnet.OwnHost()
	}
	return other
}

func (m *newcomer) setUp(within time.Duration) error {
	ctx, cancel := context.WithTimeout(machine.With(m.t.Context(), m.on), within)
	defer cancel()
	_, err := join.SetUp(ctx, m.dir, m.token)
	return err
}

func (m *newcomer) isRefused(why string) {
	m.t.Helper()
	wantError(m.t, m.setUp(patience), why)
	if _, err := os.Stat(filepath.Join(m.dir, "cert.pem")); err == nil {
		m.t.Fatal("it was given a certificate")
	}
}

func wantError(t testing.TB, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want an error with %q", err, words)
	}
}

// join does what `belay join` does.
func (m *newcomer) join() *node {
	m.t.Helper()
	must(m.t, m.setUp(patience))
	v := &node{network: m.network, configPath: provision.ConfigPath(m.dir, "")}
	var err error
	v.config, err = config.Load(v.configPath)
	must(m.t, err)
	if !v.config.Reader() { // The admin secret is the one that connect writes.
		secret, err := os.ReadFile(v.config.JWTSecretFile)
		if must(m.t, err); strings.TrimSpace(string(secret)) != strings.Repeat("5e", 32) {
			m.t.Fatal("it was given another admin secret")
		}
	}
	v.connect()
	m.t.Cleanup(v.bury)
	return v.start()
}

func (v *node) hasVoters(want string) {
	v.t.Helper()
	eventually(v.t, v.config.Name+"'s voters", want, func() string {
		var names []string
		for _, m := range v.members() {
			if m.Voter {
				names = append(names, m.Name)
			}
		}
		return strings.Join(slices.Sorted(slices.Values(names)), " ")
	})
}

func stopAll(nodes ...*node) {
	for _, v := range nodes {
		v.stop()
	}
}

// No file is edited, so two of the three still list the lost voter, and lack the new one.
func TestMember_ATokenReplacesALostVoterAtItsAddressAndAllStartAgain(t *testing.T) {
	n, voters := certified(t, 3)
	a1, lost := n.A.Add(hello), voters[2]
	lost.stop()
	request := inPlaceOf(lost, "next")
	request.Host = lost.host()
	next := voters[0].invite(request).join()
	next.hasVoters("next validator-0 validator-1")
	waitFor(t, "the act that ends the replacement", func() bool {
		var done []string
		for _, act := range voters[1].acts() {
			if !act.Unfinished && act.Credential == api.MainAdmin {
				done = append(done, act.Method)
			}
		}
		return strings.Join(done, " ") == "admin_invite join admin_addVoter"
	})

	halt, left := next.halt("held through a full restart"), []*node{voters[0], voters[1], next}
	stopAll(left...)
	start(left...)
	voters[0].neverValid(a1)
	voters[0].resume(halt)
	for _, v := range left {
		v.says(a1.Message(0), "valid cross-unsafe")
		if k := slices.IndexFunc(v.status().Diagnosis, func(t api.Trouble) bool { return t.Kind == api.TroubleListedInVain }); k >= 0 {
			t.Errorf("%s asks for an edit", v.config.Name)
		}
	}
	next.invite(asReader("a-reader")).join().says(a1.Message(0), "valid cross-unsafe")
}

func TestMember_AnOldDiskWaitsForTheVotersThatTokensHaveAdded(t *testing.T) {
	n, voters := certified(t, 1)
	first, a1 := voters[0], n.A.Add(hello)
	first.shows("cross-unsafe", a1)
	first.stop()
	putBack := keepDisks(t, first)
	first.start()
	var added []*node
	for _, want := range []string{"b validator-0", "b c validator-0"} {
		request := asReader(strings.Fields(want)[len(added)])
		request.Voter = true
		added = append(added, first.invite(request).join())
		first.hasVoters(want)
	}
	first.halt("held by all three")
	stopAll(first, added[0], added[1])
	putBack()
	first.launch()
	first.logs("a report from b, c, listed under `voters` in the memory files")
	first.neverValid(a1)
	start(added...)
	first.ready()
	first.neverValid(a1)
}

func TestMember_ATokenWorksForOneOfManyMachinesAtOnce(t *testing.T) {
	_, voters := certified(t, 3)
	machines := []*newcomer{voters[1].invite(asReader("a-reader"))}
	for range 7 {
		machines = append(machines, machines[0].copied())
	}
	outcomes := make([]error, len(machines))
	var joining sync.WaitGroup
	for k, m := range machines {
		joining.Go(func() { outcomes[k] = m.setUp(patience) })
	}
	joining.Wait()
	winner := machines[slices.Index(outcomes, nil)]
	for k, m := range machines {
		if m != winner {
			wantError(t, outcomes[k], "has been used already")
		}
	}
	if files, _ := filepath.Glob(filepath.Join(winner.dir, "[^.]*")); len(files) != 4 {
		t.Errorf("a reader has more than its configuration, its key and two certificates: %v", files)
	}
	winner.join()
	winner.copied().isRefused("has been used already")
}

func TestMember_ATokenEnds(t *testing.T) {
	_, voters := certified(t, 3)
	v := voters[0]
	brief := asReader("late")
	brief.Seconds = 2
	late := v.invite(brief)
	time.Sleep(3 * time.Second)
	late.isRefused("expired")

	first, second := v.invite(asReader("twice")), voters[1].invite(asReader("twice"))
	first.isRefused("a later token")
	first.token = second.token // The folder of a failed attempt will do for the next.
	must(t, first.setUp(patience))

	revoked := v.invite(asReader("revoked"))
	must(t, voters[2].admin.Call(t.Context(), nil, "admin_revokeMember", "revoked"))
	revoked.isRefused("was removed")

	forgotten := v.invite(asReader("forgotten"))
	v.stop()
	wantError(t, forgotten.setUp(2*time.Second), "ask another for a new token")
	v.start()
	forgotten.isRefused("does not know this token")
}

func TestMember_AnInvitationThatCouldNotWorkIsRefused(t *testing.T) {
	_, voters := certified(t, 3)
	v, reader := voters[0], voters[0].invite(asReader("a-reader")).join()
	at := func(host string) api.InviteRequest { r := asReader("next"); r.Host = host; return r }
	forever := asReader("next")
	forever.Seconds = 1 << 62
	for why, request := range map[string]api.InviteRequest{
		"a member already":                       asReader("validator-1"),
		"members replace validator-1 a-reader` ": inPlaceOf(voters[1], "a-reader"),
		"cannot replace itself":                  inPlaceOf(v, "next"),
		"no voter named":                         inPlaceOf(reader, "next"),
		"letters, digits":                        asReader("../next"),
		"with no port":                           at("10.0.0.1:9652"),
		"is no host":                             at("0.0.0.0"),
		"at most":                                forever,
	} {
		_, err := v.tryInvite(request)
		wantError(t, err, why)
	}
	_, err := reader.tryInvite(asReader("next"))
	wantError(t, err, "lacks the authority's key")
}

func TestMember_OnlyTheAdminRoleInvitesAndItsTokensEndWithIt(t *testing.T) {
	secrets := map[api.AdminRole]config.Secret{api.RoleOperate: onCallSecret, api.RoleAdmin: config.Secret(strings.Repeat("ad", 32))}
	_, voters := certified(t, 1, func(v *node) {
		for _, role := range []api.AdminRole{api.RoleOperate, api.RoleAdmin} {
			v.config.Admins = append(v.config.Admins, config.Admin{Name: "may-" + string(role), Role: role, Secret: secrets[role]})
		}
	})
	v := voters[0]
	as := func(role api.AdminRole) *node { return &node{network: v.network, admin: v.adminWith(secrets[role])} }
	_, err := as(api.RoleOperate).tryInvite(asReader("next"))
	wantError(t, err, "needs the role admin")

	request := asReader("spent")
	request.Voter = true
	unspent, spent := as(api.RoleAdmin).invite(asReader("unspent")), as(api.RoleAdmin).invite(request)
	must(t, spent.setUp(patience))
	v.config.Admins = v.config.Admins[:1]
	v.writeConfig()
	waitFor(t, "the credential to end", func() bool { return !v.letsIn(secrets[api.RoleAdmin]) })
	unspent.isRefused("ended with its maker's credential")
	reader := spent.join()
	v.logs("a new member stays a reader")
	v.hasVoters("validator-0")
	waitFor(t, "its status to say what makes it a voter", func() bool {
		return slices.ContainsFunc(reader.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Advice, "members add spent") })
	})
}

func TestMember_ANewMachineShowsItsTokenOnlyToItsVoter(t *testing.T) {
	_, voters := certified(t, 3)
	m := voters[0].invite(asReader("a-reader"))
	misled := m.copied()
	misled.token.Authority[0]++
	misled.isRefused("not of the token's cluster")
	misled.token, misled.token.Peer = m.token, voters[1].config.Listen.Peer
	misled.isRefused(`"validator-1" listens there`)
	misled.token = m.token
	misled.token.Secret[0]++
	misled.isRefused("does not know this token")

	misled.token, misled.dir = m.token, filepath.Dir(voters[1].configPath)
	misled.isRefused("is a validator's folder already")
	m.join()
}

func TestMember_AMachineWithNoCertificateReachesNothingElse(t *testing.T) {
	_, voters := certified(t, 1)
	for _, name := range []string{peer.NewcomerName, "localhost"} {
		stranger := &http.Client{Transport: &http.Transport{
			DialContext: testnet.DialContext, DisableKeepAlives: true,
			TLSClientConfig: &tls.Config{ServerName: name, InsecureSkipVerify: true},
		}}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+voters[0].config.Listen.Peer+"/log/status", nil)
		must(t, err)
		request.Header.Set("Belay-Cluster", "cases")
		if response, err := stranger.Do(request); err == nil {
			if response.Body.Close(); name != peer.NewcomerName || response.StatusCode != http.StatusBadRequest {
				t.Errorf("as %s, a stranger gets %s", name, response.Status)
			}
		}
	}
}

// cutting is a machine whose connections break once they have brought so many bytes.
type cutting struct {
	machine.Machine
	afterBytes int
}

func (c cutting) Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	conn, err := c.Machine.Dial(ctx, address, timeout)
	return &cutConn{conn, c.afterBytes}, err
}

type cutConn struct {
	net.Conn
	left int
}

func (c *cutConn) Read(into []byte) (int, error) {
	if c.left == 0 {
		return 0, errors.New("cut")
	}
	n, err := c.Conn.Read(into[:min(len(into), c.left)])
	c.left -= n
	return n, err
}

func TestMember_AJoinThatIsCutGoesOnOnlyOnTheSameMachine(t *testing.T) {
	_, voters := certified(t, 3)
	m := voters[0].invite(inPlaceOf(voters[2], "next"))
	stopAll(voters[1:]...)
	wantError(t, m.setUp(5*time.Second), "Run the same command again")
	start(voters[1:]...)

	whole := m.on
	m.on = cutting{whole, 4000} // That is after the handshake, and within the reply.
	wantError(t, m.setUp(5*time.Second), "cut")
	m.copied().isRefused("has been used already")
	m.on = whole
	m.join().hasVoters("next validator-0 validator-1")
}

func TestMember_AnyVoterFinishesAReplacementWhoseVoterHasStopped(t *testing.T) {
	_, voters := certified(t, 3)
	m := voters[0].invite(inPlaceOf(voters[2], "next"))
	must(t, m.setUp(patience))
	voters[0].stop()
	voters[0].start()
	next := m.join()
	voters[2].stop()
	waitFor(t, "the advice", func() bool {
		return slices.ContainsFunc(next.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Advice, "members replace OLD next") })
	})
	waitFor(t, "the replacement", func() bool {
		return voters[1].admin.Call(t.Context(), nil, "admin_addVoter", inPlaceOf(voters[2], "next").VoterRequest) == nil
	})
	next.hasVoters("next validator-0 validator-1")
}

func TestMember_ARestoreBringsBackNoToken(t *testing.T) {
	_, voters := certified(t, 1)
	v, backup := voters[0], filepath.Join(t.TempDir(), "backup")
	spent, unspent := v.invite(asReader("spent")), v.invite(asReader("unspent"))
	v.saveBackup(backup)
	spent.join().stop()
	v.stop()
	v.restoreFrom(backup)
	v.start().confirm()
	spent.copied().isRefused("does not know this token")
	unspent.isRefused("does not know this token")
	v.invite(asReader("another")).join()
}

func TestMember_CertificatesAreRenewedWithNoOperator(t *testing.T) {
	n, voters := certified(t, 3)
	all := append(slices.Clone(voters), voters[0].invite(asReader("a-reader")).join())
	stopAll(all...)
	authority, err := tls.LoadX509KeyPair(voters[0].config.TLS.CAFile, filepath.Join(filepath.Dir(voters[0].config.TLS.CAFile), "ca-key.pem"))
	must(t, err)
	read := func(path string) *x509.Certificate {
		text, err := os.ReadFile(path)
		must(t, err)
		block, _ := pem.Decode(text)
		c, err := x509.ParseCertificate(block.Bytes)
		must(t, err)
		return c
	}
	var files []string
	for _, v := range all {
		files = append(files, v.config.TLS.CertFile, v.config.TLS.CAFile)
	}
	for _, path := range files {
		c := read(path)
		c.NotAfter = time.Now().Add(time.Hour)
		der, err := x509.CreateCertificate(rand.Reader, c, authority.Leaf, c.PublicKey, authority.PrivateKey)
		must(t, err)
		must(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	}
	start(all...)
	for _, path := range files {
		waitFor(t, path+" to be renewed", func() bool { return time.Until(read(path).NotAfter) > 700*24*time.Hour })
	}
	stopAll(all...)
	start(all...)
	all[3].says(n.A.Add(hello).Message(0), "valid cross-unsafe")
}

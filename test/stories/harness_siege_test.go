//go:build floods

// The tag "floods" adds the stories of isolation, which flood validators and time them against the promises.
// journal/slots.md has what they found. It is off by default, as they need 16 idle cores and a quarter of an hour.
// Turn it on, with `make floods`, after a change to what a client can ask for.

package stories

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// siege is three voters with the default tuning and a core each, a sequencer that has its key, and an operator.
type siege struct {
	*network
	voters, targets []*node
	who             attacker
	// key is the attacker's, if it has one, and honestKey the sequencer's.
	key, honestKey string
	// haltWithin is what a halt may take.
	haltWithin time.Duration
	trusted    *tls.Config
	cores      [][]int
	home       []int
	sequencer  *client.Client
	operator   *client.Admin
	doomed     []*block
	sound      *block
	// sent counts the attacker's bytes.
	sent atomic.Int64
}

type attacker string

const (
	oneAddress    attacker = "one address"
	manyAddresses attacker = "many addresses"
	anotherKey    attacker = "another key"
)

var (
	strangers = []attacker{oneAddress, manyAddresses}
	attackers = []attacker{oneAddress, manyAddresses, anotherKey}
)

func fromEach(t *testing.T, all []attacker, story func(*testing.T, attacker)) {
	for _, who := range all {
		t.Run(string(who), func(t *testing.T) { story(t, who) })
	}
}

// newSiege needs four cores. Unlike other stories, it runs alone.
func newSiege(t *testing.T, who attacker, before func(*network), prepare func(*siege)) *siege {
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	var cpus []int
	for cpu := range 1024 {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	if len(cpus) < 4 {
		t.Fatal("it needs four cores")
	}
	s := &siege{network: newNetwork(heavy(t)), who: who, haltWithin: 2 * time.Second, cores: [][]int{cpus[0:1], cpus[1:2], cpus[2:3]}}
	if before != nil {
		before(s.network)
	}
	s.voters = s.found(3)
	s.targets = s.voters
	for _, v := range s.voters {
		v.config.Tuning.ElectionTimeout = 0
		settlesEvery(time.Second)(v)
	}
	settlesInSlots(time.Second)(s.voters[0])
	if prepare != nil {
		prepare(s)
	}
	s.home = cpus[3:]
	pinSelf(s.home)
	t.Cleanup(func() { pinSelf(cpus) })
	s.launchAll()
	s.allReady()
	key, err := s.voters[0].admin.IssueKey(t.Context(), api.KeyRequest{Name: "honest", ChainID: s.B.ID})
	must(t, err)
	if s.honestKey = key.Key; who == anotherKey {
		s.key = s.issue("an entry point", nil)
	}
	var public, admin []string
	for _, v := range s.targets {
		public, admin = append(public, s.url(v.config.Listen.RPC)), append(admin, s.url(v.config.Listen.Admin))
	}
	s.sequencer, err = client.New(public, client.Options{Key: key.Key, TLS: s.trusted})
	must(t, err)
	t.Cleanup(s.sequencer.Close)
	secret, _ := client.ReadSecret(s.voters[0].config.JWTSecretFile)
	s.operator, err = client.NewAdminTLS(admin, secret, s.trusted)
	must(t, err)
	t.Cleanup(s.operator.Close)
	s.doomed, s.sound = grow(s.C, 20), s.B.Add(hello)
	for _, v := range s.voters {
		v.shows("cross-unsafe", s.doomed[19], s.sound)
	}
	time.Sleep(1500 * time.Millisecond) // for the sequencer to open its connections
	return s
}

func (s *siege) launchAll() {
	runtime.LockOSThread()
	for k, v := range s.voters {
		pin(0, s.cores[k])
		v.launch()
	}
	pin(0, s.home)
	runtime.UnlockOSThread()
}

func (s *siege) allReady() {
	for _, v := range s.voters {
		v.ready()
	}
}

func pin(thread int, cpus []int) {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	_ = unix.SchedSetaffinity(thread, &set)
}

func pinSelf(cpus []int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		pin(id, cpus)
	}
}

// withTLS gives every voter's listeners a certificate.
func withTLS(s *siege) {
	s.trusted = &tls.Config{InsecureSkipVerify: true} //nolint:gosec // The story is not about trust.
	for _, v := range s.voters {
		v.certify()
		secret, _ := client.ReadSecret(v.config.JWTSecretFile)
		v.client, _ = client.New([]string{s.url(v.config.Listen.RPC)}, client.Options{Timeout: patience, TLS: s.trusted})
		v.admin, _ = client.NewAdminTLS([]string{s.url(v.config.Listen.Admin)}, secret, s.trusted)
		s.t.Cleanup(v.client.Close)
		s.t.Cleanup(v.admin.Close)
	}
}

func (s *siege) url(address string) string {
	if s.trusted != nil {
		return "https://" + address
	}
	return "http://" + address
}

func (s *siege) issue(name string, of *chain) string {
	request := api.KeyRequest{Name: name}
	if of != nil {
		request.ChainID = of.ID
	}
	key, err := s.voters[0].admin.IssueKey(s.t.Context(), request)
	must(s.t, err)
	time.Sleep(100 * time.Millisecond)
	return key.Key
}

// accomplices issues so many keys to the attacker.
func (s *siege) accomplices(count int) (keys []string) {
	for k := range count {
		keys = append(keys, s.issue(fmt.Sprint("accomplice ", k), nil))
	}
	return keys
}

// get fetches a page from a voter's admin listener, and returns its status and its text.
func (s *siege) get(v *node, path string) (int, string) {
	c := http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: s.trusted, DisableKeepAlives: true}}
	response, err := c.Get(s.url(v.config.Listen.Admin) + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// metric sums the series that begin with some text.
func (s *siege) metric(v *node, name string) (sum float64) {
	_, text := s.get(v, "/metrics")
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, name) {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			sum += value
		}
	}
	return sum
}

// syncing sums the time that the voters have waited for their disks. A disk that others share can make a halt late.
func (s *siege) syncing() (seconds float64) {
	for _, v := range s.voters {
		seconds += s.metric(v, "belay_log_fsync_seconds_sum")
	}
	return seconds
}

// usage returns a validator's CPU time and its peak resident memory.
func (v *node) usage() (cpu time.Duration, peakMB int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", v.process.Process.Pid))
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		user, _ := strconv.Atoi(fields[13])
		system, _ := strconv.Atoi(fields[14])
		cpu = time.Duration(user+system) * 10 * time.Millisecond
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", v.process.Process.Pid))
	_, after, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(after, &peakMB)
	return cpu, peakMB >> 10
}

// attack runs so many copies of a function against each target, each again and again, until stop is called.
func (s *siege) attack(copies int, once func(ctx context.Context, v *node)) (stop func()) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Minute)
	var running sync.WaitGroup
	for _, v := range s.targets {
		for range copies {
			running.Go(func() {
				for ctx.Err() == nil {
					once(ctx, v)
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
	}
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// dial connects to a voter's public listener. The connection ends with ctx. It is nil on a failure.
func (s *siege) dial(ctx context.Context, v *node) net.Conn {
	var dialer net.Dialer
	if s.who == manyAddresses {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 66, 0, 1+rand.N[byte](200))}
	}
	conn, err := dialer.DialContext(ctx, "tcp", v.config.Listen.RPC)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return conn
}

// repeat sends one request on one connection, and reads its reply, until either fails.
func (s *siege) repeat(request []byte) func(context.Context, *node) {
	return func(ctx context.Context, v *node) {
		conn := s.dial(ctx, v)
		if conn == nil {
			return
		}
		defer conn.Close()
		if s.trusted != nil {
			conn = tls.Client(conn, s.trusted)
		}
		for in := bufio.NewReaderSize(conn, 64<<10); ; {
			if _, err := conn.Write(request); err != nil {
				return
			}
			s.sent.Add(int64(len(request)))
			if _, err := skipReply(in); err != nil {
				return
			}
		}
	}
}

// once sends one request on a new connection, and reads its reply.
func (s *siege) once(ctx context.Context, v *node, request []byte) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if conn := s.dial(ctx, v); conn != nil {
		n, _ := conn.Write(request)
		s.sent.Add(int64(n))
		_, _ = skipReply(bufio.NewReader(conn))
	}
}

func skipReply(in *bufio.Reader) (status int, err error) {
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func postOf(key, body string) []byte {
	if key != "" {
		key = "Authorization: Bearer " + key + "\r\n"
	}
	return fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", key, len(body), body)
}

func batchOf(count int, call string) string {
	return "[" + strings.Repeat(call+",", count-1) + call + "]"
}

// checkFromANewAddress reports whether the sequencer gets valid at an address that no validator has seen, on a new connection.
func (s *siege) checkFromANewAddress(ctx context.Context, check api.Check) bool {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 77, rand.N[byte](255), 1+rand.N[byte](254))}}
	c := http.Client{Timeout: giveUp, Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: s.trusted, DisableKeepAlives: true}}
	body, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "belay_check", "params": []any{check}})
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, s.url(s.targets[0].config.Listen.RPC), bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+s.honestKey)
	response, err := c.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	return bytes.Contains(reply, []byte(`"verdict":"valid"`))
}

// giveUp is how long a halt, a notice or a check is waited for.
const giveUp = 10 * time.Second

// holdsFor has the sequencer check, a chain roll back and the operator halt, for some time. It demands what isolation promises.
// It logs what each target was sent, what the first voter used, and each p99 in ms. Of so few halts and notices, that is the worst.
func (s *siege) holdsFor(span time.Duration) {
	s.t.Helper()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	elections := s.metric(s.voters[0], "belay_log_leader_changes_total")
	synced := s.syncing()
	cpu, _ := s.voters[0].usage()
	sent, began := s.sent.Load(), time.Now()
	var mu sync.Mutex
	times := map[string][]time.Duration{}
	note := func(what string, since time.Time) {
		mu.Lock()
		defer mu.Unlock()
		times[what] = append(times[what], time.Since(since))
	}
	var work sync.WaitGroup
	every := func(pace time.Duration, do func()) {
		work.Go(func() {
			for ; time.Since(began) < span; time.Sleep(pace) {
				do()
			}
		})
	}
	every(0, func() {
		due := time.Now().Add(10 * time.Millisecond)
		time.Sleep(time.Until(due))
		note("own lag", due)
	})
	check := checkOf(s.sound.Message(0), api.CrossUnsafe)
	check.Executing.ChainID = s.B.ID
	untilDone := func(what string, try func() bool) {
		work.Go(func() {
			due := time.Now()
			for time.Since(due) < giveUp && !try() {
				time.Sleep(5 * time.Millisecond)
			}
			note(what, due)
		})
	}
	every(20*time.Millisecond, func() {
		untilDone("check", func() bool { answer, _ := s.sequencer.Check(ctx, check); return answer.Verdict == api.Valid })
	})
	every(250*time.Millisecond, func() { untilDone("newcomer", func() bool { return s.checkFromANewAddress(ctx, check) }) })
	every(200*time.Millisecond, func() {
		untilDone("gate", func() bool { _, err := s.sequencer.Gate(ctx, s.B.ID); return err == nil })
	})
	every(time.Second, func() {
		halting, cancel := context.WithTimeout(ctx, giveUp)
		defer cancel()
		due := time.Now()
		number, err := s.operator.Halt(halting, api.HaltRequest{Reason: "a siege", ChainID: s.C.ID})
		if note("halt", due); err == nil {
			_ = s.operator.Resume(halting, api.ResumeRequest{Halt: hexutil.Uint64(number)})
		}
	})
	var lowest atomic.Uint64
	lowest.Store(1 << 62)
	go func() {
		_ = s.sequencer.FollowNotices(ctx, 0, func(notice api.Notice) { lowest.Store(notice.Fault.Block.Number) })
	}()
	every(time.Second, func() {
		if len(s.doomed) == 0 {
			return
		}
		b, due := s.doomed[len(s.doomed)-1], time.Now()
		s.doomed = s.doomed[:len(s.doomed)-1]
		for replaceBranch(b); lowest.Load() > b.Number && time.Since(due) < giveUp; {
			time.Sleep(2 * time.Millisecond)
		}
		note("notice", due)
	})
	time.Sleep(span)
	used, _ := s.voters[0].usage()
	sent = s.sent.Load() - sent
	work.Wait()
	_, peakMB := s.voters[0].usage()
	figures := fmt.Sprintf("%.1f MB/s, %.2f cores, %d MB, %.0f elections", float64(sent)/1e6/span.Seconds()/float64(len(s.targets)),
		(used-cpu).Seconds()/span.Seconds(), peakMB, s.metric(s.voters[0], "belay_log_leader_changes_total")-elections)
	figures += fmt.Sprintf(", %.2f s in syncs", s.syncing()-synced)
	defer func() { s.t.Log("figures:", figures) }()
	limits := map[string]time.Duration{"check": 50 * time.Millisecond, "newcomer": time.Second, "halt": s.haltWithin, "notice": 2 * time.Second}
	var late []string
	for _, what := range []string{"own lag", "check", "newcomer", "gate", "halt", "notice"} {
		all := times[what]
		slices.Sort(all)
		p99 := all[len(all)*99/100]
		figures += fmt.Sprintf(", %s %d", what, p99.Milliseconds())
		if limit, promised := limits[what]; promised && p99 > limit {
			s.t.Errorf("a %s took %v, and is promised within %v", what, p99.Round(time.Millisecond), limit)
			late = append(late, what)
		}
	}
	if late != nil {
		s.t.Logf("late: %s, and no more", strings.Join(late, " and ")) // A mark can so name all that its bug explains.
	}
}

package stories

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/store"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// -save-release adds a release's cluster to testdata/releases. It is off by default, as it needs that release's program,
// and what has been saved must never change. Give it once for each release. See journal/formats.md.
var saveRelease = flag.String("save-release", "", "save a cluster of the program that BELAY_BIN names, under this `name`")

// savedVoters are three voters that a release has run, and stopped. Their folders, side files, archive and backup are
// saved, with what they answered. The chains are built alike on every run, so their history must never change.
type savedVoters struct {
	*network
	nodes []*node
	store *s3test.Server
	times *savedTimes
	// filled has the chains that add fillers while the release runs.
	filled []*chain
	// dir has what was saved.
	dir string
}

// savedCluster has chains that post to the inbox.
type savedCluster struct {
	savedVoters
	// D was added later. A was retired: its old blocks are in the archive and the index, and its last only in the index.
	D                   *chain
	archived, last      *block
	fallen, forger, top *block
}

// A savedHistory is what some [savedVoters] have lived through.
type savedHistory interface {
	// live builds the chains. The steps that it gives to then are only for the release's own run.
	live(then func(step func(v *node)))
	save(path string, live func(then func(step func(v *node))))
	passStep(func(*node))
	load(path string)
}

// forEachRelease tells a story about each release's cluster. Its voters have no files yet.
func forEachRelease(t *testing.T, story func(*testing.T, *savedCluster)) {
	forEachSaved(t, "testdata/releases", newSavedCluster, story)
}

func forEachSaved[H savedHistory](t *testing.T, folder string, begin func(testing.TB, *savedTimes) H, story func(*testing.T, H)) {
	t.Parallel()
	if *saveRelease != "" {
		c := begin(struct{ testing.TB }{t}, timesOfToday())
		c.save(filepath.Join(folder, *saveRelease+".zip"), c.live)
		t.Fatal("the cluster is saved; now run the test without the flag")
	}
	paths, _ := filepath.Glob(filepath.Join(folder, "*.zip"))
	if len(paths) == 0 {
		t.Fatal("no release's cluster is saved")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) {
			c := begin(t, timesIn(t, path))
			c.live(c.passStep)
			c.load(path)
			story(t, c)
		})
	}
}

func newSavedVoters(t testing.TB, times *savedTimes) savedVoters {
	n := networkSince(t, times.Genesis)
	if *saveRelease != "" {
		n.goesLive.Do(func() {}) // The chains stay history, so that every run builds the same blocks.
	}
	c := savedVoters{network: n, nodes: n.found(3), store: s3test.Start(t), times: times, dir: t.TempDir()}
	c.filled = []*chain{n.S, n.B, n.C}
	for _, v := range c.nodes {
		v.config.Archive = &c.store.Archive
	}
	return c
}

func newSavedCluster(t testing.TB, times *savedTimes) *savedCluster {
	return &savedCluster{savedVoters: newSavedVoters(t, times), D: chaintest.New("D", 4, times.Genesis)}
}

func (c *savedCluster) live(then func(step func(v *node))) {
	for _, v := range c.nodes {
		v.endpoints[c.D] = c.D.Serve(c.t)
	}
	then(func(v *node) {
		start(c.nodes...)
		succeeds(c.t, "D to be added", func() error { return v.addChain(c.D, v.endpoints[c.D]) })
		v.issueKey("kept", c.B.ID)
		v.issueKey("revoked", c.C.ID)
		v.resume(v.halt("lifted"))
	})
	for _, v := range c.nodes {
		added := config.Chain{ID: c.D.ID, RPC: v.endpoints[c.D].URL, Anchor: config.Anchor{Hash: c.D.Head().Hash, Timestamp: c.times.Genesis}}
		v.config.Network.Chains = append(v.config.Network.Chains, added)
	}
	rival := c.liveUpToACheckpoint(then)

	for _, v := range c.nodes {
		refusesAll(v.endpoints[c.A])
	}
	then(func(v *node) { v.retire(c.A) })
	c.top = c.B.Add(hello)
	c.S.Add(post(rival, c.top))
	then(func(v *node) { v.shows("cross-safe", c.top) })
	c.forger = c.C.Add(consume(forged(c.top.Message(0))))
	then(func(v *node) {
		v.shows("invalid", c.forger)
		must(c.t, v.admin.RevokeKey(c.t.Context(), api.KeyRequest{Name: "revoked"}))
		_, err := v.admin.Halt(c.t.Context(), api.HaltRequest{Reason: "in force", ChainID: c.D.ID})
		must(c.t, err)
		c.saveAnswers(c.answersOf(v))
		v.saveBackup(c.backup())
	})
}

// liveUpToACheckpoint returns B's only block.
func (c *savedCluster) liveUpToACheckpoint(then func(step func(v *node))) *block {
	source := c.B.Add(hello)
	c.fallen = c.C.Add(consume(source.Message(0)))
	then(func(v *node) { v.shows("cross-unsafe", c.fallen) })
	rival := replace(source)
	then(func(v *node) { v.shows("invalid", c.fallen) })
	replace(c.fallen)

	old := grow(c.A, 256+10)
	c.archived, c.last = old[7], c.A.Head()
	c.S.Finalize(c.S.Add(slices.Repeat([]chaintest.Log{post(old...)}, 140)...)) // The copies only make a checkpoint due.
	then(func(v *node) {
		v.shows("finalized", c.last)
		for _, v := range c.nodes {
			v.hasFilled()
			v.hasNotedDigests()
			waitFor(c.t, "a checkpoint", func() bool {
				file, _ := os.ReadFile(v.logFile())
				log, err := store.Decode(file)
				return err == nil && len(log.Checkpoint.Data) > 0
			})
		}
	})
	return rival
}

func (v *node) logFile() string { return filepath.Join(v.config.DataDir, "log", "log") }

// home has all of a validator's files.
func (v *node) home() string { return filepath.Dir(v.configPath) }

func (c *savedVoters) backup() string { return filepath.Join(c.dir, "backup") }

func (c *savedVoters) copyFolder(from, to string) { must(c.t, os.CopyFS(to, os.DirFS(from))) }

// install gives some of the voters the files that the release left them.
func (c *savedVoters) install(voters ...*node) {
	for _, v := range voters {
		must(c.t, errors.Join(os.RemoveAll(v.config.DataDir), os.RemoveAll(v.takeoverFile())))
		c.copyFolder(filepath.Join(c.dir, v.config.Name), v.home())
		// These stand for the folders themselves. The note of which folder it was written in would show a copy.
		must(c.t, os.RemoveAll(filepath.Join(v.config.DataDir, "log", "origin")))
	}
}

func (c *savedVoters) load(path string) {
	files, err := zip.OpenReader(path)
	must(c.t, err)
	must(c.t, errors.Join(os.CopyFS(c.dir, files), files.Close()))
	c.copyFolder(filepath.Join(c.dir, "archive"), c.store.Folder())
	c.giveTakeoverSecret(c.nodes...)
}

// giveTakeoverSecret gives some voters the cluster's. If the release had none, that is a new one, as at an upgrade.
func (c *savedVoters) giveTakeoverSecret(voters ...*node) {
	saved, err := os.ReadFile(filepath.Join(c.dir, c.nodes[0].config.Name, config.DefaultTakeoverSecretFile))
	for _, v := range voters {
		if v.withTakeoverSecret("7a"); err == nil {
			must(c.t, os.WriteFile(v.takeoverFile(), saved, 0o600))
		}
	}
}

func (c *savedVoters) saveAnswers(answers any) { c.saveJSON("answers.json", answers) }

func (c *savedVoters) saveJSON(name string, value any) {
	text, err := json.MarshalIndent(value, "", " ")
	must(c.t, errors.Join(err, os.WriteFile(filepath.Join(c.dir, name), text, 0o600)))
}

func (c *savedVoters) loadAnswers(answers any) {
	text, err := os.ReadFile(filepath.Join(c.dir, "answers.json"))
	must(c.t, errors.Join(err, json.Unmarshal(text, answers)))
}

func (c *savedVoters) save(path string, live func(then func(step func(v *node)))) {
	for k, v := range c.nodes { // Voters call their former addresses, where no other story may be listening.
		v.config.Listen.Peer = strings.Replace(v.config.Listen.Peer, ":19652", ":19659", 1)
		c.voters[k].Peer = v.config.Listen.Peer
	}
	live(c.takeStep)
	c.saveJSON(savedTimesFile, c.times)
	for _, v := range c.nodes {
		v.status()
	}
	for _, v := range c.nodes {
		v.stop()
		must(c.t, errors.Join(os.Remove(v.configPath), os.Remove(v.config.JWTSecretFile)))
		c.copyFolder(v.home(), filepath.Join(c.dir, v.config.Name))
	}
	c.copyFolder(c.store.Folder(), filepath.Join(c.dir, "archive"))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	must(c.t, err)
	zipped := zip.NewWriter(file)
	must(c.t, errors.Join(zipped.AddFS(os.DirFS(c.dir)), zipped.Close(), file.Close()))
}

type savedAnswers struct {
	Notices []api.Notice
	Halts   []api.Halt
	Keys    []api.Key
	Blocks  []api.BlockReport
	Checks  []string
	Rebuild *api.Rebuild
}

func (c *savedCluster) savedAnswers() (a savedAnswers) {
	c.loadAnswers(&a)
	return a
}

// answersOf returns the first answers of a validator among which there is no retry.
func (c *savedCluster) answersOf(v *node) (a savedAnswers) {
	eventually(c.t, "the trouble with "+v.config.Name+"'s answers", "<nil>", func() string {
		var err error
		if a, err = c.ask(v); err != nil {
			return err.Error()
		}
		return "<nil>"
	})
	return a
}

// onB is a check by a chain that is not halted.
func (c *savedCluster) onB(m message.Message) api.Check {
	check := checkOf(m, api.CrossSafe)
	check.Executing.ChainID = c.B.ID
	return check
}

func (c *savedCluster) ask(v *node) (a savedAnswers, _ error) {
	ctx, errs := c.t.Context(), make([]error, 4)
	var gate api.Gate
	a.Notices, errs[0] = v.client.Notices(ctx, 0)
	a.Halts, errs[1] = v.client.Halts(ctx)
	a.Keys, errs[2] = v.admin.Keys(ctx)
	gate, errs[3] = v.client.Gate(ctx, c.C.ID)
	a.Rebuild = gate.Rebuild
	for _, b := range []*block{c.fallen, c.forger, c.top} {
		report, err := v.client.BlockByHash(ctx, b.Chain.ID, b.Hash)
		if len(report.UnpostedSources) == 0 {
			report.UnpostedSources = nil // Release de916af3 had no such field.
		}
		a.Blocks, errs = append(a.Blocks, report), append(errs, err)
	}
	if a.Blocks[2].Level < api.CrossSafe {
		errs = append(errs, errors.New("it does not vouch for the posted block yet"))
	}
	for _, b := range []*block{c.archived, c.last, c.top} {
		a.Checks = append(a.Checks, v.ask(c.onB(b.Message(0))), v.ask(c.onB(forged(b.Message(0)))))
	}
	for _, answer := range a.Checks {
		if !strings.Contains(answer, "valid ") {
			errs = append(errs, errors.New(answer))
		}
	}
	return a, errors.Join(errs...)
}

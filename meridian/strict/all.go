package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// These paths are from the project's root, where `make promises` runs.
const (
	listFile  = "meridian/strict/promises-checked.md"
	workloads = "meridian/strict/workloads"
)

const promiseCount = 93

// What each kind of run takes, in tenths of a core.
const sceneCost, operatorCost, chaosCost, workloadCost, floodCost, peakCost = 6, 7, 20, 27, 50, 80
const peakWithAgentsCost = 150

// A job plays one run into a folder, and judges it.
type job struct {
	name string
	cost int64
	play func(dir string, log io.Writer) (findings, error)
}

type campaign struct {
	bin, out string
	seed     uint64

	mu      sync.Mutex
	results map[string]findings
	failed  []string // the jobs that gave no record to judge
}

func all(args []string) error {
	c := &campaign{bin: filepath.Dir(must(os.Executable())), results: map[string]findings{}}
	flags := flag.NewFlagSet("strict all", flag.ExitOnError)
	flags.Uint64Var(&c.seed, "seed", 1_000_000+rand.Uint64N(900_000_000), "the first seed; by default a new one")
	size := flags.Int("size", 1, "how many times over to play the runs that are drawn from a seed")
	cores := flags.Int64("cores", int64(runtime.NumCPU()), "how many cores to keep busy")
	only := flags.String("only", "", "a regular expression for the names of the runs to play")
	flags.StringVar(&c.out, "out", "", "a new folder for the records (default runs/promises-SEED)")
	if err := flags.Parse(args); err != nil {
		return err
	}
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	titles, err := readPromises(listFile)
	if err != nil {
		return err
	}
	c.out = cmp.Or(c.out, fmt.Sprint("runs/promises-", c.seed))
	if err := errors.Join(os.MkdirAll(filepath.Dir(c.out), 0o755), os.Mkdir(c.out, 0o755)); err != nil {
		return err
	}
	jobs := slices.DeleteFunc(c.jobs(*size, *cores), func(j job) bool { return !chosen.MatchString(j.name) })
	if len(jobs) == 0 {
		return errors.New("no run has such a name")
	}
	fmt.Printf("Playing %d runs on %d cores, from seed %d, into %s.\n", len(jobs), *cores, c.seed, c.out)
	c.playAll(jobs, 10*max(1, *cores))
	report := must(os.Create(filepath.Join(c.out, "report.txt")))
	defer report.Close()
	out := io.MultiWriter(os.Stdout, report)
	planted := c.plantLies(*only == "", out)
	return errors.Join(planted, c.report(titles, out))
}

// jobs lists the runs, the longest first. Each seed is used once for each kind.
func (c *campaign) jobs(size int, cores int64) (jobs []job) {
	seeds := func(count int, add func(seed uint64)) {
		for i := range count * size {
			add(c.seed + uint64(i))
		}
	}
	if 10*cores >= peakCost {
		jobs = append(jobs, c.workload("peak-faults", c.seed, peakCost))
	}
	if 10*cores >= peakWithAgentsCost {
		jobs = append(jobs, c.workload("peak-all-faults", c.seed, peakWithAgentsCost, "--agents"))
		jobs = append(jobs, c.workload("peak-all-faults", c.seed+1, peakWithAgentsCost, "--agents", "--json"))
	}
	seeds(1, func(seed uint64) {
		jobs = append(jobs, c.workload("validators", seed, workloadCost), c.workload("settlement", seed, workloadCost), c.workload("five", seed, workloadCost))
		jobs = append(jobs, c.workload("isolation", seed, floodCost), c.workload("words", seed, workloadCost))
		jobs = append(jobs, c.workload("words", seed+uint64(size), workloadCost, "--agents", "--announce-rewinds=false"))
		jobs = append(jobs, c.workload("words", seed+2*uint64(size), workloadCost, "--agents", "--json"))
		jobs = append(jobs, c.workload("validators", seed+uint64(size), workloadCost, "--json"))
		jobs = append(jobs, c.workload("derived", seed, workloadCost, "--agents"), c.workload("routes", seed, workloadCost))
	})
	seeds(1, func(seed uint64) { jobs = append(jobs, c.machines(seed)...) })
	seeds(4, func(seed uint64) { jobs = append(jobs, c.scene(fmt.Sprint("operations-", seed), operatorCost)) })
	seeds(6, func(seed uint64) { jobs = append(jobs, c.scene(fmt.Sprint("storm-", seed), sceneCost)) })
	seeds(2, func(seed uint64) {
		jobs = append(jobs, c.scene(fmt.Sprint("stock-", seed), operatorCost))
		jobs = append(jobs, c.scene(fmt.Sprint("features-", seed), operatorCost))
	})
	// Chaos gives derived chains to the odd seeds.
	seeds(3, func(seed uint64) { jobs = append(jobs, c.chaos(2*seed, seed%3 != 0)) })
	seeds(2, func(seed uint64) { jobs = append(jobs, c.chaos(2*seed+1, seed%2 != 0)) })
	jobs = append(jobs, job{"probes", sceneCost, c.probes}, job{"readme", chaosCost, readme})
	for _, s := range slices.Concat(furtherScenes, operatorScenes) {
		if s.name == "upgrade" && os.Getenv(formerVariable) == "" {
			fmt.Println("Left out upgrade: it needs an earlier release's program in " + formerVariable + ".")
			continue
		}
		cost := int64(operatorCost)
		if s.name == "stream" {
			cost = floodCost
		}
		jobs = append(jobs, c.scene(s.name, cost))
	}
	for _, s := range scenes {
		jobs = append(jobs, c.scene(s.name, sceneCost))
	}
	return jobs
}

func (c *campaign) chaos(seed uint64, agents bool) job {
	return job{fmt.Sprint("chaos-", seed), chaosCost, func(dir string, log io.Writer) (findings, error) {
		return c.meridian(dir, log, "chaos", fmt.Sprint("--seed=", seed), fmt.Sprint("--agents=", agents))
	}}
}

// machines lists the runs with the faults of a whole machine, and says which it must leave out.
func (c *campaign) machines(seed uint64) []job {
	jobs := []job{c.workload("machines-packets", seed, workloadCost), c.workload("machines-slow-disk", seed, workloadCost)}
	if os.Geteuid() == 0 {
		jobs = append(jobs, c.workload("machines-power-and-room", seed, workloadCost))
	} else {
		fmt.Println("Left out machines-power-and-room: it mounts file systems, so it needs root.")
	}
	if os.Getenv("BELAY_BIN") == "" {
		jobs = append(jobs, c.workload("machines-clocks", seed, workloadCost, "--belay", filepath.Join(c.bin, "belay-wrong-clock")))
	} else {
		fmt.Println("Left out machines-clocks: the clock of BELAY_BIN cannot be set wrong.")
	}
	return jobs
}

func (c *campaign) command(log io.Writer, program string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(c.bin, program), args...)
	if belay := os.Getenv("BELAY_BIN"); belay != "" && program == "meridian" {
		command.Args = append(command.Args, "--belay", belay)
	}
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (c *campaign) scene(name string, cost int64) job {
	return job{name, cost, func(dir string, log io.Writer) (findings, error) {
		played := c.command(log, "strict", "play", name, dir).Run()
		f, err := judgeFolder(dir, log)
		f.putDownLateness(markedScenes[name])
		return f, errors.Join(played, err)
	}}
}

// reseed copies a workload to beside a run's folder, with another seed.
func reseed(workload string, seed uint64, dir string) (path string, err error) {
	text, err := os.ReadFile(filepath.Join(workloads, workload+".yaml"))
	if err != nil {
		return "", err
	}
	return dir + ".yaml", os.WriteFile(dir+".yaml", regexp.MustCompile(`(?m)^seed: .*`).ReplaceAll(text, fmt.Append(nil, "seed: ", seed)), 0o644)
}

func (c *campaign) workload(name string, seed uint64, cost int64, flags ...string) job {
	return job{fmt.Sprint(name, "-", seed), cost, func(dir string, log io.Writer) (findings, error) {
		path, err := reseed(name, seed, dir)
		if err != nil {
			return nil, err
		}
		return c.meridian(dir, log, append([]string{"run", path}, flags...)...)
	}}
}

// meridian has both its own judge and this checker judge a run. A run that is not valid counts for what it broke, and then fails.
func (c *campaign) meridian(dir string, log io.Writer, args ...string) (findings, error) {
	_ = c.command(log, "meridian", append(args, "--out", dir)...).Run() // Its report says what went wrong, if it got that far.
	f, err := judgeFolder(dir, log)
	derived := errors.Is(err, errDerived)
	if derived {
		f = findings{}
	} else if err != nil {
		return nil, err
	}
	err = f.addReport(filepath.Join(dir, "report.json"))
	held := f.failure() == nil
	for rule, applies := range map[string]bool{
		ruleOnStream:    !slices.Contains(args, "--json"),
		ruleInJSON:      slices.Contains(args, "--json"),
		ruleWithAgents:  slices.Contains(args, "--agents") || slices.Contains(args, "--agents=true"),
		ruleWithDerived: derived,
	} {
		if applies && (err == nil || !held) {
			f.broke(rule, held)
		}
	}
	return f, err
}

// judgesRules gives the promises that each rule of meridian's judge tests, as the list has them.
var judgesRules = map[string]string{
	"safe-only-if-posted": "P1 P15", "cross-unsafe-only-if-supported": "P9 P16", "finalized-never-falls": "P2", "fall-has-notice": "P3 P26",
	"notices-same-and-gapless": "P18", "notices-served": "P17", "notice-has-a-time": "P18", "chain-told": "P4 P20 P21", "fall-reported": "P4",
	"no-late-valid": "P22", "not-valid-after-waiting": "P32", "only-fallen-blocks": "P8", "true-of-one-moment": "P24", "rebuild-point": "P8",
	"reappeared-log": "P19 P25", "valid-only-if-true": "P27", "not-valid-after-notice": "P11 P28", "not-valid-if-cut-off": "P5",
	"not-valid-if-chain-silent": "P29", "invalid-only-if-false": "P30", "agreed-level": "P11 P31", "not-valid-while-halted": "P34",
	"no-seal-while-halted": "P6", "halt-reported": "P7", "survives-restart": "P7 P13", "agrees-with-truth": "P38", "keeps-up": "P9 P35 P38",
	"valid-only-if-nodes-concur": "P46", "level-only-if-nodes-concur": "P46", "made-up-log-never-valid": "P46", "no-false-notice": "P45 P47",
	"no-retry-for-a-spare-node": "P45", "frozen-nodes-keep-nothing-valid": "P22", "void-only-if-asked": "P52", "abandon-only-if-silent": "P51",
	"no-rebuild-for-an-abandon": "P51", "halt-in-a-flood": "P53", "notice-in-a-flood": "P53", "sequencers-checks-in-a-flood": "P53",
	"no-retry-for-another-chain": "P54", "chains-keep-sealing": "P54", "no-retry-for-a-slow-validator": "P53",
	"no-notice-for-a-doubt": "P8 P48 P49", "replicas-alone-keep-nothing-valid": "P22 P45",
	"route-level": "P77", "route-age": "P77", "only-that-is-halted": "P77",
	"unsent-within-300-ms": "P4 P50 P72", "announcement-reply-true": "P50",
}

const (
	ruleSpeed  = "P10 check p99 is at most 50 ms at the brief's load"
	ruleMemory = "P55 under load and floods, memory stays within its bound"
	ruleReadme = "P69 the README's console lines give what it shows"

	// These count whole runs.
	ruleOnStream    = "P70 a whole run keeps every promise, with its checks on the stream"
	ruleInJSON      = "P70 a whole run keeps every promise, with its checks in JSON"
	ruleWithAgents  = "P73 a whole run keeps every promise, with agents"
	ruleWithDerived = "P74 a whole run keeps every promise, with derived chains"
)

func (f findings) addReport(path string) error {
	var report struct {
		Name           string
		InvalidBecause []string         `json:"invalid_because"`
		SpeedKept      bool             `json:"speed_kept"`
		MemoryMB       float64          `json:"validator_memory_mb"`
		OpenBugs       map[string]int64 `json:"open_bugs"`
		Promises       map[string]struct {
			Rules map[string]struct{ Examined, Violations int64 }
		}
	}
	text, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(text, &report)); err != nil {
		return err
	}
	for _, promise := range report.Promises {
		for name, counts := range promise.Rules {
			t := f.of(cmp.Or(judgesRules[name], "P12") + " meridian's judge: " + name)
			t.examined, t.broken = counts.Examined, counts.Violations
		}
	}
	for bug, breaches := range report.OpenBugs {
		f.of(judgesRules["chain-told"]+" meridian's judge: chain-told").putDown(bug, breaches) // Its report gives no rule.
	}
	if report.MemoryMB > 0 {
		f.broke(ruleMemory, report.MemoryMB <= memoryBoundMB)
	}
	if strings.HasPrefix(report.Name, "peak-") {
		f.broke(ruleSpeed, report.SpeedKept)
	}
	if len(report.InvalidBecause) > 0 {
		return fmt.Errorf("the run is not valid: %s", strings.Join(report.InvalidBecause, "; "))
	}
	return nil
}

// probes runs probes.py against a small network, and reads its lines, such as "held   P36 a resume lifts it".
func (c *campaign) probes(dir string, log io.Writer) (findings, error) {
	path, err := reseed("probes", c.seed, dir)
	if err != nil {
		return nil, err
	}
	up := c.command(log, "meridian", "up", path, "--dir", dir)
	if err := up.Start(); err != nil {
		return nil, err
	}
	defer func() { _, _ = up.Process.Signal(os.Interrupt), up.Wait() }()
	for range 600 {
		if _, err := os.Stat(filepath.Join(dir, "endpoints.json")); err == nil {
			break
		}
		time.Sleep(100 * ms)
	}
	time.Sleep(20 * sec) // until the chains have blocks with messages
	said, err := exec.Command("meridian/strict/probes.py", dir, filepath.Join(c.bin, "meridian")).CombinedOutput()
	fmt.Fprintf(log, "%s", said)
	f := findings{}
	for _, line := range regexp.MustCompile(`(?m)^(held|BROKEN) +((?:P\d+ )+)`).FindAllSubmatch(said, -1) {
		f.broke(string(line[2])+"probes.py", string(line[1]) == "held")
	}
	if !bytes.Contains(said, []byte("All probes were made.")) {
		return f, fmt.Errorf("probes.py did not finish: %w", err)
	}
	return f, nil
}

// readme runs the test that types the README's console lines into a shell, beside the demo.
func readme(_ string, log io.Writer) (findings, error) {
	said, err := exec.Command("go", "test", "-v", "-count", "1", "-run", "^TestREADME$", "./test/e2e").CombinedOutput()
	fmt.Fprintf(log, "%s", said)
	f, passed := findings{}, bytes.Contains(said, []byte("--- PASS: TestREADME "))
	if !passed && !bytes.Contains(said, []byte("--- FAIL: TestREADME ")) {
		return f, errors.Join(errors.New("TestREADME did not run"), err)
	}
	f.broke(ruleReadme, passed)
	return f, nil
}

func (c *campaign) playAll(jobs []job, budget int64) {
	free := semaphore.NewWeighted(budget)
	var group sync.WaitGroup
	for _, j := range jobs {
		must(0, free.Acquire(context.Background(), min(j.cost, budget)))
		group.Go(func() {
			defer free.Release(min(j.cost, budget))
			c.playOne(j)
		})
		time.Sleep(300 * ms) // Starting is what costs most.
	}
	group.Wait()
}

func (c *campaign) playOne(j job) {
	dir := filepath.Join(c.out, j.name)
	log := must(os.Create(dir + ".txt"))
	defer log.Close()
	f, err := j.play(dir, log)
	f.print(log)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.results[j.name] = f; err != nil {
		c.failed = append(c.failed, j.name)
	}
	outcome := "held"
	if err = errors.Join(err, f.failure()); err != nil {
		outcome = strings.ReplaceAll(err.Error(), "\n", "; ") + f.verdict()
	}
	fmt.Printf("%s  %-26s %s\n", time.Now().Format(time.TimeOnly), j.name, outcome)
}

// plantLies shows that the rules can fail. It needs the records of a whole campaign.
func (c *campaign) plantLies(whole bool, out io.Writer) error {
	if !whole {
		return nil
	}
	dirs := []string{filepath.Join(c.out, fmt.Sprint("validators-", c.seed)), filepath.Join(c.out, "control"), filepath.Join(c.out, "return")}
	for _, kind := range []string{"routes-", "features-", "stock-"} {
		dirs = append(dirs, filepath.Join(c.out, fmt.Sprint(kind, c.seed)))
	}
	for _, s := range slices.Concat(furtherScenes, operatorScenes) {
		if c.results[s.name] != nil && !slices.Contains(c.failed, s.name) {
			dirs = append(dirs, filepath.Join(c.out, s.name))
		}
	}
	fmt.Fprintln(out, "\nLies that were planted in these records:")
	return plant(dirs, out)
}

// readPromises returns the text of each promise, from P1.
func readPromises(path string) (texts []string, err error) {
	page, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for _, found := range regexp.MustCompile(`(?m)^\d+\. \*\*P\d+\*\* (.*)`).FindAllSubmatch(page, -1) {
		texts = append(texts, string(found[1]))
	}
	if len(texts) != promiseCount {
		return nil, fmt.Errorf("%s has %d promises, and not %d", path, len(texts), promiseCount)
	}
	return texts, nil
}

func (c *campaign) report(titles []string, out io.Writer) (failure error) {
	sum := findings{}
	for _, f := range c.results {
		sum.add(f)
	}
	fmt.Fprintln(out)
	sum.print(out)
	fmt.Fprintln(out)
	for i, title := range titles {
		word, detail := "not examined", ""
		if t := sum.about(i + 1); t.broken > 0 {
			word, detail = "BROKEN", fmt.Sprintf("%d of %d, in %s", t.broken, t.examined, strings.Join(c.breakers(i+1), ", "))
		} else if t.examined > 0 {
			word, detail = "held", fmt.Sprint(t.examined, " times")
		}
		fmt.Fprintf(out, "P%-3d %-13s %-60.60s  %s\n", i+1, word, title, detail)
	}
	c.countRuns(out)
	fmt.Fprintf(out, "\nThe seeds began at %d. The evidence is in %s.\n", c.seed, c.out)
	if len(c.failed) > 0 {
		failure = fmt.Errorf("these runs failed: %s", strings.Join(c.failed, ", "))
	}
	return errors.Join(failure, sum.failure())
}

// countRuns says how many runs held, and how each of the others failed.
func (c *campaign) countRuns(out io.Writer) {
	held := 0
	fmt.Fprintln(out)
	for _, name := range slices.Sorted(maps.Keys(c.results)) {
		switch f := c.results[name]; {
		case slices.Contains(c.failed, name):
			fmt.Fprintf(out, "%-30s gave no valid record\n", name)
		case f.failure() != nil:
			fmt.Fprintf(out, "%-30s %v%s\n", name, f.failure(), f.verdict())
		default:
			held++
		}
	}
	fmt.Fprintf(out, "%d of %d runs held.\n", held, len(c.results))
}

func (c *campaign) breakers(promise int) (names []string) {
	for name, f := range c.results {
		if f.about(promise).broken > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

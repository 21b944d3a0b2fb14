package raftlog

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

var (
	stressRounds = flag.Int("rounds", 5, "rounds of faults in TestKillsAndWrongDisks")
	stressSeed   = flag.Uint64("seed", 1, "seed of the faults in TestKillsAndWrongDisks")
)

func TestKillsAndWrongDisks(t *testing.T) {
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			all := newProcesses(t, voters, 1)
			s := stress{t: t, random: rand.New(rand.NewPCG(*stressSeed, uint64(voters))), voters: all[:voters], drawn: map[string]int{}}
			for _, p := range s.voters {
				s.oldDisks = append(s.oldDisks, []string{copyDisk(t, p.Dir)})
			}
			launch(all...)
			ctx, cancel := context.WithCancel(context.Background())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			for _, p := range all {
				clients.Go(func() { s.write(ctx, p) })
			}
			s.ledger.audit(all...)
			var slowest time.Duration
			for round := range *stressRounds {
				s.ledger.append(all[voters], fmt.Sprint("round", round))
				s.round()
				healed := time.Now()
				s.ledger.audit(all...)
				slowest = max(slowest, time.Since(healed))
			}
			cancel()
			clients.Wait()
			s.ledger.audit(all...)
			t.Logf("%d rounds, %d acknowledged writes, none lost; slowest return and audit %v; %v",
				*stressRounds, len(s.ledger.records), slowest.Round(time.Millisecond), s.drawn)
		})
	}
}

type stress struct {
	t        *testing.T
	random   *rand.Rand
	voters   []*process
	oldDisks [][]string
	drawn    map[string]int
	ledger   ledger
}

// write appends, reads and saves checkpoints through one validator. Errors are expected; wrong answers are not.
func (s *stress) write(ctx context.Context, p *process) {
	for n := 1; sleep.For(ctx, 10*time.Millisecond); n++ {
		record := fmt.Sprintf("%s.%x", p.Voter.Name, n)
		if index, err := tell[uint64](ctx, p, "append", record); err == nil {
			s.ledger.add(s.t, index, record)
		}
		acknowledged := s.ledger.last()
		if latest, err := tell[uint64](ctx, p, "latest", ""); err == nil && latest < acknowledged {
			s.t.Errorf("%s says that the log ends at %d, after %d was acknowledged", p.Voter.Name, latest, acknowledged)
		}
		if n%100 == 0 {
			_, _ = tell[uint64](ctx, p, "checkpoint", 256<<10)
		}
	}
}

func (s *stress) dawdle() { time.Sleep(time.Duration(s.random.IntN(250)) * time.Millisecond) }

// round begins with every voter voting, so each write is on a majority of the disks. It
// lets one voter fall behind, kills any number, and spoils the disks of a minority.
func (s *stress) round() {
	laggard := s.voters[s.random.IntN(len(s.voters))]
	laggard.signal(syscall.SIGSTOP)
	s.dawdle()
	order := s.random.Perm(len(s.voters))[:1+s.random.IntN(len(s.voters))]
	var victims []*process
	for _, i := range order {
		victims = append(victims, s.voters[i])
	}
	kill(victims...)
	s.drawn[fmt.Sprint("kill ", len(victims))]++
	laggard.signal(syscall.SIGCONT)
	for _, p := range victims {
		if diskLogOf(s.t, p.config()) == nil {
			s.t.Errorf("%s was only killed, but its log counts as damaged", p.Voter.Name)
		}
	}
	for _, i := range order[:min(len(order), len(s.voters)/2)] {
		s.spoil(i)
	}
	s.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	for _, p := range victims {
		s.dawdle()
		p.start()
	}
	if s.random.IntN(2) == 0 { // likely in the middle of a rejoin or a bootstrap
		s.dawdle()
		again := s.voters[s.random.IntN(len(s.voters))]
		kill(again)
		again.start()
		s.drawn["kill again"]++
	}
}

func (s *stress) spoil(i int) {
	p, kept := s.voters[i], s.oldDisks[i]
	if s.oldDisks[i] = append(kept, copyDisk(s.t, p.Dir)); len(kept) == 4 {
		defer os.RemoveAll(kept[1])
		s.oldDisks[i] = append([]string{kept[0]}, s.oldDisks[i][2:]...) // the founding mark stays
	}
	disk := []string{"old", "old", "empty", "damaged"}[s.random.IntN(4)]
	p.note("%s disk", disk)
	s.drawn[disk]++
	switch disk {
	case "old":
		swapDisk(s.t, p.Dir, kept[s.random.IntN(len(kept))])
	case "empty":
		swapDisk(s.t, p.Dir, "")
	case "damaged":
		scribble(s.t, p.Dir, rand.New(rand.NewPCG(s.random.Uint64(), 0)))
	}
}

// scribble overwrites some bytes in about half of a folder's files.
func scribble(t testing.TB, dir string, random *rand.Rand) {
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || random.IntN(2) == 0 {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		for range 1 + random.IntN(20) {
			data[random.IntN(min(len(data), 200_000))] = byte(random.Uint32())
		}
		return os.WriteFile(path, data, 0o600)
	}))
}

func TestRejoinBesideAPausedVoter(t *testing.T) {
	all := newProcesses(t, 5, 1)
	launch(all...)
	var l ledger
	l.audit(all...)
	all[0].signal(syscall.SIGSTOP) // the leader, most likely
	l.append(all[5], "a")
	kill(all[1])
	all[1].start()
	l.audit(all[1:]...)
	all[0].signal(syscall.SIGCONT)
	l.audit(all...)
}

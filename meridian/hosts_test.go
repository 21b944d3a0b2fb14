package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/gather"
	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/test/loopback"
)

const spreadWorkload = `
duration: 30s
network: {chains: 3}
settlement: {block_time: 2s, batch_interval: 6s, finality_delay: 8s}
checks: {min_level: {cross-unsafe: 0.9, cross-safe: 0.1}}
events:
  - {at: 5s, do: rollback, chain: 1, depth: 2}
  - {at: 7s, do: kill, node: leader, for: 2s, disk: empty}
  - {at: 24s, do: halt, for: 3s}
`

// Loopback addresses stand in for four machines, one of which is lost for a while.
func TestARunAcrossMachinesSurvivesTheLossOfOne(t *testing.T) {
	t.Parallel()
	dir, subnet := meridiantest.Folder(t), loopback.Subnet(t)
	hosts := filepath.Join(dir, "hosts.yaml")
	if err := os.WriteFile(hosts, fmt.Appendf(nil,
		"{validators: [%[1]s1, %[1]s2, %[1]s3], chains: [%[1]s4, %[1]s1], entry_points: [%[1]s4], settlement: %[1]s4, clock_error: 1ms}", subnet), 0o644); err != nil {
		t.Fatal(err)
	}
	succeed(t, "help") // so that the programs are built before the start is fixed
	workload, start := workloadFile(t, spreadWorkload), time.Now().Add(15*time.Second).Truncate(time.Second)
	folders, machines := make([]string, 4), make([]*exec.Cmd, 4)
	boot := func(i int) {
		folders[i] = filepath.Join(dir, fmt.Sprint(i))
		machines[i], _ = background(t, "run", workload, "--out", folders[i], "--supervise", "--gather",
			"--hosts", hosts, "--host", fmt.Sprint(subnet, i+1), "--start", fmt.Sprint(start.Unix()))
	}
	for i := range machines {
		boot(i)
	}
	time.Sleep(time.Until(start.Add(16 * time.Second)))
	_, _ = machines[2].Process.Kill(), machines[2].Wait()
	time.Sleep(2 * time.Second)
	boot(2)
	for i, machine := range machines {
		if err := machine.Wait(); err != nil {
			t.Fatalf("machine %d: %v", i, err)
		}
	}
	t.Log(succeed(t, append([]string{"judge", "--out", dir}, folders...)...))
	wantAllKept(t, dir)
	wantAllKept(t, folders[3]) // settlement's machine, which has gathered and judged by itself
	var links []gather.Link
	if readJSON(t, filepath.Join(folders[3], "links.json"), &links); len(links) != 3 || links[0].MBPerSecond == 0 || links[0].RoundTripMS == 0 {
		t.Errorf("the links to the other machines: %v", links)
	}
}

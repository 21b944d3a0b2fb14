package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// pod plays one of deploy/kubernetes.yaml, with a loopback address and folders of its own.
type pod struct {
	t       *testing.T
	env     []string
	volumes string
	served  *process
}

func newPod(t *testing.T, name, host, secret string) *pod {
	text, err := os.ReadFile("../../deploy/kubernetes.yaml")
	must(t, err)
	var variables []struct{ Name, Value string }
	path, err := yaml.PathString("$.spec.template.spec.containers[0].env")
	statefulSet := text[strings.LastIndex(string(text), "\n---\n"):]
	must(t, errors.Join(err, path.Read(bytes.NewReader(statefulSet), &variables)))
	p := &pod{t: t, volumes: t.TempDir()}
	here := strings.NewReplacer("/etc/belay", secret, "/var/lib/belay", p.volumes, "0.0.0.0", host, "127.0.0.1", host)
	for _, v := range variables {
		if v.Name != "GOMAXPROCS" { // Only Kubernetes knows what a pod has requested.
			p.env = append(p.env, v.Name+"="+cmp.Or(here.Replace(v.Value), name))
		}
	}
	return p
}

func (p *pod) start() { p.served = launchWith(p.t, p.env, "serve") }

func (p *pod) loseData() {
	must(p.t, p.served.Process.Kill())
	p.served.wait()
	must(p.t, os.RemoveAll(filepath.Join(p.volumes, "data")))
}

func (p *pod) exec(want outcome, args ...string) {
	p.t.Helper()
	eventually.Succeeds(p.t, func() error { return want.mismatchOf(launchWith(p.t, p.env, args...)) })
}

func TestPodsAreFoundedOnEmptyVolumesAndNeverAgain(t *testing.T) {
	t.Parallel()
	dir, hosts := filepath.Join(t.TempDir(), "cluster"), []string{loopback.Host(t), loopback.Host(t), loopback.Host(t)}
	outcome{0, "is ready"}.of(t, newNetwork(t).initArgs(dir, "--voter", strings.Join(hosts, ","))...)
	outcome{0, "kubectl create secret"}.of(t, "init", "kubernetes", dir)
	secret := filepath.Join(dir, "kubernetes", "secret")
	mounted, _ := os.ReadDir(secret)
	var pods []*pod
	for i, host := range hosts {
		pods = append(pods, newPod(t, fmt.Sprint("validator-", i), host, secret))
		pods[i].start()
	}
	for _, p := range pods {
		p.exec(outcome{exitAttention, "no voter has a log"}, "members")
	}

	// One is founded after a stop, and the others as they run.
	must(t, pods[0].served.Process.Kill())
	pods[0].served.wait()
	pods[0].exec(outcome{0, "is a founder"}, "found")
	pods[0].start()
	for _, p := range pods[1:] {
		p.exec(outcome{0, "is a founder"}, "found")
	}
	for _, p := range pods {
		p.exec(outcome{0, "HALT OF"}, "halts")
		eventually.Succeeds(t, func() error {
			note, err := os.ReadFile(filepath.Join(p.volumes, "memory", "belay.yaml.memory"))
			return expect(bytes.Contains(note, []byte(`"Histories":[`)), "the memory has %s: %v", note, err)
		})
	}
	if now, _ := os.ReadDir(secret); len(now) != len(mounted) {
		t.Errorf("the pods have written beside their configuration: %v", now)
	}

	for _, p := range pods {
		p.loseData()
		must(t, outcome{exitFailed, "has known a cluster"}.mismatchOf(launchWith(t, p.env, "found")))
	}
	must(t, os.RemoveAll(filepath.Join(pods[0].volumes, "memory")))
	for _, p := range pods {
		p.start()
	}
	pods[0].exec(outcome{exitAttention, "no voter has a log"}, "members")
	must(t, outcome{exitFailed, "has known a cluster"}.mismatchOf(launchWith(t, pods[0].env, "found")))
}

// Both volumes may only be unmounted, or new, and the configuration beside them shows nothing.
func TestALoneValidatorWithAMemoryDirFoundsNothingByItself(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	cfg := load(t, path)
	cfg.MemoryDir = filepath.Join(t.TempDir(), "memory")
	save(t, path, cfg)
	served := launch(t, "serve", "--config", path)
	eventually.Succeeds(t, func() error {
		return expect(strings.Contains(served.said.String(), "run `belay found`"), "it said: %s", served.said.String())
	})
	served.wait()
	outcome{0, "is a founder"}.of(t, "found", "--config", path)
	background(t, "serve", "--config", path)
	outcome{0, "HALT OF"}.eventuallyOf(t, "halts", "--config", path)
}

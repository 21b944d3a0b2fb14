package cluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
)

// A name that was removed cannot vote again. So the only way to have a disk from when
// one voter was a quorum by itself is to found the cluster with that one, and keep a copy.

var laterVoters = regexp.MustCompile(`(?m)^ *- name: validator-[1-9]\n +peer: .*\n`)

func (c *Cluster) leaveOneFounder() error {
	path := filepath.Join(c.Voters[0].dir, "belay.yaml")
	config, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, v := range c.Voters[1:] {
		err = errors.Join(err, v.EmptyDisk())
	}
	return errors.Join(err, os.Rename(path, path+".grown"), os.WriteFile(path, laterVoters.ReplaceAll(config, nil), 0o600))
}

// Grow keeps the first voter's disk, makes voters of the others, and has its configuration name them.
func (c *Cluster) Grow() error {
	first := c.Voters[0]
	err := errors.Join(first.CopyDisk(), os.Rename(first.data()+".old", first.data()+".alone"))
	for _, v := range c.Voters[1:] {
		err = errors.Join(err, first.Command("members", "add", v.Name))
	}
	path := filepath.Join(first.dir, "belay.yaml")
	return errors.Join(err, os.Rename(path+".grown", path))
}

// DiskFromAlone gives the first voter the disk that [Cluster.Grow] kept.
func (v *Validator) DiskFromAlone() error {
	return errors.Join(os.RemoveAll(v.data()), exec.Command("cp", "-a", "--sparse=always", v.data()+".alone", v.data()).Run())
}

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/store"
)

// startStore runs an S3 server on the scene's loopback addresses, and returns the flags that make it the archive.
func (o *operator) startStore() (flags []string) {
	bin, address, credentials := filepath.Dir(o.self), o.subnet+".91:9000", filepath.Join(o.dir, "credentials")
	must(0, os.WriteFile(credentials, []byte(store.Credentials), 0o600))
	o.do(func() {
		o.commands["store"] = []string{
			filepath.Join(bin, "meridian"), "store", "--server", filepath.Join(bin, "versitygw"),
			"--dir", filepath.Join(o.dir, "store"), "--listen", address, "--delay", "30ms",
		}
		o.start("store")
	})
	return []string{
		"--archive", "s3://" + store.Bucket, "--archive-endpoint", "http://" + address,
		"--archive-region", store.Region, "--archive-credentials", credentials,
	}
}

// textOfNotices returns all the notices that a method gives, without the mark that a restore puts on them.
func (o *operator) textOfNotices(v int, method string) string {
	var notices []api.Notice
	o.insist(ruleAdmin, method, func() error {
		r, _, _ := request[[]api.Notice](o.world, v, sec, method, []any{"0x0"})
		if len(r) != 1 || r[0].Result == nil || len(*r[0].Result) == 0 {
			return fmt.Errorf("%s gives none", o.names[v])
		}
		notices = *r[0].Result
		return nil
	})
	for i := range notices {
		notices[i].BeforeRestore = false
	}
	return string(must(json.Marshal(notices)))
}

func tryLogCopy(o *operator) {
	o.archiveFlags = o.startStore()
	o.warmUp()
	backup := o.backUp()
	o.paused("store", o.moveOn)
	o.newDisks(o.seats[1])
	o.moveOn()
	o.leaveMarks()
	o.stopEverything()
	told, cursor, all := o.textOfNotices(0, "belay_notices"), o.latestNotice(), o.running()
	time.Sleep(sec) // "The log is copied to a configured store within a second."
	back := o.kill(all...)
	o.wipe(all...)
	// The record names no backup, so the rules excuse the loss of nothing.
	o.goBack("", cursor, func() {
		defer back()
		o.command(ruleCommands, o.seats[0], "restore", filepath.Join(o.dir, backup), "--yes")
	}, nil)
	for _, v := range all {
		o.expect(ruleCopied, o.names[v]+"'s former notices", o.textOfNotices(v, "belay_formerNotices"), told)
	}
	o.rollBackUnposted(2)
}

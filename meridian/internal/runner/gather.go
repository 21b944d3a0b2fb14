package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/meridian-network/belay/meridian/internal/gather"
	"github.com/meridian-network/belay/meridian/internal/history"
)

const (
	gatherPort     = firstFixedPort - 1
	gatherPatience = 3 * time.Minute
)

// Gather follows [Run] on every machine of a run, and brings their histories and logs into the
// folder on settlement's machine. It reports whether this is that machine.
func Gather(ctx context.Context, o Options) (here bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	ip, errIP := resolve(o.Hosts.Settlement)
	token, errToken := os.ReadFile(filepath.Join(o.Dir, secretFile))
	if err := errors.Join(errIP, errToken); err != nil {
		return false, err
	}
	receiver := net.JoinHostPort(ip, strconv.Itoa(gatherPort))
	if o.Host == o.Hosts.Settlement {
		return true, o.receiveHistories(ctx, receiver, string(token))
	}
	files, err := evidence(o.Dir)
	if err == nil {
		_, err = gather.Sender{Receiver: receiver, Token: string(token), Machine: o.Host}.Send(ctx, o.Dir, files)
	}
	return false, err
}

func (o Options) receiveHistories(ctx context.Context, address, token string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(o.Hosts.all(), func(host string) bool { return host == o.Host })
	links, errReceive := gather.Receive(ctx, listener, token, filepath.Join(o.Dir, machinesFolder), others)
	for _, link := range links {
		fmt.Fprintln(o.Progress, "gathered", link)
		if surely := math.Abs(link.ClockOffsetMS) - link.RoundTripMS/2; surely > 1000*o.Hosts.ClockError.Seconds() {
			fmt.Fprintf(o.Progress, "WARNING: that clock is off by more than clock_error, %v, so the judge may be wrong\n", o.Hosts.ClockError)
		}
	}
	text, err := json.MarshalIndent(links, "", "  ")
	return errors.Join(errReceive, err, os.WriteFile(filepath.Join(o.Dir, linksFile), append(text, '\n'), 0o644))
}

// evidence lists what is worth keeping of a machine's folder: the history, and each node's log.
func evidence(dir string) (files []string, err error) {
	patterns := []string{nodesFolder + "/*/log"}
	for _, stream := range []history.Stream{history.Facts, history.Polls, history.Checks} {
		patterns = append(patterns, historyFolder+"/*"+string(stream), nodesFolder+"/*/*"+string(stream))
	}
	for _, pattern := range patterns {
		found, errGlob := fs.Glob(os.DirFS(dir), pattern)
		files, err = append(files, found...), errors.Join(err, errGlob)
	}
	return files, err
}

package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	maxEventBytes = 1 << 16
	// injectedDiskAge is how long an injected kill waits, so that the disk copied for it is old.
	injectedDiskAge = 10 * time.Second
)

// socketIn names the socket in an open folder. The folder's own path may be too long for a socket's.
func socketIn(folder *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), socketFile)
}

// acceptInjections serves Inject, on a socket that only the folder's owner may use.
func (r *run) acceptInjections(ctx context.Context) error {
	folder, err := os.Open(r.Dir)
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, folder.Close)
	listener, err := net.Listen("unix", socketIn(folder))
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		answer, err := r.injected(ctx, io.LimitReader(request.Body, maxEventBytes))
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		_, _ = io.WriteString(w, answer)
	})}
	go func() { _ = server.Serve(listener) }() // it ends when the server is shut down
	r.tasks.Go(func() {
		<-ctx.Done()
		_ = server.Shutdown(context.Background()) // every injected event ends with ctx
	})
	return os.Chmod(r.path(socketFile), 0o600)
}

func (r *run) injected(ctx context.Context, body io.Reader) (string, error) {
	text, err := io.ReadAll(body)
	if err != nil {
		return "", err
	}
	e, err := r.Workload.ParseEvent(text)
	if err != nil {
		return "", err
	}
	if e.Every > 0 || e.Times > 1 {
		return "", errors.New("an injected event happens once: leave out every and times")
	}
	wait := max(e.At, time.Until(r.Start))
	if e.Disk == workload.DiskOld {
		wait = max(wait, injectedDiskAge)
	}
	switch record := r.fire(ctx, e, time.Now().Add(wait)); {
	case record == nil || ctx.Err() != nil:
		return "", errors.New("the network was stopped")
	case !record.TookEffect:
		return "", errors.New(record.Detail)
	default:
		return fmt.Sprintf("{%s} took effect: %s", e, record.Detail), nil
	}
}

// Inject has the network that Up runs in dir carry out an event, written as in a workload.
// It returns when the event is over, and says what it did.
func Inject(ctx context.Context, dir, event string) (string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return "", fmt.Errorf("no 'meridian up' is running there: %w", err)
	}
	defer folder.Close()
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketIn(folder))
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://meridian/", strings.NewReader(event))
	if err != nil {
		return "", err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", fmt.Errorf("no 'meridian up' answers in %s: %w", dir, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", errors.New(strings.TrimSpace(string(answer)))
	}
	return string(answer), err
}

// Note adds to the history in dir a fault that somebody else brought about, such as a partition
// between machines. It began at start, give or take slack, and names its nodes plainly.
func Note(dir, event string, start time.Time, slack time.Duration) error {
	w, err := workload.Load(filepath.Join(dir, workloadFile))
	if err != nil {
		return err
	}
	e, err := w.ParseEvent([]byte(event))
	if err != nil {
		return err
	}
	if e.CastByRole() || e.Node == "" && e.Sides == nil {
		return errors.New("only a kill, pause, partition or slow_link can be noted, and without leader or follower")
	}
	record, err := history.Create(filepath.Join(dir, historyFolder), "note")
	if err != nil {
		return err
	}
	at := func(d time.Duration) history.Time { return history.At(start.Add(d)) }
	record.Write(&history.Event{
		Do: string(e.Do), Node: string(e.Node), Disk: string(e.Disk), OneWay: e.OneWay,
		Sides: sideNames(resolveSides(e.Sides, nil, w.Nodes())),
		Start: at(-slack), Applied: at(min(slack, e.For/2)), Lifted: at(max(e.For-slack, e.For/2)), End: at(e.For + slack),
		Unplanned: true, TookEffect: true, Detail: "noted from outside",
	})
	return record.Close()
}

// Package gather brings the histories of a run's machines to one of them, to be judged there.
// On the way it measures each machine's link to that one, which belongs beside any figure of the run.
//
//	GET /clock           the receiver's time, in Unix nanoseconds
//	PUT /noise           a body that is thrown away, to time the link
//	PUT /machines/NAME   a tar file of the machine's history and logs
package gather

import (
	"archive/tar"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// linkHeader carries a [Link] in JSON, with the files.
const linkHeader = "Meridian-Link"

// Link is what a machine measured of its way to the receiver.
type Link struct {
	Machine string `json:"machine"`
	// RoundTripMS is the quickest of several. ClockOffsetMS is how far the machine's clock
	// is ahead of the receiver's, give or take half of that.
	RoundTripMS   float64 `json:"round_trip_ms"`
	ClockOffsetMS float64 `json:"clock_offset_ms"`
	// MBPerSecond is for one stream.
	MBPerSecond float64 `json:"mb_per_second"`
}

// String describes the link in a line.
func (l Link) String() string {
	return fmt.Sprintf("%s: round trip %.2f ms, %.0f MB/s, clock %+.2f ms", l.Machine, l.RoundTripMS, l.MBPerSecond, l.ClockOffsetMS)
}

// Receive puts each machine's files in a folder of that name in dir. It returns once it has
// those of all the machines, or with an error that names the missing ones when ctx ends.
func Receive(ctx context.Context, listener net.Listener, token, dir string, machines []string) (links []Link, err error) {
	r := &receiver{dir: dir, machines: machines, arrivals: make(chan Link), turn: make(chan struct{}, 1)}
	server := &http.Server{Handler: r.handler(token), ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // It ends with Shutdown, and the senders notice if it ends sooner.
	defer func() { _, _ = server.Shutdown(ctx), server.Close() }()
	for missing := slices.Clone(machines); len(missing) > 0; {
		select {
		case link := <-r.arrivals:
			if i := slices.Index(missing, link.Machine); i >= 0 {
				missing, links = slices.Delete(missing, i, i+1), append(links, link)
			}
		case <-ctx.Done():
			return links, fmt.Errorf("no history came from %v", missing)
		}
	}
	return links, nil
}

type receiver struct {
	dir      string
	machines []string
	arrivals chan Link
	// turn lets one body in at a time, so that no machine's timing is of a shared link.
	turn chan struct{}
}

func (r *receiver) handler(token string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /clock", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, time.Now().UnixNano()) })
	mux.HandleFunc("PUT /noise", r.inTurn(func(w http.ResponseWriter, request *http.Request) error {
		began := time.Now()
		size, err := io.Copy(io.Discard, request.Body)
		fmt.Fprint(w, int64(float64(size)/time.Since(began).Seconds()))
		return err
	}))
	mux.HandleFunc("PUT /machines/{name}", r.inTurn(r.take))
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 0 {
			http.Error(w, "this machine is in another run", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, request)
	})
}

func (r *receiver) inTurn(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		r.turn <- struct{}{}
		defer func() { <-r.turn }()
		if err := handle(w, request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

func (r *receiver) take(_ http.ResponseWriter, request *http.Request) error {
	var link Link
	name := request.PathValue("name")
	if err := json.Unmarshal([]byte(request.Header.Get(linkHeader)), &link); err != nil || !slices.Contains(r.machines, name) {
		return errors.Join(fmt.Errorf("want a link from one of %v", r.machines), err)
	}
	if err := unpack(request.Body, filepath.Join(r.dir, name)); err != nil {
		return err
	}
	select {
	case r.arrivals <- link:
	case <-request.Context().Done():
	}
	return nil
}

func unpack(from io.Reader, dir string) error {
	for files := tar.NewReader(from); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !filepath.IsLocal(header.Name) {
			return fmt.Errorf("%s is outside the run's folder", header.Name)
		}
		if err := create(filepath.Join(dir, header.Name), files); err != nil {
			return err
		}
	}
}

func create(path string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

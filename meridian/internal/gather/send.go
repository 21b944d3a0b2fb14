package gather

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	pings      = 50
	noiseBytes = 64 << 20
	retryDelay = 250 * time.Millisecond
)

// Sender is one machine's end of a gathering.
type Sender struct {
	// Receiver is a host:port, and Token shows that the two are in the same run.
	Receiver, Token string
	Machine         string
}

// Send measures the link, and sends the files, whose paths are relative to dir. It keeps trying until ctx ends.
func (s Sender) Send(ctx context.Context, dir string, files []string) (Link, error) {
	for {
		link, err := s.measure(ctx)
		if err == nil {
			err = s.upload(ctx, link, dir, files)
		}
		if err == nil || !sleep.For(ctx, retryDelay) {
			return link, err
		}
	}
}

func (s Sender) measure(ctx context.Context) (Link, error) {
	link := Link{Machine: s.Machine, RoundTripMS: math.MaxFloat64}
	milliseconds := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	for range pings {
		sent := time.Now()
		clock, err := s.number(ctx, http.MethodGet, "/clock", nil)
		if err != nil {
			return link, err
		}
		if trip := time.Since(sent); milliseconds(trip) < link.RoundTripMS {
			link.RoundTripMS, link.ClockOffsetMS = milliseconds(trip), milliseconds(sent.Add(trip/2).Sub(time.Unix(0, clock)))
		}
	}
	bytesPerSecond, err := s.number(ctx, http.MethodPut, "/noise", bytes.NewReader(make([]byte, noiseBytes)))
	link.MBPerSecond = float64(bytesPerSecond) / 1e6
	return link, err
}

func (s Sender) number(ctx context.Context, method, path string, body io.Reader) (int64, error) {
	reply, err := s.do(ctx, method, path, http.Header{}, body)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(reply), 10, 64)
}

func (s Sender) upload(ctx context.Context, link Link, dir string, files []string) error {
	text, err := json.Marshal(link)
	if err != nil {
		return err
	}
	packed, out := io.Pipe()
	defer packed.Close()
	go func() { out.CloseWithError(pack(out, dir, files)) }()
	_, err = s.do(ctx, http.MethodPut, "/machines/"+s.Machine, http.Header{linkHeader: {string(text)}}, packed)
	return err
}

// direct reaches the receiver without the environment's proxy.
var direct = &http.Client{Transport: new(http.Transport)}

func (s Sender) do(ctx context.Context, method, path string, header http.Header, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+s.Receiver+path, body)
	if err != nil {
		return nil, err
	}
	header.Set("Authorization", "Bearer "+s.Token)
	request.Header = header
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", s.Receiver, bytes.TrimSpace(reply))
	}
	return reply, err
}

func pack(to io.Writer, dir string, files []string) error {
	out := tar.NewWriter(to)
	for _, name := range files {
		if err := packFile(out, filepath.Join(dir, name), name); err != nil {
			return err
		}
	}
	return out.Close()
}

func packFile(out *tar.Writer, path, name string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := out.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: 0o644}); err != nil {
		return err
	}
	_, err = io.CopyN(out, file, info.Size())
	return err
}

package digest

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/test/proctest"
)

// earlierPeer answers as 12f1ce31 does: it reads a block, and knows of no fingerprints' sum.
type earlierPeer struct{}

func (earlierPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != readingPath {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	reply, err := rlp.EncodeToBytes(&reading{Time: 1})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(reply))}, err
}

func TestAPeerThatGivesNoFingerprintsIsNotSaidToDiffer(t *testing.T) {
	d, _ := digesterAlone(t, nil)
	var logged proctest.Transcript
	d.Logger = slog.New(slog.NewTextHandler(&logged, nil))
	d.Transport = &peer.Transport{Client: &http.Client{Transport: earlierPeer{}}}
	o := order{question: question{Block: blockOf(0, 1)}, expected: 7, class: bulk.Published}

	err := d.hashUntilTwoAgree(t.Context(), o, []hasher{{addr: "earlier"}})
	if !errors.Is(err, errNoFingerprints) || strings.Contains(logged.String(), "differ") {
		t.Errorf("it gives %v, and logs %q", err, logged.String())
	}
}

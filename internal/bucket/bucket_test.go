package bucket

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/s3test"
)

func TestProbeSaysWhatIsWrongAndLeavesNothing(t *testing.T) {
	store := s3test.Start(t)
	probe := func(c config.Archive, want string) {
		t.Helper()
		b, err := Open(&c)
		if err != nil {
			t.Fatal(err)
		}
		defer b.Close()
		if err := b.Probe(t.Context()); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("the probe gave %v, want %q", err, want)
		}
	}
	probe(store.Archive, "")
	if objects := store.Objects(); len(objects) > 0 {
		t.Errorf("the probe left %v", objects)
	}

	elsewhere := store.Archive
	elsewhere.URL = "s3://no-such-bucket"
	probe(elsewhere, "bucket does not exist")
	if err := os.WriteFile(store.Archive.CredentialsFile, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = wrong\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	probe(store.Archive, "signature")
	store.Kill()
	probe(store.Archive, "connection refused")
}

func TestAReplyFarLongerThanItsRangeIsRefused(t *testing.T) {
	much := make([]byte, 64<<10)
	for name, reply := range map[string]http.HandlerFunc{
		"with a length": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(much)))
			_, _ = w.Write(much)
		},
		"in chunks": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(much) },
		"as an error": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, string(much), http.StatusInternalServerError)
		},
	} {
		front, c := httptest.NewServer(reply), s3test.Start(t).Archive
		c.Endpoint = front.URL
		b, err := Open(&c)
		if err != nil {
			t.Fatal(err)
		}
		if err := b.ReadAt(t.Context(), "object", make([]byte, 600), 0); !errors.Is(err, fasthttp.ErrBodyTooLarge) {
			t.Errorf("%s: the read gave %.80v", name, err)
		}
		b.Close()
		front.Close()
	}
}

func TestAProxysPageIsNotTakenForAListing(t *testing.T) {
	c := s3test.Start(t).Archive
	for _, page := range []string{"<html><body>Please sign in</body></html>", "<Error><Code>SlowDown</Code></Error>", ""} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write([]byte(page))
		}))
		t.Cleanup(proxy.Close)
		c.Endpoint, c.Region = proxy.URL, "us-east-1"
		b, err := Open(&c)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(b.Close)
		for _, failure := range b.List(t.Context(), "folder") {
			err = failure
		}
		if err == nil {
			t.Errorf("%q is taken for an empty listing", page)
		}
	}
}

func TestOnlyTheStoreCanSayThatTheBucketIsGone(t *testing.T) {
	c, proxy := s3test.Start(t).Archive, httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(proxy.Close)
	c.URL = "s3://deleted/belay"
	for endpoint, want := range map[string]bool{c.Endpoint: true, proxy.URL: false} {
		c.Endpoint = endpoint
		b, err := Open(&c)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(b.Close)
		for _, failure := range b.List(t.Context(), "folder") {
			err = failure
		}
		if err == nil || IsGone(err) != want {
			t.Errorf("that %v means a deleted bucket is %v", err, !want)
		}
	}
}

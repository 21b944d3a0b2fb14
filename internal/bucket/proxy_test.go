package bucket

import (
	"testing"

	"github.com/meridian-network/belay/internal/config"
)

// Go sends nothing for loopback to a proxy, so no store of the test's could show this.
func TestTheStoreIsReachedThroughNoProxy(t *testing.T) {
	b, err := Open(&config.Archive{URL: "s3://bucket", Endpoint: "https://127.0.0.1:1", CredentialsFile: "none"})
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if b.transport.Proxy != nil {
		t.Error("writes go by HTTPS_PROXY")
	}
}

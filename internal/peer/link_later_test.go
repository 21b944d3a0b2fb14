package peer

import (
	"net"
	"slices"
	"testing"
)

func TestALaterReleasesChannelIsIgnored(t *testing.T) {
	ours, theirs := net.Pipe()
	go func() {
		defer theirs.Close()
		_, _ = theirs.Write(appendFrame(appendFrame(nil, channels, frameLast, []byte("new")), Health, frameLast, []byte("old")))
	}()
	var got []string
	_ = (&link{conn: ours}).read(func(_ Channel, message []byte) { got = append(got, string(message)) }) // It ends with the pipe.
	if !slices.Equal(got, []string{"old"}) {
		t.Errorf("it delivers %q", got)
	}
}

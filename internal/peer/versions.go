package peer

import (
	"errors"
	"fmt"
	"net/http"
)

// Every request and reply gives the range of the peers' protocol's versions that its sender can work beside. Two
// validators are peers if their ranges overlap. Release de916af3 gave "3", and took nothing else.
//
// A field or a channel may be added with no new version, as a validator ignores those that it does not know.
// See docs/internals/formats.md for any other change.
const versionHeader, versions = "Belay-Protocol", "4-4"

// ErrOtherVersion means that the peer's release is too far from this one.
var ErrOtherVersion = errors.New("it runs a version that cannot work beside this one; upgrade the older of the two")

// checkVersions fails unless the sender of a request or a reply can be this validator's peer.
func checkVersions(header http.Header) error {
	theirs := header.Get(versionHeader)
	ourOldest, ourLatest := parseVersions(versions)
	if oldest, latest := parseVersions(theirs); max(oldest, ourOldest) > min(latest, ourLatest) {
		return fmt.Errorf("%w: its protocol is %.20q, and this one's is %q", ErrOtherVersion, theirs, versions)
	}
	return nil
}

// parseVersions leaves latest zero if the text is no range.
func parseVersions(text string) (oldest, latest uint64) {
	_, _ = fmt.Sscanf(text, "%d-%d", &oldest, &latest)
	return oldest, latest
}

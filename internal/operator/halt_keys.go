package operator

import (
	"regexp"

	"github.com/meridian-network/belay/api"
)

// ownHaltKeys matches the key of each halt that Belay begins by itself.
var ownHaltKeys = regexp.MustCompile(`^auto-halt-notice-|` +
	`^((restored|finalized)-\d+|(finality-0x|lost-)[[:xdigit:]]+|` + api.SettlementUnread + `)$`)

// isOwnHaltKey reports whether Belay knows a halt of its own by that key. A caller's halt with it would pass for that
// one, whatever its scope, and keep it from beginning.
func isOwnHaltKey(key string) bool { return ownHaltKeys.MatchString(key) }

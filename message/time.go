package message

import "errors"

// DefaultExpiryWindowSeconds is how long a message can be consumed: seven days.
const DefaultExpiryWindowSeconds = 7 * 24 * 60 * 60

// The two ways in which a message can be consumed at the wrong time.
var (
	ErrBeforeSource = errors.New("message is consumed before it was emitted")
	ErrExpired      = errors.New("message has expired")
)

// CheckTime reports whether a log emitted at source may be consumed at any time
// from executing to executing+timeout. All are in seconds. No sum can overflow.
func CheckTime(source, executing, timeout, expiryWindow uint64) error {
	if source > executing {
		return ErrBeforeSource
	}
	if age := executing - source; age > expiryWindow || timeout > expiryWindow-age {
		return ErrExpired
	}
	return nil
}

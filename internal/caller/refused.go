package caller

import (
	"fmt"

	"github.com/meridian-network/belay/api"
)

// Refused returns the error for a request that will not be carried out.
func Refused(format string, args ...any) error {
	return &api.Error{Code: api.CodeRefused, Message: fmt.Sprintf(format, args...)}
}

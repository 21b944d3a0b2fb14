package format

import (
	"strconv"
	"strings"
)

// CheckMark fails if the name of a file or an object, in some place, marks that place as having a later version. Such a
// name is "version-2". It is a name, and not a file's contents, so that no damage can be mistaken for it.
func CheckMark(place, name string, latest uint64) error {
	digits, isMark := strings.CutPrefix(name, "version-")
	if version, _ := strconv.ParseUint(digits, 10, 64); isMark && version > latest {
		return Later(place, version, latest)
	}
	return nil
}

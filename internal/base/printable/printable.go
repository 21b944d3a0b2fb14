// Package printable makes other people's text safe to show on a terminal.
package printable

import (
	"regexp"
	"strconv"
	"strings"
)

// unprintable matches a character that could begin a line or a column, or steer a terminal.
var unprintable = regexp.MustCompile(`[\pC\p{Zl}\p{Zp}]`)

// Line returns text as one line, with each such character as its escape in Go.
func Line(text string) string {
	valid := strings.ToValidUTF8(text, "\uFFFD")
	return unprintable.ReplaceAllStringFunc(valid, func(c string) string { return strings.Trim(strconv.Quote(c), `"`) })
}

var betweenBreaks = regexp.MustCompile(`[^\n\t]+`)

// Lines is [Line], but keeps line breaks and tabs.
func Lines(text string) string { return betweenBreaks.ReplaceAllStringFunc(text, Line) }

// Error returns an error that wraps err, and whose text is one [Line]. It returns nil for nil.
func Error(err error) error {
	if err == nil {
		return nil
	}
	return escapedError{err}
}

type escapedError struct{ cause error }

func (e escapedError) Error() string { return Line(e.cause.Error()) }
func (e escapedError) Unwrap() error { return e.cause }

// Package judge holds a recorded history against Belay's promises.
package judge

import "errors"

// Judge reads the histories in and below dirs, and judges them as one run.
func Judge(dirs ...string) (*Report, error) {
	return nil, errors.New("judging is not implemented yet")
}

package client

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
)

// UnreachableError says that no reply came from a validator. It may or may not have had the request.
type UnreachableError struct {
	// Address is the validator's host and port.
	Address string
	Err     error
}

// Error gives the cause in plain words, where it knows them.
func (e *UnreachableError) Error() string {
	cause := e.Err
	if errno, ok := errors.AsType[syscall.Errno](cause); ok {
		cause = errno
	} else if failed, ok := errors.AsType[*net.OpError](cause); ok {
		cause = failed.Err
	} else if errors.Is(cause, io.EOF) {
		cause = errors.New("it closed the connection")
	}
	return fmt.Sprintf("belay: no answer from the validator at %s: %v", e.Address, cause)
}

// Unwrap returns Err.
func (e *UnreachableError) Unwrap() error { return e.Err }

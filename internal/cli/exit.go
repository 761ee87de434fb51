package cli

import (
	"errors"
	"fmt"
	"net"
	"net/url"

	"regioncheck/api"
)

// The exit codes. Scripts depend on them, and the root command's help lists them.
const (
	exitOK         = 0
	exitFailed     = 1
	exitUsage      = 2
	exitNo         = 3
	exitRetryLater = 4
)

// An exitError ends a command with a particular code.
type exitError struct {
	code    int
	message string
}

func (e *exitError) Error() string { return e.message }

// errNo ends a command that worked, and has printed an answer of no.
var errNo = &exitError{code: exitNo}

// usageErrorf reports a mistake in the command line.
func usageErrorf(format string, args ...any) error {
	return &exitError{code: exitUsage, message: fmt.Sprintf(format, args...)}
}

func exitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Temporary() {
		return exitRetryLater
	}
	// A certificate that is not trusted will not fix itself, and is neither of these.
	if call, ok := errors.AsType[*url.Error](err); ok {
		if socket, ok := errors.AsType[*net.OpError](call); call.Timeout() || ok && (socket.Op == "dial" || socket.Op == "proxyconnect") {
			return exitRetryLater
		}
	}
	return exitFailed
}

// noUnless returns errNo unless the answer is yes.
func noUnless(yes bool) error {
	if yes {
		return nil
	}
	return errNo
}

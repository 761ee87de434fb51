// Package knowntest marks the assertions that an open bug breaks.
//
// A test of an open bug has the build tag known, and a name that begins with TestKnown. `make test-known` plays them all.
package knowntest

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Fails runs assertions of what is promised, and fails the test if they all hold. The bug is the name of its file in journal/bugs.
// The set-up belongs before the call, so that a set-up which fails is not taken for the bug.
func Fails(t *testing.T, bug string, promise func(t require.TestingT)) {
	t.Helper()
	var broken failures
	done := make(chan struct{})
	go func() {
		defer close(done)
		promise(&broken)
	}()
	<-done
	require.NotEmpty(t, broken, "%s no longer shows. Make this an ordinary test, and take the bug out of the known issues", bug)
	t.Logf("%s shows, as expected: %s", bug, strings.Join(broken, "\n"))
}

type failures []string

func (f *failures) Errorf(format string, args ...any) { *f = append(*f, fmt.Sprintf(format, args...)) }

func (f *failures) FailNow() { runtime.Goexit() }

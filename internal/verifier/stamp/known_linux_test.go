//go:build known

package stamp

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/base/knowntest"
)

func TestKnownWithoutNetAdminASystemThatAcknowledgesAtOnceGetsNoStamp(t *testing.T) {
	runtime.LockOSThread() // Capabilities are a thread's, and this one ends with the test.
	var none [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
	if !RefusesStreamFilters() {
		t.Skip("this kernel lets any user filter a TCP socket")
	}
	c := newPair(t)
	c.probe()
	c.acknowledgeAtOnce()
	stamped := c.answered()
	knowntest.Fails(t, "unprivileged-verifier-loses-stamps", func(t require.TestingT) { require.True(t, stamped) })
}

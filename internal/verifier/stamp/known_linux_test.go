//go:build known

package stamp

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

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
	stamped := false
	for range 20 { // The first has no stamp even with the filter.
		c.probe()
		c.acknowledgeAtOnce()
		stamped = c.answered() || stamped
	}
	knowntest.Fails(t, "unprivileged-verifier-loses-stamps", func(t require.TestingT) { require.True(t, stamped) })
}

func TestKnownAJoinerThatIsAddedIsNoticedOnlyAtTheNextPoll(t *testing.T) {
	vouched := Host{Vouched: true}
	useOwnNotes(t)
	synctest.Test(t, func(t *testing.T) {
		g, err := newIngress(vouched)
		require.NoError(t, err)
		defer g.close()
		g.refresh()
		require.NoError(t, hostNotes.warn("IPsec"))
		g.refresh()
		atOnce := g.unannounced
		time.Sleep(pollEvery)
		g.refresh()
		require.True(t, g.unannounced)
		knowntest.Fails(t, "hidden-packet-paths", func(t require.TestingT) { require.True(t, atOnce) })
	})
}

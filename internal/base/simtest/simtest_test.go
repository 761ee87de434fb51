package simtest

import (
	"io"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAConnectionBehavesLikeTCP(t *testing.T) {
	test := func(t *testing.T) {
		listener, err := Current().Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		client, err := Current().Dial(t.Context(), netip.MustParseAddr("127.0.0.9"), "tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		assert.Equal(t, client.LocalAddr(), server.RemoteAddr())

		require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Hour)))
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, server.SetReadDeadline(time.Time{}))

		for _, letter := range "in order" {
			_, err = client.Write([]byte{byte(letter)})
			require.NoError(t, err)
		}
		require.NoError(t, client.Close())
		time.Sleep(time.Millisecond)
		got := make([]byte, 100)
		size, err := server.Read(got)
		require.NoError(t, err)
		assert.Equal(t, "in order", string(got[:size]), "one read has all that has arrived")
		_, err = server.Read(got)
		require.ErrorIs(t, err, io.EOF)
		_, err = server.Write(got)
		require.ErrorIs(t, err, syscall.EPIPE)

		require.NoError(t, listener.Close())
		_, err = Current().Dial(t.Context(), netip.Addr{}, "tcp", listener.Addr().String())
		assert.ErrorIs(t, err, syscall.ECONNREFUSED)
	}
	Test(t, test)
}

// The test runs itself again, with subtests that are meant to fail.
func TestWhatHappensInFakeTimeIsReported(t *testing.T) {
	t.Parallel()
	if os.Getenv("SIMTEST_SAMPLES") != "" {
		Run(t, "waits (for a year)", func(*testing.T) { time.Sleep(365 * 24 * time.Hour) })
		Run(t, "fails", func(t *testing.T) {
			t.Helper()
			t.Error("on purpose")
		})
		Run(t, "hangs", func(*testing.T) {
			var held sync.Mutex
			held.Lock()
			time.AfterFunc(time.Second, held.Unlock)
			held.Lock()
		})
		return
	}
	samples := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+t.Name())
	samples.Env = append(os.Environ(), "SIMTEST_SAMPLES=1", modeVariable+"=")
	output, err := samples.CombinedOutput()
	require.Error(t, err)
	for _, want := range []string{"PASS: " + t.Name() + "/waits", "FAIL: " + t.Name() + "/fails", "on purpose", "fake time cannot pass"} {
		assert.Contains(t, string(output), want)
	}
}

func TestALinkHasItsRateAndItsCutsLoseOnlyDatagrams(t *testing.T) {
	Test(t, testALinkHasItsRateAndItsCutsLoseOnlyDatagrams)
}

func testALinkHasItsRateAndItsCutsLoseOnlyDatagrams(t *testing.T) {
	n, at := Current(), netip.MustParseAddrPort("127.0.0.2:1")
	set := func(l Link) { n.Shape(func(_, _ netip.Addr) Link { return l }) }
	near, far := n.connect(netip.MustParseAddrPort("127.0.0.1:1"), at)
	receiver, err := n.ListenUDP(at)
	require.NoError(t, err)
	sender, err := n.DialUDP(netip.Addr{}, at)
	require.NoError(t, err)
	buffer := make([]byte, 100)

	set(Link{Rate: 1000, Delay: time.Second})
	began := time.Now()
	for range 20 {
		_, err = near.Write(buffer)
		require.NoError(t, err)
	}
	assert.Equal(t, 1900*time.Millisecond-linkQueue, time.Since(began), "the writer waits for room")
	_, err = io.ReadFull(far, make([]byte, 2000))
	require.NoError(t, err)
	assert.InDelta(t, 3, time.Since(began).Seconds(), 0.001)

	set(Link{Loss: 1})
	time.AfterFunc(time.Minute, func() {
		set(Link{})
		_, _ = sender.Write([]byte("later"))
	})
	began = time.Now()
	_, _ = sender.Write([]byte("lost"))
	_, _ = near.Write([]byte("held"))
	for want, from := range map[string]io.Reader{"held": far, "later": receiver} {
		size, err := from.Read(buffer)
		require.NoError(t, err)
		assert.Equal(t, want, string(buffer[:size]))
		assert.GreaterOrEqual(t, time.Since(began), time.Minute)
	}
}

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
		listener, err := Current().Listen("127.0.0.1:0")
		require.NoError(t, err)
		client, err := Current().Dial(t.Context(), netip.MustParseAddr("127.0.0.9"), listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		assert.Equal(t, client.LocalAddr(), server.RemoteAddr())

		require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Hour)))
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, server.SetReadDeadline(time.Time{}))

		sent := time.Now()
		for _, letter := range "in order" {
			_, err = client.Write([]byte{byte(letter)})
			require.NoError(t, err)
		}
		require.NoError(t, client.Close())
		got, err := io.ReadAll(server)
		require.NoError(t, err)
		assert.Equal(t, "in order", string(got))
		assert.Positive(t, time.Since(sent))
		_, err = server.Write(got)
		require.ErrorIs(t, err, syscall.EPIPE)

		require.NoError(t, listener.Close())
		_, err = Current().Dial(t.Context(), netip.Addr{}, listener.Addr().String())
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

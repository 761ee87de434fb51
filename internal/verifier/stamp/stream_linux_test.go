package stamp

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/verifier/stamp/filtertest"
)

// pair is both ends of a connection on which a first byte has been read.
type pair struct {
	*Stream
	t      *testing.T
	client net.Conn
}

func newPair(t *testing.T) *pair {
	t.Helper()
	listeners, err := ListenStreams("127.0.0.1:0", 1)
	require.NoError(t, err)
	listener := listeners[0]
	t.Cleanup(func() { listener.Close() })
	client, err := net.Dial("tcp", listener.Addr.String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	c := &pair{t: t, client: client}
	c.say("-")
	c.await(listener.FD)
	stream, err := NewStreams(SystemClock()).Accept(listener)
	require.NoError(t, err)
	c.Stream = &stream
	t.Cleanup(func() { stream.Close() })
	assert.Equal(t, client.LocalAddr().String(), c.Remote.String())
	c.hear("-")
	return c
}

func (c *pair) say(text string) {
	_, err := c.client.Write([]byte(text))
	require.NoError(c.t, err)
}

func (c *pair) await(fd int) {
	for {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		n, err := unix.Poll(polled, 60_000)
		if !errors.Is(err, unix.EINTR) {
			require.Equal(c.t, 1, n)
		}
		if polled[0].Revents&unix.POLLIN != 0 { // a stamp alone also ends a poll
			return
		}
	}
}

func (c *pair) hear(text string) {
	for got := ""; got != text; {
		c.await(c.FD)
		b := make([]byte, len(text)-len(got))
		n, err := c.Read(b)
		require.NoError(c.t, err)
		got += string(b[:n])
	}
}

// probe makes a timed write, which the client reads.
func (c *pair) probe() {
	c.Timed = true
	_, err := c.Write([]byte("?"))
	require.NoError(c.t, err)
	_, err = c.client.Read(make([]byte, 1))
	require.NoError(c.t, err)
}

// acknowledgeAtOnce has the client's kernel send the acknowledgement that it is holding back.
func (c *pair) acknowledgeAtOnce() {
	raw, err := c.client.(*net.TCPConn).SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_QUICKACK, 1) }))
}

// answered reports whether an answer was timed before it was read. None may be timed before it was sent.
func (c *pair) answered() bool {
	time.Sleep(time.Millisecond)
	sent := c.streams.Now()
	c.say("answer")
	c.await(c.FD)
	time.Sleep(5 * time.Millisecond)
	read := c.streams.Now()
	c.hear("answer")
	assert.GreaterOrEqual(c.t, c.Arrived, sent)
	return c.Arrived < read && c.Stamped
}

func TestTimeInAStreamsQueueIsNotCounted(t *testing.T) {
	t.Parallel()
	c := newPair(t)
	require.Eventually(t, func() bool { c.probe(); return c.answered() }, time.Minute, time.Millisecond)
}

func TestAnAcknowledgementThatCameEarlyDoesNotDateTheAnswer(t *testing.T) {
	t.Parallel()
	c := newPair(t)
	c.probe()
	c.acknowledgeAtOnce()
	assert.False(t, c.answered())
}

func TestASystemThatAcknowledgesAtOnceStillGetsStamps(t *testing.T) {
	filtertest.Need(t)
	t.Parallel()
	c := newPair(t)
	require.Eventually(t, func() bool { c.probe(); c.acknowledgeAtOnce(); return c.answered() }, 20*time.Second, time.Millisecond)

	_, err := c.Write([]byte("report"))
	require.NoError(t, err)
	assert.Eventually(t, func() bool { return c.info().Unacked == 0 }, 20*time.Second, time.Millisecond, "other writes are acknowledged as usual")
}

func TestWhereTCPIsTimedEveryProbeIsAcknowledgedBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	c := newPair(t)
	c.DropBareAcks() // as by an earlier exchange
	c.TimesTCP = true
	for range 32 {
		c.Timed = true
		_, err := c.Write([]byte("probe"))
		require.NoError(t, err)
		_, err = io.ReadFull(c.client, make([]byte, len("probe")))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return c.info().Unacked == 0 }, 20*time.Second, time.Millisecond)
		assert.False(t, c.answered(), "that acknowledgement does not date the answer")
	}
	assert.GreaterOrEqual(t, c.info().Data_segs_out, uint32(2*32), "two segments leave a kernel no excuse to wait")
}

// A cheater's proxy sends the end of a message early, and the signature when it has it.
func TestAnEndThatCameEarlyDoesNotDateWhatStandsBeforeIt(t *testing.T) {
	filtertest.Need(t)
	t.Parallel()
	c := newPair(t)
	// The filter drops segments that start with S, and sees them from their TCP header on.
	dropS := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 12},
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 2},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_IND},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 'S', Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
	}
	require.NoError(t, unix.SetsockoptSockFprog(c.FD, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(dropS)), Filter: &dropS[0]}))
	c.filtered = true // A socket has one filter, so the stream must not attach its own.
	c.probe()
	for _, part := range []string{"first", "Signature", "end"} {
		c.say(part)
	}
	require.Eventually(t, func() bool { return c.info().Rcv_ooopack > 0 }, time.Minute, time.Millisecond)
	c.hear("first") // so that the signature is the only segment since a read
	c.probe()
	time.Sleep(time.Millisecond)
	withheld := c.streams.Now()
	readable, err := unix.IoctlGetInt(c.FD, unix.SIOCINQ)
	require.NoError(t, err)
	require.Zero(t, readable, "the signature has been withheld")
	require.NoError(t, unix.SetsockoptInt(c.FD, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	c.hear("Signatureend")
	assert.GreaterOrEqual(t, c.Arrived, withheld)
}

func TestEveryListenerOfAPortGetsConnections(t *testing.T) {
	listeners, err := ListenStreams("127.0.0.1:0", 3)
	require.NoError(t, err)
	address := listeners[0].Addr.String()
	_, err = ListenStreams(address, 3)
	require.ErrorIs(t, err, unix.EADDRINUSE, "a second verifier must not get a share")
	for range 100 {
		client, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer client.Close()
		(&pair{t: t, client: client}).say("-")
	}
	for _, l := range listeners {
		defer l.Close()
		(&pair{t: t}).await(l.FD)
	}
}

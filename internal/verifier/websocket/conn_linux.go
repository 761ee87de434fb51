package websocket

import (
	"bytes"
	"container/list"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"iter"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sys/unix"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

const (
	// maxBytes is all that a connection may send for one exchange. It bounds the memory and the work of one, and leaves
	// 8 KiB for headers.
	maxBytes = 24 << 10
	// maxMessages is far more than an exchange needs.
	maxMessages = 64
)

// conn is one browser's connection. It is the net.Conn under its own TLS, and a read that would block hands
// control back to the loop.
type conn struct {
	stamp.Stream
	loop    *Loop
	number  uint64
	expires time.Duration
	room    *room
	place   *list.Element // in that
	secure  *tls.Conn

	// coroutine runs serve. A connection has none while it waits for a hello, since the collector would scan
	// and shrink thousands of such stacks, and each would grow again for its next handshake.
	coroutine *coroutine

	readable, hungUp  bool
	upgraded, greeted bool
	// keepable says that the prover can use the connection again. probed says that a pass has bought an exchange on it
	// since it was last kept, and resting that its reads fail so that serve returns.
	keepable, probed, resting bool
	// woken says that it is kept and waits to be read, and shed that the verifier has no time for what it has sent.
	woken, shed bool
	// Firefox holds back its next connection to a host by 200 ms or more if that host has closed first. So it is left to
	// close, at the cost of two packets, and is unheard once its exchange is over.
	firefox, over bool
	bytes         int
}

// serve works until the connection ends, or has nothing to read before an exchange. It reports whether it is still open.
func (c *conn) serve() (open bool) {
	if !c.upgraded {
		if c.shakeHands(); !c.upgraded || !c.readable {
			return c.upgraded
		}
	}
	if !c.greeted && c.drained() {
		c.readable = false
		return true
	}
	c.readMessages()
	return c.resting
}

// drained reports whether the socket has nothing to read. An event can be for bytes that the handshake has read already.
func (c *conn) drained() bool {
	var first [1]byte
	_, _, err := unix.Recvfrom(c.FD, first[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return errors.Is(err, unix.EAGAIN)
}

func (c *conn) shakeHands() {
	c.secure = tls.Server(c, c.loop.TLS)
	var hello []byte
	handshake, err := ws.Upgrader{
		// Pages of any origin may connect: the pass is the only credential.
		Protocol: func(name []byte) bool {
			return string(name) == wire.Subprotocol || string(name) == wire.EarlySubprotocol || string(name) == wire.KeptSubprotocol
		},
		OnRequest: func(uri []byte) error { hello = helloIn(uri); return nil },
		OnHeader: func(name, value []byte) error {
			c.firefox = c.firefox || string(name) == "User-Agent" && bytes.Contains(value, []byte("Firefox/"))
			return nil
		},
		ReadBufferSize: 1024,
	}.Upgrade(c.secure)
	if err != nil {
		return
	}
	if handshake.Protocol == "" {
		c.send(closing(ws.StatusPolicyViolation, "ask for the subprotocol "+wire.Subprotocol))
		return
	}
	if c.secure.ConnectionState().DidResume {
		c.loop.Counts.Resumed.Add(1)
	} else {
		c.loop.Counts.Full.Add(1)
	}
	if c.upgraded, c.keepable = true, handshake.Protocol == wire.KeptSubprotocol; hello != nil && handshake.Protocol != wire.Subprotocol {
		c.deliver(hello)
	}
}

// readMessages gives each to the loop.
func (c *conn) readMessages() {
	control := wsutil.ControlFrameHandler(c.secure, ws.StateServerSide)
	frames := wsutil.Reader{Source: c.secure, State: ws.StateServerSide, MaxMessageSize: wire.MaxPacket, OnIntermediate: control}
	for range maxMessages {
		header, err := frames.NextFrame()
		switch {
		case err != nil:
		case header.OpCode.IsControl():
			err = control(header, &frames)
		default:
			var message []byte
			if message, err = io.ReadAll(&frames); err == nil {
				c.deliver(message)
			}
		}
		if errors.Is(err, wsutil.ErrMessageTooLarge) {
			c.send(closing(ws.StatusMessageTooBig, ""))
		}
		if err != nil {
			return
		}
	}
}

// helloIn returns the hello that a request's URI carries, or nil.
func helloIn(uri []byte) []byte {
	_, query, found := bytes.Cut(uri, []byte("?"))
	if !found {
		return nil
	}
	values, _ := url.ParseQuery(string(query)) // It keeps the pairs that are well formed.
	hello, err := base64.RawURLEncoding.DecodeString(values.Get(wire.HelloParameter))
	if err != nil || len(hello) != wire.MaxPacket {
		return nil
	}
	return hello
}

func (c *conn) deliver(message []byte) {
	if c.over {
		return
	}
	if c.shed {
		// Closing it would bring a handshake later, and so more load.
		_, challenge, _ := wire.Peek(message)
		refusal := wire.Packet{Kind: wire.KindRefusal, Challenge: challenge, Refusal: wire.Busy}
		c.sendKeeping(challenge, max(0, c.expires-c.loop.Now()), refusal.Append(nil))
		return
	}
	c.greeted = true
	c.loop.in = append(c.loop.in, stamp.Datagram{Path: stamp.Path{Remote: c.Remote, Stream: c.number}, Data: message, At: c.Arrived, Stamped: c.Stamped, TCPMicros: c.TCPMicros})
}

func closing(status ws.StatusCode, reason string) ws.Frame {
	return ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason))
}

// send writes frames as one TLS record. If that fails the connection is of no more use, and expires.
func (c *conn) send(frames ...ws.Frame) {
	buffer := &c.loop.frames
	buffer.Reset()
	for _, frame := range frames {
		ws.MustWriteFrame(buffer, frame)
	}
	_, _ = c.secure.Write(buffer.Bytes())
}

// sendKeeping sends an exchange's last packet, behind a notice that the connection is kept for so long.
func (c *conn) sendKeeping(challenge wire.ChallengeID, life time.Duration, last []byte) {
	var notice [wire.HeaderSize + 2]byte
	c.send(ws.NewBinaryFrame(wire.AppendKeep(notice[:0], challenge, life)), ws.NewBinaryFrame(last))
}

func (c *conn) Read(b []byte) (int, error) {
	for c.FD >= 0 && c.bytes < maxBytes {
		if c.resting {
			return 0, os.ErrDeadlineExceeded // the one error after which TLS can read again
		}
		if !c.readable {
			c.coroutine.yield(true)
			continue
		}
		n, err := c.Stream.Read(b)
		// A short read has emptied the socket, and the loop is told when more comes. It is told of the end only once.
		c.readable = n == len(b) || n > 0 && c.hungUp
		if c.bytes += n; !errors.Is(err, unix.EAGAIN) {
			return n, err
		}
	}
	return 0, net.ErrClosed
}

// Close leaves the closing to the loop.
func (*conn) Close() error                     { return nil }
func (*conn) LocalAddr() net.Addr              { return nil }
func (c *conn) RemoteAddr() net.Addr           { return net.TCPAddrFromAddrPort(c.Remote) }
func (*conn) SetDeadline(time.Time) error      { return nil }
func (*conn) SetReadDeadline(time.Time) error  { return nil }
func (*conn) SetWriteDeadline(time.Time) error { return nil }

// coroutine serves one connection after another, so that each does not grow a stack anew.
type coroutine struct {
	conn *conn // nil once serve has returned
	// resume runs it until it yields, and returns whether its connection is waiting or has ended.
	resume func() (waiting, ok bool)
	yield  func(waiting bool) bool
	stop   func()
}

func newCoroutine() *coroutine {
	r := new(coroutine)
	r.resume, r.stop = iter.Pull(func(yield func(bool) bool) {
		r.yield = yield
		for more := true; more; {
			open := r.conn.serve()
			r.conn = nil
			more = yield(open)
		}
	})
	return r
}

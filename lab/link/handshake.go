package link

import (
	"bytes"
	"errors"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
)

// TCP, TLS and the upgrade take a round trip each.
const handshakeTrips = 3

const (
	// A step of a handshake can take longStep, so it gives way to punctual parcels, though only mostYields times.
	longStep   = 50 * time.Microsecond
	mostYields = 8
	// connectingPause is how often a connection to another host is looked at until it is open.
	connectingPause = 200 * time.Microsecond
)

// upgrade is as long as Chromium's request.
const upgrade = "GET / HTTP/1.1\r\nHost: verifier.example\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
	"Pragma: no-cache\r\nCache-Control: no-cache\r\nOrigin: https://bets.example\r\n" +
	"User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36\r\n" +
	"Accept-Encoding: gzip, deflate, br, zstd\r\nAccept-Language: en-US,en;q=0.9\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n" +
	"Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n" +
	"Sec-WebSocket-Protocol: " + wire.KeptSubprotocol + ", " + wire.EarlySubprotocol + ", " + wire.Subprotocol + "\r\n\r\n"

// The tags of a stream's parcels.
const (
	stepConnect = iota
	stepWrite
	stepOpen
	stepEnded
)

// dial starts a handshake that takes as long as it would over the distance. It resumes the session if it can.
func (n *Network) dial(to *member, target *api.Target, oneWay time.Duration, resumed session) *stream {
	s := &stream{network: n, fd: -1, to: to, oneWay: oneWay, shaking: true}
	if to.Elsewhere {
		n.line.holdRelaxed(Now()+handshakeTrips*2*oneWay, s, stepOpen, nil)
		return s
	}
	s.url = target.WebSocket
	n.line.holdRelaxed(Now()+3*oneWay, s, stepConnect, s.hello(resumed)) // TCP's own round trip, and the hello's way
	return s
}

// deliver takes the next step of the handshake, or tells the prover that the connection has ended.
func (s *stream) deliver(step int, flight []byte, _ Time) {
	line := s.network.line
	switch next := line.punctual.next(); {
	case step == stepEnded:
		if c := s.call; c != nil && !c.over {
			c.prover.Leave(s.verifier)
			c.settle()
		}
	case !s.shaking || s.to.cut.Load(): // It has been given up, or will be.
	case step == stepOpen:
		s.opened()
	case next < Now()+longStep && s.yields < mostYields:
		s.yields++
		line.holdRelaxed(next, s, step, flight)
	case step == stepConnect:
		if s.yields = 0; s.connect() != nil {
			s.close()
			return
		}
		line.holdRelaxed(0, s, stepWrite, flight)
	default:
		s.yields = 0
		if _, err := transfer(unix.SYS_WRITE, s.fd, flight); errors.Is(err, unix.EAGAIN) {
			line.holdRelaxed(Now()+connectingPause, s, stepWrite, flight)
		} else if err != nil {
			s.close()
		}
	}
}

func (s *stream) connect() error {
	u, err := url.Parse(s.url)
	if err != nil {
		return err
	}
	ip, err := netip.ParseAddr(u.Hostname())
	if err != nil || !ip.Is4() {
		ip = s.to.UDP.Addr() // spares looking the name up
	}
	port, _ := strconv.Atoi(u.Port()) // Connecting to port 0 fails.
	fd, _, errno := unix.RawSyscall(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if errno != 0 {
		return errno
	}
	s.fd = int(fd)
	err = errors.Join(askForStamps(s.fd), unix.SetsockoptInt(s.fd, unix.SOL_TCP, unix.TCP_NODELAY, 1))
	if !ip.IsLoopback() { // Only on loopback does the kernel soon use a closed connection's port again.
		err = errors.Join(err, unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	}
	if source := s.network.socket.addr.Addr(); !source.IsUnspecified() {
		err = errors.Join(err, unix.SetsockoptInt(s.fd, unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), unix.Bind(s.fd, &unix.SockaddrInet4{Addr: source.As4()}))
	}
	if failed := unix.Connect(s.fd, &unix.SockaddrInet4{Addr: ip.As4(), Port: port}); !errors.Is(failed, unix.EINPROGRESS) {
		err = errors.Join(err, failed)
	}
	return errors.Join(err, s.network.line.watch(s.fd, s))
}

// shake takes what a record held during the handshake, and reports whether that goes on. Like a browser, it sends its
// request with its last flight.
func (s *stream) shake(response, flight []byte, arrived Time) bool {
	line := s.network.line
	switch {
	case flight != nil:
		request := s.ways[outward].seal(append(line.record[:sealedHeader], upgrade...), applicationData)
		line.holdRelaxed(arrived+2*s.oneWay, s, stepWrite, append(flight, request...))
	case bytes.HasPrefix(response, []byte("HTTP/1.1 101")):
		line.holdRelaxed(arrived+s.oneWay, s, stepOpen, nil)
	default:
		return response == nil
	}
	return true
}

// opened ends the handshake, which has failed unless the stream is open.
func (s *stream) opened() {
	if s.shaking = false; s.fd >= 0 && s.ticket != nil {
		s.network.past[s.to.index].session = s.session
	}
	if s.awaited != nil {
		s.awaited.look()
	}
}

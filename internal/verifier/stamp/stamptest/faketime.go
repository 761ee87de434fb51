package stamptest

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/verifier/stamp"
)

// FollowFakeTime has nodes measure in fake time and on the network in memory, if the test runs there.
// A verifier can then take UDP, and no WebSocket.
func FollowFakeTime() {
	if simtest.Current() != nil {
		stamp.Default = machine{}
	}
}

type machine struct{}

// LosesPercent is how much of the fake time is lost by each raw clock that is made from now on.
var LosesPercent atomic.Int64

// Clock takes a nanosecond for each reading, since a verifier refuses a clock that stands still.
func (machine) Clock() stamp.Clock {
	start, loses := time.Now(), LosesPercent.Load()
	return func() stamp.Reading {
		raw := time.Since(start) - time.Duration(time.Since(start).Nanoseconds()*loses/100)
		return stamp.Reading{Before: raw, After: raw + 1, Wall: wall()}
	}
}

func wall() time.Duration { return time.Duration(time.Now().UnixNano()) }

func (machine) NewTimer() (stamp.Timer, error) {
	t := &timer{time.NewTimer(time.Hour), make(chan struct{})}
	t.Stop()
	return t, nil
}

type timer struct {
	*time.Timer
	closed chan struct{}
}

func (t *timer) Set(after time.Duration) { t.Reset(after) }

func (t *timer) Run(ring func()) {
	for {
		select {
		case <-t.C:
			ring()
		case <-t.closed:
			return
		}
	}
}

func (t *timer) Close() error {
	close(t.closed)
	return nil
}

// Listen gives one device, whatever is asked.
func (machine) Listen(address string, _, _ int, _ stamp.Host) (*stamp.Port, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	socket, err := sockets.Default.ListenUDP(at)
	if err != nil {
		return nil, err
	}
	d := &device{socket: socket, came: make(chan struct{}, 1), closed: make(chan struct{})}
	go d.listen()
	return &stamp.Port{Addr: socket.LocalAddr().(*net.UDPAddr).AddrPort(), Devices: []stamp.Device{d}}, nil
}

// A device stamps each datagram exactly.
type device struct {
	socket       sockets.UDP
	came, closed chan struct{}

	mu               sync.Mutex
	received, stamps []stamp.Datagram
}

func (d *device) listen() {
	defer close(d.closed)
	for buffer := make([]byte, stamp.MaxDatagram); ; {
		n, from, err := d.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		d.mu.Lock()
		d.received = append(d.received, stamp.Datagram{Path: stamp.Path{Remote: from}, Data: bytes.Clone(buffer[:n]), At: wall()})
		d.mu.Unlock()
		select {
		case d.came <- struct{}{}:
		default:
		}
	}
}

func (d *device) Wait(pause time.Duration) error {
	came, paused := d.came, (<-chan time.Time)(nil)
	if pause > 0 {
		came, paused = nil, time.After(pause)
	}
	select {
	case <-came:
	case <-paused:
	case <-d.closed:
		return net.ErrClosed
	}
	return nil
}

func (d *device) Send(out []stamp.Datagram) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, sent := range out {
		_, _ = d.socket.WriteToUDPAddrPort(sent.Data, sent.Remote) // It is then lost.
		if sent.Timed {
			d.stamps = append(d.stamps, stamp.Datagram{Data: bytes.Clone(sent.Data), At: wall()})
		}
	}
}

func (d *device) batch(from *[]stamp.Datagram) []stamp.Datagram {
	d.mu.Lock()
	defer d.mu.Unlock()
	batch := (*from)[:min(len(*from), stamp.BatchSize)]
	*from = (*from)[len(batch):]
	return batch
}

func (d *device) Receive() []stamp.Datagram { return d.batch(&d.received) }
func (d *device) Stamps() []stamp.Datagram  { return d.batch(&d.stamps) }
func (d *device) Close() error              { return d.socket.Close() }

// Package stamptest simulates a kernel's clocks and socket, so that tests can
// make them misbehave and compare what is measured with the truth.
package stamptest

import (
	"slices"
	"time"

	"regioncheck/internal/verifier/stamp"
)

// Kernel is a stamp.Device, and its Clock a stamp.Clock. Time passes only when
// it is told to, and by a microsecond in each call. One goroutine may use it.
type Kernel struct {
	// Now is the true time, which the code under test cannot read.
	Now time.Duration
	// Slew is how much faster the wall clock runs: 0.08 is 8%.
	Slew float64
	// SendTime is how long each datagram takes to leave.
	SendTime time.Duration
	// NoReceiveStamps leaves arrivals unstamped.
	NoReceiveStamps bool

	// Sent is given each datagram as it leaves.
	Sent func(stamp.Datagram)
	// Stamped, if set, says which stamps a timed datagram's own one turns into.
	Stamped func(stamp.Datagram) []stamp.Datagram
	// Between, if set, is called between any two steps of the code under test
	// that the kernel can tell apart.
	Between func()

	raw, wall time.Duration
	frozen    bool
	flying    []flight // by time of arrival
	received  []stamp.Datagram
	stamps    []stamp.Datagram
}

type flight struct {
	stamp.Datagram
	due time.Duration
}

// New returns a kernel whose wall clock says 2026.
func New() *Kernel { return &Kernel{wall: 56 * 365 * 24 * time.Hour} }

// Deliver has a datagram arrive after the delay.
func (k *Kernel) Deliver(d stamp.Datagram, delay time.Duration) {
	at := 0
	for at < len(k.flying) && k.flying[at].due <= k.Now+delay {
		at++
	}
	k.flying = slices.Insert(k.flying, at, flight{d, k.Now + delay})
}

// Pass lets time go by, in which datagrams arrive and are stamped.
func (k *Kernel) Pass(d time.Duration) {
	end := k.Now + d
	for len(k.flying) > 0 && k.flying[0].due <= end {
		f := k.flying[0]
		k.flying = k.flying[1:]
		k.runUntil(f.due)
		if f.At = k.wall; k.NoReceiveStamps {
			f.At = 0
		}
		k.received = append(k.received, f.Datagram)
	}
	k.runUntil(end)
}

func (k *Kernel) runUntil(t time.Duration) {
	if d := t - k.Now; !k.frozen {
		k.raw += d
		k.wall += d + time.Duration(k.Slew*float64(d))
	}
	k.Now = t
}

// Freeze is Pass with both clocks standing still, as in a paused virtual machine.
func (k *Kernel) Freeze(d time.Duration) {
	k.frozen = true
	k.Pass(d)
	k.frozen = false
}

// Step moves the wall clock.
func (k *Kernel) Step(d time.Duration) { k.wall += d }

// Await passes time until a datagram is waiting, but no later than limit, and
// reports whether one is.
func (k *Kernel) Await(limit time.Duration) bool {
	if len(k.received) == 0 {
		if len(k.flying) > 0 {
			limit = min(limit, k.flying[0].due)
		}
		k.Pass(max(0, limit-k.Now))
	}
	return len(k.received) > 0
}

func (k *Kernel) between() {
	k.Pass(time.Microsecond)
	if k.Between != nil {
		k.Between()
	}
}

// Clock takes a reading, which can itself be interrupted.
func (k *Kernel) Clock() (r stamp.Reading) {
	k.between()
	r.Before = k.raw
	k.between()
	r.Wall = k.wall
	k.between()
	r.After = k.raw
	return r
}

// Wait passes the pause. Tests wait for datagrams with Await.
func (k *Kernel) Wait(pause time.Duration) error {
	k.Pass(pause)
	return nil
}

// Receive returns the datagrams that have arrived.
func (k *Kernel) Receive() []stamp.Datagram { return k.take(&k.received) }

// Stamps returns the send stamps that are waiting.
func (k *Kernel) Stamps() []stamp.Datagram { return k.take(&k.stamps) }

func (k *Kernel) take(queue *[]stamp.Datagram) []stamp.Datagram {
	k.between()
	n := min(len(*queue), stamp.BatchSize)
	taken := (*queue)[:n]
	*queue = (*queue)[n:]
	return taken
}

// Send stamps each timed datagram at the instant that it leaves.
func (k *Kernel) Send(out []stamp.Datagram) {
	for _, d := range out {
		k.between()
		k.Pass(k.SendTime)
		d.Data = slices.Clone(d.Data)
		if own := (stamp.Datagram{Data: append([]byte("headers"), d.Data...), At: k.wall}); d.Timed && k.Stamped != nil {
			k.stamps = append(k.stamps, k.Stamped(own)...)
		} else if d.Timed {
			k.stamps = append(k.stamps, own)
		}
		k.Sent(d)
	}
}

// Close does nothing.
func (k *Kernel) Close() error { return nil }

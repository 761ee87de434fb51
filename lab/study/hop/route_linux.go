package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// What is sent to farAddr comes back from there to nearAddr, by way of the route.
const device, nearAddr, farAddr = "hop0", "10.9.0.1", "10.9.0.2"

// A route delays and drops packets, as netem would. Each direction has its own queue.
type route struct {
	roundTrip atomic.Int64
	loss      float64
	// capacity is in bytes a second, or 0. A full route queues for so long, and then drops.
	capacity float64
	buffer   time.Duration
	// carried counts the bytes that it is given for the receiver.
	carried atomic.Int64
}

type packet struct {
	due  time.Time
	data []byte
}

// open makes the device, and serves it until the program ends.
func (r *route) open(mtu int) error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	request, named := unix.NewIfreq(device)
	if err := errors.Join(err, named); err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	script := fmt.Sprintf("ip link set lo up && ip addr add %s/24 dev %s && ip link set %[2]s up mtu %d txqueuelen 20000", nearAddr, device, mtu)
	if output, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil { //nolint:gosec,noctx // The script is fixed, and brief.
		return fmt.Errorf("%w: %s", err, output)
	}
	go r.carry(fd)
	return nil
}

func (r *route) carry(fd int) {
	there, back := delayLine(fd), delayLine(fd)
	var freeAt time.Time
	for buffer := make([]byte, 1<<16); ; {
		n, _ := unix.Read(fd, buffer)
		if n < 40 || buffer[0]>>4 != 4 || rand.Float64() < r.loss {
			continue
		}
		// The sums in the headers do not depend on which address comes first.
		data := slices.Clone(buffer[:n])
		copy(data[12:16], buffer[16:20])
		copy(data[16:20], buffer[12:16])
		leaves, delay := time.Now(), time.Duration(r.roundTrip.Load()/2)
		if int(data[22])<<8|int(data[23]) != port {
			back <- packet{leaves.Add(delay), data}
			continue
		}
		r.carried.Add(int64(n))
		if r.capacity > 0 {
			wait := max(freeAt.Sub(leaves), 0)
			if wait > r.buffer {
				continue
			}
			leaves = leaves.Add(wait + time.Duration(float64(n)/r.capacity*float64(time.Second)))
			freeAt = leaves
		}
		there <- packet{leaves.Add(delay), data}
	}
}

func delayLine(fd int) chan<- packet {
	line := make(chan packet, 1<<16)
	go func() {
		for p := range line {
			if wait := time.Until(p.due); wait > 200*time.Microsecond {
				time.Sleep(wait)
			}
			_, _ = unix.Write(fd, p.data) // It is lost, as any may be.
		}
	}()
	return line
}

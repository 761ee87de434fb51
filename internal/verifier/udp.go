package verifier

import (
	"errors"
	"sync"
	"time"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

const (
	// mostLanes can serve about as many exchanges as maxRemembered allows.
	mostLanes = 6
	// dealBy is the last byte of a packet's challenge id, which is part of a hash.
	dealBy = wire.HeaderSize - 1
	// dealAgain is how long to wait after failing to add a lane.
	dealAgain = time.Minute
)

// dealer divides the port's packets between as many lanes as the load needs.
// All share the one engine, so no rule depends on which lane a packet takes. A
// lane that is not needed keeps its socket and sleeps.
type dealer struct {
	*Verifier
	others    []stamp.Device // the sockets after the first
	running   sync.WaitGroup
	seats     *seats
	inUse     int
	notBefore time.Duration
}

// serveUDP serves until the port's first socket is closed. That socket's lane is
// always in use, so it does the dealing.
func (v *Verifier) serveUDP() (err error) {
	d := &dealer{Verifier: v, inUse: 1, seats: findSeats(min(v.cores.most, mostLanes))}
	first := d.lane(v.port.First)
	first.loaded = d.adjust
	first.run()
	for _, device := range d.others {
		err = errors.Join(err, device.Close())
	}
	d.running.Wait()
	return err
}

func (d *dealer) lane(device stamp.Device) *lane {
	return &lane{number: len(d.others), engine: d.engine, seats: d.seats, socket: stamp.NewSocket(device, d.engine.clock)}
}

func (d *dealer) adjust(now time.Duration, cores float64, lanes int) {
	d.cores.adjust(now, cores > crowded)
	if lanes == d.inUse || now < d.notBefore {
		return
	}
	if err := d.deal(lanes); err != nil {
		d.cfg.Log.Warn("cannot spread the UDP load over more cores", "sockets", lanes, "error", err)
		d.notBefore = now + dealAgain
		return
	}
	d.inUse = lanes
}

func (d *dealer) deal(lanes int) error {
	for 1+len(d.others) < lanes {
		device, err := d.port.Another()
		if err != nil {
			return err
		}
		d.others = append(d.others, device)
		d.running.Go(d.lane(device).run)
	}
	return d.port.Deal(lanes, dealBy)
}

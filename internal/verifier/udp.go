package verifier

import (
	"errors"
	"sync"
	"time"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

const (
	// mostWorkers can serve about as many exchanges as maxRemembered allows.
	mostWorkers = 6
	// dealBy is the last byte of a packet's challenge id, which is part of a hash.
	dealBy = wire.HeaderSize - 1
	// dealAgain is how long to wait after failing to add a worker.
	dealAgain = time.Minute
)

// dealer divides the port's packets between as many workers as the load needs.
// All share the one engine, so no rule depends on which worker a packet takes. A
// worker that is not needed keeps its socket and sleeps.
type dealer struct {
	*Verifier
	others    []stamp.Device // the sockets after the first
	running   sync.WaitGroup
	affinity  *affinity
	inUse     int
	notBefore time.Duration
}

// serveUDP serves until the port's first socket is closed. That socket's worker is
// always in use, so it does the dealing.
func (v *Verifier) serveUDP() (err error) {
	d := &dealer{Verifier: v, inUse: 1, affinity: findAffinity(min(v.cores.most, mostWorkers))}
	first := d.worker(v.port.First)
	first.loaded = d.adjust
	first.run()
	for _, device := range d.others {
		err = errors.Join(err, device.Close())
	}
	d.running.Wait()
	return err
}

func (d *dealer) worker(device stamp.Device) *worker {
	return &worker{number: len(d.others), engine: d.engine, affinity: d.affinity, socket: stamp.NewSocket(device, d.engine.clock)}
}

func (d *dealer) adjust(now time.Duration, cores float64, workers int) {
	d.cores.adjust(now, cores)
	if workers == d.inUse || now < d.notBefore {
		return
	}
	if err := d.deal(workers); err != nil {
		d.cfg.Log.Warn("cannot spread the UDP load over more cores", "sockets", workers, "error", err)
		d.notBefore = now + dealAgain
		return
	}
	d.inUse = workers
}

func (d *dealer) deal(workers int) error {
	for 1+len(d.others) < workers {
		device, err := d.port.Another()
		if err != nil {
			return err
		}
		d.others = append(d.others, device)
		d.running.Go(d.worker(device).run)
	}
	return d.port.Deal(workers, dealBy)
}

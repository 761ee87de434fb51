package verifier

import "time"

// worked counts time spent on so many packets.
func (e *engine) worked(d time.Duration, packets int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if d < stallLimit {
		e.load.work(d)
	} else {
		e.look(0) // that was a stall and no work, and reports may just have left late
	}
	e.load.packets += packets
}

// starved counts a turn that began so long after it was due. A longer wait is a stall, and says nothing of the load.
func (e *engine) starved(late time.Duration) {
	if late < stallLimit {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.load.usualWait += (min(late, longestPeriod) - e.load.usualWait) / 32
		e.load.unserved += late.Seconds() * late.Seconds() / 2
	}
}

// rest returns how long a worker should pause after a turn of that length, or 0
// if it should wait for a packet.
func (e *engine) rest(worker int, turn time.Duration) (pause time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if period := e.load.period(); period > 0 {
		pause = max(time.Nanosecond, period-turn)
	}
	e.pacing[worker] = pause > 0
	e.keepTicking()
	return pause
}

// lookEvery returns how often the clocks must be watched.
func (e *engine) lookEvery() time.Duration {
	switch open, remembered := e.held(); {
	case open > 0:
		return tickEvery
	case remembered > 0 && e.now < e.submittable:
		return glanceEvery
	}
	return never
}

// keepTicking sees to it that they are.
func (e *engine) keepTicking() {
	if every := e.lookEvery(); every < e.tickAfter && e.pacing == [mostWorkers]bool{} {
		e.tickAfter = every
		e.wake(every)
	}
}

// tick looks at the clocks, and settles exchanges that have run out of time.
func (e *engine) tick() {
	var out outbox
	e.mu.Lock()
	e.look(never)
	e.expire(&out)
	e.tickAfter = never
	e.keepTicking()
	e.mu.Unlock()
	new(settler).settle(e, &out)
}

// expire ends exchanges that have run out of time, though not so many at once
// that a flood of them would hold up the rest.
func (e *engine) expire(out *outbox) {
	for _, a := range e.accounts {
		e.expireOf(a, out)
	}
}

func (e *engine) expireOf(a *account, out *outbox) {
	for most := len(out.ended) + expireBatch/len(e.accounts); len(out.ended) < most; {
		ids := a.timeouts.due(e.now, expireBatch/len(e.accounts))
		if len(ids) == 0 {
			return
		}
		for _, id := range ids {
			if x := a.open[id]; x != nil && !x.ended {
				x.silent = true
				e.end(x, out)
			}
		}
	}
}

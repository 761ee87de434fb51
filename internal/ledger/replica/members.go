package replica

import (
	"fmt"
	"net"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
)

const maxSeats = 9

func (e *engine) seat(_ *call, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	name, addr := string(r.Bytes()), string(r.Rest())
	if host, _, err := net.SplitHostPort(addr); err != nil || host == "" || name == "" || len(request) > entry.MaxName {
		return nil, fmt.Errorf("%w: a replica needs a name and an address such as host:port", entry.ErrInvalid)
	}
	return e.changeRoll(func(roll entry.Roll) (entry.Roll, error) {
		old, seated := roll.Seat(name)
		switch {
		case old.Addr == addr:
			return roll, nil
		case !seated && len(roll.Seats) >= maxSeats:
			return roll, fmt.Errorf("%w: a ledger has at most %d replicas", entry.ErrInvalid, maxSeats)
		}
		return roll.With(entry.Seat{Name: name, Addr: addr, Learner: old.Learner || !seated}), nil
	})
}

func (e *engine) unseat(_ *call, request []byte) ([]byte, error) {
	name := string(request)
	return e.changeRoll(func(roll entry.Roll) (entry.Roll, error) {
		next := roll.Without(name)
		switch {
		case len(next.Seats) == len(roll.Seats):
			return roll, nil
		case len(next.Voters()) == 0:
			return roll, fmt.Errorf("%w: %s is the last voter", entry.ErrInvalid, name)
		case name == e.cfg.Identity.Name:
			e.post(func() { e.node.HandOver() })
			return roll, elsewhere(consensus.ErrNotLeader)
		}
		return next, nil
	})
}

// changeRoll proposes what change makes of the roll, until it has nothing left to change.
func (e *engine) changeRoll(change func(entry.Roll) (entry.Roll, error)) ([]byte, error) {
	for {
		if err := e.linearize(); err != nil {
			return nil, err
		}
		roll := e.store.Applied().Roll
		next, err := change(roll)
		if err != nil || next.Version == roll.Version {
			return roll.Append(nil), err
		}
		p := &proposal{done: make(chan decision, 1)}
		e.post(func() {
			e.noteStatus() // p is abandoned with this term, so the loop must know of it
			at, err := e.node.ProposeRoll(next)
			e.proposals.track(at, err, p)
		})
		if _, err := e.decided(p); err != nil {
			return nil, err
		}
	}
}

func (e *engine) force(*call, []byte) ([]byte, error) {
	refusal, err := ask(e, func() error { return e.node.Force(time.Unix(0, int64(e.clock.Read().Wall))) })
	if refusal != nil {
		return nil, fmt.Errorf("%w: %w", entry.ErrInvalid, refusal)
	}
	return nil, err
}

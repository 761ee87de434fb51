package replica

import (
	"fmt"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// keepVersion reports whether the log is at the cluster version that this leader has heard of. If not, it proposes that
// version, and nothing else may be proposed meanwhile. This is the only way in which the version is raised: in a new ledger,
// at the end of an upgrade, and in a ledger that a recovery has taken back to before one.
func (e *engine) keepVersion() bool {
	ps, heard := &e.proposals, e.cfg.Identity.Version.Active()
	if ps.raise != nil {
		select {
		case <-ps.raise.done:
			ps.raise = nil
		default:
			return false
		}
	}
	if e.store.Applied().Version >= heard {
		return true
	}
	ps.raise = &proposal{done: make(chan decision, 1)}
	at, err := e.node.Propose(entry.Raise{To: heard}.Command(e.clock.NowMs()).Append(nil))
	ps.track(at, err, ps.raise)
	return false
}

// raiseVersion raises the cluster version to the one in the request, and replies with the version of the log.
func (e *engine) raiseVersion(_ *call, request []byte) ([]byte, error) {
	number, err := rpc.DecodeNumber(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	to := version.Cluster(number)
	if err := to.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", entry.ErrInvalid, err)
	}
	if err := e.linearize(); err != nil {
		return nil, err
	}
	e.cfg.Identity.Version.Hear(to)
	if _, err := e.propose(entry.KindSave, nil); err != nil {
		return nil, err
	}
	return rpc.EncodeNumber(uint64(e.store.Applied().Version)), nil
}

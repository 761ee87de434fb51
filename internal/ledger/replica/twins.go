package replica

import (
	"errors"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

// supersededPause is how long a replica that its peers refuse waits before it recovers as a new run. If its
// copy still runs, the two then take turns, and each turn is safe.
const supersededPause = 2 * time.Second

var announcingRuns = version.Since(version.V4, "coordinators leaving replicas that copies have replaced")

var errSuperseded = errors.New("this replica runs twice: its peers have met a later run under its name; find the copy and stop it")

// attend notes which run of a coordinator is at work.
func (e *engine) attend(_ *call, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	run, name := r.Uvarint(), string(r.Bytes())
	if r.Close() != nil || len(name) > entry.MaxName {
		return nil, entry.ErrInvalid
	}
	e.twins.Hear(time.Now(), name, run)
	// A reply with an earlier leader's mark would move the client's own on. It could then not tell that the replies to its
	// open saves are of the same log, and would make all of them again.
	e.awaitOpening()
	return nil, nil
}

// runningTwice names the nodes that this replica knows to have a twin, which may include itself.
func (r *Replica) runningTwice() []string {
	names := r.twins.Names(time.Now())
	if at := r.supersededAt.Load(); at != nil && time.Since(*at) < 5*supersededPause {
		names = append(names, r.cfg.Identity.Name)
	}
	return names
}

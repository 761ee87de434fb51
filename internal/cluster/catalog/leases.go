package catalog

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

// A coordinator counts its lease on its own clock, which stands still while its machine is paused. It then wakes with a
// snapshot that seems Fresh, and nothing on that machine can tell. So a lease that has been waited out is also ended in the
// catalog, in two steps that trust no clock:
//
//  1. An entry says which revision that coordinator's challenges must have been issued from. Each token has its Issuer, and a
//     judge that has the entry refuses the others, if their terms have changed since.
//  2. The ledger refuses every verdict whose judge did not have the entry.
//
// The pause between the two is for speed alone. The coordinators that run read the entry in it, so none of their saves is refused.

// EndingLeases is the feature of EndLeases, and of tokens that have an issuer.
var EndingLeases = version.Since(version.V5, "ending a paused coordinator's lease")

// readingTime is the pause between the two steps.
const readingTime = 250 * time.Millisecond

var (
	// endedLeases has the least revision for each coordinator, by its name.
	endedLeases = NewKind[uint64]("endedlease").Unlisted()
	judgedFrom  = NewKind[Raw](strings.TrimSuffix(entry.JudgedFromKey, "/")).Unlisted()
)

// EndLeases returns once none of these coordinators' challenges, issued or not, can get a verdict on terms that had been
// changed by rev.
func (c *Catalog) EndLeases(ctx context.Context, coordinators []string, rev uint64) error {
	if len(coordinators) == 0 || !EndingLeases.On(c.Snapshot().Version()) {
		return nil
	}
	err := c.Update(ctx, func(tx *Tx) error {
		for _, name := range coordinators {
			if least, _ := endedLeases.Read(tx, name); least < rev {
				endedLeases.Put(tx, name, rev)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var written uint64
	for _, name := range coordinators {
		written = max(written, endedLeases.RevisionOf(c.Snapshot(), name))
	}
	if c.Snapshot().judgedFrom() >= written {
		return nil
	}
	if err := sleep.For(ctx, readingTime); err != nil {
		return err
	}
	return c.Update(ctx, func(tx *Tx) error {
		if value, _ := judgedFrom.Read(tx, ""); entry.JudgedFrom(value) < written {
			judgedFrom.Put(tx, "", binary.BigEndian.AppendUint64(nil, written))
		}
		return nil
	})
}

func (s *Snapshot) judgedFrom() uint64 {
	if value, ok := judgedFrom.Get(s, ""); ok {
		return entry.JudgedFrom(*value)
	}
	return 0
}

// LeaseEnded reports whether a coordinator's challenge from a revision must get no verdict. Until that is final, a judge that
// has not heard of it may still save one. A challenge whose own terms have not changed is spared, so that a dead coordinator's
// checks are not lost to other tenants' changes.
func (s *Snapshot) LeaseEnded(coordinator string, rev uint64, check *CheckTerms) (ended, final bool) {
	least, ok := endedLeases.Get(s, coordinator)
	if !ok || rev >= *least {
		return false, false
	}
	changed := s.lastChangeOf(check)
	if changed <= rev {
		return false, false
	}
	return true, s.judgedFrom() >= max(changed, endedLeases.RevisionOf(s, coordinator))
}

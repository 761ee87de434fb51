package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/store"
)

const (
	// chorePause follows a try that succeeded, and behindPause one that waits for another replica.
	chorePause  = 100 * time.Millisecond
	behindPause = 500 * time.Millisecond
	// failurePause is longer, so that a peer that cannot take the snapshot does not stop the packing.
	failurePause = 3 * time.Second
	// stalledAfter is how long a chore may wait for another replica before that is a failure. It is twice the longest usual wait for the archive's claim.
	stalledAfter = 2 * time.Minute
)

// The chores' names are in the log, the status and the metrics.
const (
	packChore        = "pack"
	catchUpChore     = "catch up"
	scrubChore       = "scrub"
	noteChore        = "note the erasures"
	claimChore       = "use the archive"
	archiveChore     = "archive"
	recheckChore     = "check an upload"
	purgeChore       = "purge"
	indexChore       = "index"
	listChore        = "keep the list of erasures in the archive"
	shipChore        = "back up the log"
	compactChore     = "back up the snapshot"
	lastListingChore = "look for late uploads"
)

// chores knows which work is failing. It is safe for any goroutine.
type chores struct {
	ctx    context.Context
	log    *slog.Logger
	failed *prometheus.CounterVec
	// failures has, by the name of a chore, the string that says why its last try failed.
	failures sync.Map
}

func (cs *chores) begin(name string) chore { return chore{all: cs, name: name} }

// repeat does a chore until the context ends.
func (cs *chores) repeat(name string, work func() error) {
	c := cs.begin(name)
	for pause := chorePause; sleep.For(cs.ctx, pause) == nil; {
		pause = c.done(work())
	}
}

// failure is empty unless the chore's last try failed.
func (cs *chores) failure(name string) string {
	stored, _ := cs.failures.Load(name)
	failure, _ := stored.(string)
	return failure
}

// ofArchive returns the failure of each chore that uses the archive, since one that lasts, as under an object lock, must hide no other.
func (cs *chores) ofArchive() (failures []string) {
	if failure := cs.failure(claimChore); failure != "" { // The others follow from it.
		return []string{failure}
	}
	for _, name := range []string{archiveChore, recheckChore, purgeChore, indexChore, listChore, shipChore, compactChore, lastListingChore} {
		if failure := cs.failure(name); failure != "" {
			failures = append(failures, failure)
		}
	}
	return failures
}

// forgetRefusals drops the other chores' refusals from before the claim was made. Their next tries may have a long backlog,
// and until those ended the replica would go on asking for take-archive.
func (cs *chores) forgetRefusals() {
	for name, failure := range cs.failures.Range {
		if strings.Contains(fmt.Sprint(failure), store.TakeOver) {
			cs.failures.CompareAndDelete(name, failure)
		}
	}
}

// chore is work that is tried again and again. It logs a failure once. One goroutine owns it.
type chore struct {
	all            *chores
	name, reported string
	// failingSince is the time of the first try since the last that succeeded, or zero.
	failingSince time.Time
	// behindSince is that of the first of an unbroken run of tries that ended in store.ErrBehind.
	behindSince time.Time
}

// stalled reports whether every try has failed for stalledAfter.
func (c *chore) stalled() bool {
	return !c.failingSince.IsZero() && time.Since(c.failingSince) > stalledAfter
}

// done returns how long to wait before the next try.
func (c *chore) done(err error) time.Duration {
	behind := errors.Is(err, store.ErrBehind)
	if behind {
		c.behindSince = cmp.Or(c.behindSince, time.Now())
	} else {
		c.behindSince = time.Time{}
	}
	if err == nil || c.all.ctx.Err() != nil {
		c.failingSince = time.Time{}
		c.forgetFailure()
		return chorePause
	}
	c.failingSince = cmp.Or(c.failingSince, time.Now())
	// A try at archiving or indexing can work through a long backlog before it ends so. A purge that waits for either says that itself.
	if behind && (c.name == archiveChore || c.name == indexChore || time.Since(c.behindSince) <= stalledAfter) {
		c.forgetFailure()
		return behindPause
	}
	c.all.failures.Store(c.name, "cannot "+c.name+": "+err.Error())
	if c.all.failed.WithLabelValues(c.name).Inc(); err.Error() != c.reported {
		c.reported = err.Error()
		c.all.log.Error("cannot "+c.name+"; trying again", "error", err)
	}
	if c.name == shipChore && time.Since(c.failingSince) < backupLateAfter { // Each pause adds to what a recovery would lose.
		return behindPause
	}
	return failurePause
}

func (c *chore) forgetFailure() {
	c.all.failures.Delete(c.name)
	c.reported = ""
}

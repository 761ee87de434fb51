package herd

// This file is the leading host's view of the replicas, from a zone that is never lost.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/scenario"
)

const lookEvery, leaderWait = 250 * time.Millisecond, 15 * time.Second

// A look is the replicas' own account, at a time of the load.
type look struct {
	At     time.Duration
	Leader string
	// Most and Least are the verdicts of the replicas that answered.
	Most, Least uint64
	// Whole says that every replica answered, and that none is recovering.
	Whole bool
}

func lookAt(ctx context.Context, client *ledger.Client) (l look) {
	ctx, cancel := context.WithTimeout(ctx, 4*lookEvery)
	defer cancel()
	status, err := client.Status(ctx)
	l.Leader, l.Whole = status.Leader, err == nil
	var counts []uint64
	for _, m := range status.Members {
		l.Whole = l.Whole && m.Up && !m.Recovering
		if m.Up {
			counts = append(counts, m.Verdicts)
		}
	}
	if len(counts) > 0 {
		l.Most, l.Least = slices.Max(counts), slices.Min(counts)
	}
	return l
}

// leader waits for one if there is none.
func (h *host) leader(ctx context.Context) (name string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	err := h.cluster.Await(ctx, func(ctx context.Context) error {
		if name = lookAt(ctx, h.observer).Leader; name == "" {
			return errors.New("no replica is known to lead")
		}
		return nil
	})
	return name, err
}

// watch looks at the replicas for as long as the load lasts.
func (h *host) watch(ctx context.Context, start time.Time) (looks []look) {
	for at := start; time.Since(start) < h.length() && sleep.Until(ctx, at) == nil; at = time.Now().Add(lookEvery) {
		l := lookAt(ctx, h.observer)
		l.At = time.Since(start)
		looks = append(looks, l)
	}
	return looks
}

// caughtUp returns the first time after healed at which every replica had all that any had one look earlier.
func caughtUp(looks []look, healed time.Duration) (_ time.Duration, ok bool) {
	for i := 1; i < len(looks); i++ {
		if l, before := looks[i], looks[i-1]; before.At >= healed && before.Leader != "" && l.Whole && l.Least >= before.Most {
			return l.At - healed, true
		}
	}
	return 0, false
}

// leadFromLostZone has the ledger led from the zone that the first fault hits, if it hits one. Just before that fault,
// release leaves the choice to the ledger again.
func (h *host) leadFromLostZone(ctx context.Context) (release func(ctx context.Context, start time.Time) error, _ error) {
	from, _ := h.faultSpan()
	i := slices.IndexFunc(h.Layout, func(n cluster.Node) bool {
		return n.Role == scenario.Replica && slices.ContainsFunc(h.lossesOf(n.Zone), func(f scenario.Fault) bool { return f.At == from })
	})
	if i < 0 {
		return func(context.Context, time.Time) error { return nil }, nil
	}
	wanted := h.Layout[i]
	operator, _, err := h.connect(wanted, *h.steward()) // Only a replica's identity may choose the leader.
	if err != nil {
		return nil, err
	}
	err = operator.Prefer(ctx, wanted.Name)
	if err == nil {
		err = h.cluster.Await(ctx, func(ctx context.Context) error {
			if lookAt(ctx, h.observer).Leader != wanted.Name {
				return fmt.Errorf("%s has not taken the lead", wanted.Name)
			}
			return nil
		})
	}
	h.closers = append(h.closers, operator.Close)
	return func(ctx context.Context, start time.Time) error {
		return errors.Join(sleep.Until(ctx, start.Add(scenario.Duration(from)-time.Second)), operator.Prefer(ctx, ""))
	}, err
}

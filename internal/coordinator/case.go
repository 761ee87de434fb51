package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// gathered is a case with the listing of each of its picks. Looking those up again at each stage would miss the cache.
type gathered struct {
	record.Case
	shapes   shapes
	listings [api.MaxVerifiers]*listed
}

// caseOf gathers all that the judge needs: the reports, the region, the listings, and what is
// known of each picked verifier's health.
func (c *Coordinator) caseOf(ctx context.Context, terms challenge.Challenge, reports [][]byte) (gathered, error) {
	rec, err := record.New(terms, reports)
	if err != nil {
		return gathered{}, api.Refuse(api.CodeBadReport, "%v", err)
	}
	rec.UseNewestFormat()
	if err := c.acceptCarried(ctx, rec); err != nil {
		return gathered{}, err
	}
	shape, err := c.Catalog.Shape(ctx, terms.Tenant, catalog.ShapeID(terms.RegionHash))
	if err != nil {
		return gathered{}, err
	}
	prepared := gathered{Case: record.Case{Record: rec, Region: shape.Region, Proven: new(record.Proven)}, shapes: shapes{border: shape}}
	if terms.HasZones() {
		zones, err := c.zones(ctx, terms.Tenant, catalog.ShapeID(terms.ZonesHash))
		if err != nil {
			return gathered{}, err
		}
		prepared.shapes.zones = zones
		prepared.Zones = zones.Zones
	}
	wasReady := c.Roster.Ready()
	var failure error
	err = c.Catalog.Seek(ctx, func(snapshot *catalog.Snapshot) bool {
		failure = c.lookUp(snapshot, &prepared)
		return !errors.Is(failure, errUnknownListing)
	})
	if err := cmp.Or(err, failure); err != nil {
		return gathered{}, err
	}
	dropFalseLimits(prepared.Case)
	if err := c.admitDate(c.Ledger.Now().Ms); err != nil {
		return gathered{}, err
	}
	if err := c.admitClocks(time.Duration(c.Ledger.Now().Ms-terms.IssuedMs) * time.Millisecond); err != nil {
		return gathered{}, err
	}
	if slices.ContainsFunc(rec.Measurements, func(w record.Measurement) bool { return w.Health == api.DiscardDown }) {
		if err := c.mayBlame(rec, wasReady); err != nil {
			return gathered{}, err
		}
	}
	c.excuseWebSockets(rec)
	return prepared, nil
}

// mayBlame is for a record in which a verifier has just been marked as down. It returns a problem if the fault may be this
// coordinator's. wasReady is what the roster said beforehand.
func (c *Coordinator) mayBlame(rec *record.Record, wasReady bool) error {
	if !wasReady || !c.Roster.Ready() {
		return web.Unavailable(roster.ErrGracePeriod.Error())
	}
	return c.countedElsewhere(rec)
}

// excuseWebSockets marks a verifier as down if its WebSocket fails and a server has no report from it. The agent may be
// behind a proxy, and must not be flagged for that. An agent with data always uses UDP.
func (c *Coordinator) excuseWebSockets(rec *record.Record) {
	if !isServer(rec.Challenge.Context) || rec.Challenge.Data != nil {
		return
	}
	for i, pick := range rec.Challenge.Picks {
		if w := &rec.Measurements[i]; w.Report == nil && w.Health == "" && c.Reach.NoWebSocket(pick.Verifier) {
			w.Health = api.DiscardDown
		}
	}
}

// lookUp gives a case its listings, and its measurements their health.
func (c *Coordinator) lookUp(snapshot *catalog.Snapshot, g *gathered) error {
	rec, revision := g.Record, standing.Revision(snapshot)
	g.Verifiers = make([]*record.Verifier, len(rec.Measurements))
	for i, pick := range rec.Challenge.Picks {
		listing, err := c.listing(snapshot, pick.Listing)
		if err != nil {
			return err
		}
		g.listings[i] = listing
		g.Verifiers[i] = listing.Verifier
		if w := &rec.Measurements[i]; w.Report != nil || !rec.Challenge.IsSpare(i) {
			w.Health = cmp.Or(listing.discard(snapshot, revision, rec.Challenge.IssuedMs), listing.member.Fault(pick.Run, pick.Clock))
		}
	}
	return nil
}

// discard returns what the catalog, at its standing.Revision, has against a listing that was picked at that time, or nothing.
func (listing *listed) discard(snapshot *catalog.Snapshot, revision uint64, issuedMs int64) api.Discard {
	past := listing.past.Load()
	if past == nil || past.revision != revision {
		past = &pastAt{standing.PastOf(snapshot, listing.entry), revision}
		listing.past.Store(past)
	}
	return past.Discard(issuedMs)
}

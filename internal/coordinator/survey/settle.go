package survey

import (
	"slices"
	"time"

	"regioncheck/internal/cluster/catalog"
)

// disputeLife is how long a conflict is remembered after it was last seen. A
// later, slower trip does not refute it, and remembering it stops a liar from
// accusing one verifier after another. Forgetting it in the end stops rare
// faults, years apart, from adding up against an honest verifier.
const disputeLife = 24 * time.Hour

func tripOf(d *catalog.Dispute) Trip { return Trip{d.Timer, d.Prover, time.Duration(d.RTTNanos)} }

// stillListed drops what was measured of verifiers whose listing or address has changed since. A sighting that would lose a conflict
// that way is dropped whole, so that the rest of it ends no probation.
func (f *fleet) stillListed(sightings []sighting, measured *fleet) (kept []sighting) {
	outdated := func(t Trip) bool { return !f.has(t.Timer, measured.members[t.Timer].listing) }
	for _, s := range sightings {
		losesConflict := slices.ContainsFunc(s.trips, func(t Trip) bool { return outdated(t) && measured.impossible(t) })
		if f.has(s.Verifier, s.listing) && f.members[s.Verifier].address == s.address && !losesConflict {
			s.trips = slices.DeleteFunc(slices.Clone(s.trips), outdated)
			kept = append(kept, s)
		}
	}
	return kept
}

// settle decides from the sightings and the open disputes, writes the result,
// and returns the findings that changed a verifier's entry.
func (f *fleet) settle(tx *catalog.Tx, sightings []sighting, nowMs int64) map[string]Finding {
	open, trips := f.openDisputes(tx.Snapshot(), sightings, nowMs), []Trip(nil)
	for _, d := range open {
		trips = append(trips, tripOf(&d))
	}
	sighted, early, elsewhere := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, s := range sightings {
		trips = append(trips, s.trips...)
		sighted[s.Verifier], early[s.Verifier] = true, s.early(tx.Snapshot())
		elsewhere[s.Verifier] = s.elsewhere
	}
	hosts := make([]Host, 0, len(f.members))
	for name, m := range f.members {
		hosts = append(hosts, Host{Listing: m.Listing, Standing: m.Standing, Early: early[name], Elsewhere: elsewhere[name]})
	}
	findings := Decide(hosts, trips, f.speed)

	saveDisputes(tx, open, findings)
	for _, s := range sightings {
		if standing := findings[s.Verifier].Standing; standing != catalog.SetAside {
			book(tx, s, standing, nowMs)
		}
	}
	changed := map[string]Finding{}
	for name, finding := range findings {
		v, _ := catalog.Verifiers.Get(tx.Snapshot(), name)
		notYetSurveyed := finding.Note == noteTooFewMetros && !sighted[name]
		if notYetSurveyed || finding == (Finding{v.Standing, v.Note}) {
			continue
		}
		entry, _ := catalog.Verifiers.Read(tx, name)
		verifiers := catalog.Verifiers
		switch finding.Standing {
		case entry.Standing, catalog.Active: // The next survey finds it again.
			verifiers = verifiers.Unlisted()
		case catalog.SetAside:
			tx.Describe("set the verifier %s aside", name)
		default:
			tx.Describe("put the verifier %s back on probation", name)
		}
		entry.SetStanding(tx, finding.Standing)
		entry.Note = finding.Note
		verifiers.Put(tx, name, entry)
		if finding.Standing == catalog.SetAside {
			appointments.Delete(tx, name) // so that it is due as soon as it is back on probation
		}
		changed[name] = finding
	}
	return changed
}

// openDisputes returns the stored disputes that still stand, and the new conflicts. Each stored trip is judged again by
// the listings that its two machines have now, so only a change that makes it possible ends its dispute.
func (f *fleet) openDisputes(s *catalog.Snapshot, sightings []sighting, nowMs int64) map[string]catalog.Dispute {
	open := map[string]catalog.Dispute{}
	for id, d := range catalog.Disputes.All(s, "") {
		timer, prover := f.members[d.Timer], f.members[d.Prover]
		if timer != nil && prover != nil && f.impossible(tripOf(d)) && nowMs-d.SeenMs < disputeLife.Milliseconds() {
			kept := *d
			kept.TimerListing = timer.listing
			kept.ProverListing = prover.listing
			open[id] = kept
		}
	}
	for _, s := range sightings {
		for _, t := range s.trips {
			if f.impossible(t) {
				open[t.Timer+"/"+t.Prover] = catalog.Dispute{
					Timer: t.Timer, TimerListing: f.members[t.Timer].listing, Prover: t.Prover, ProverListing: s.listing,
					RTTNanos: int64(t.RTT), SeenMs: nowMs,
				}
			}
		}
	}
	return open
}

// saveDisputes makes the catalog hold the open disputes that the findings have not ended.
func saveDisputes(tx *catalog.Tx, open map[string]catalog.Dispute, findings map[string]Finding) {
	for id, d := range open {
		if findings[d.Timer].Standing == catalog.SetAside || findings[d.Prover].Standing == catalog.SetAside {
			delete(open, id)
		} else if stored, _ := catalog.Disputes.Read(tx, id); stored != d {
			catalog.Disputes.Put(tx, id, d)
		}
	}
	for id := range catalog.Disputes.All(tx.Snapshot(), "") {
		if _, stands := open[id]; !stands {
			catalog.Disputes.Read(tx, id)
			catalog.Disputes.Delete(tx, id)
		}
	}
}

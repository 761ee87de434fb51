package watch

import (
	"fmt"
	"net/netip"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/record"
)

// nearbyKm is how much farther from a site than the nearest a verifier may be, and still speak for it.
const nearbyKm = 100

// report is what a verifier validly said of a server.
type report struct {
	followup.Disc
	address netip.Addr
}

// withheld reports whether a healthy verifier has nothing to say of a server, which the server can always bring about.
func withheld(d api.Discard) bool {
	return d == api.DiscardMissing || d == api.DiscardTooFewAnswers || d == api.DiscardBadSignature
}

func listingOf(snapshot *catalog.Snapshot, rec *record.Record, i int) (*api.Listing, error) {
	id := rec.Challenge.Picks[i].Listing
	entry, ok := catalog.Listings.Get(snapshot, id.String())
	if !ok {
		return nil, fmt.Errorf("the catalog does not have the listing %s", id)
	}
	return &entry.Listing, nil
}

// reportsOf returns a record's valid reports, and whether any was lost through a fault of its verifier.
func reportsOf(snapshot *catalog.Snapshot, rec *record.Record) (reports []report, spoiled bool, err error) {
	reports = make([]report, 0, len(rec.Measurements))
	for i, m := range rec.Measurements {
		signed, valid := m.ValidReport()
		if !valid {
			spoiled = spoiled || !withheld(m.Discard) && m.Discard != api.DiscardNoData
			continue
		}
		listing, err := listingOf(snapshot, rec, i)
		if err != nil {
			return nil, false, err
		}
		verifier := followup.Verifier{Metro: listing.Metro, Position: geo.Point(listing.Position)}
		reports = append(reports, report{followup.Disc{Verifier: verifier, RadiusKm: m.RadiusKm}, signed.Addr.Unmap()})
	}
	return reports, spoiled, nil
}

// findings are what one check shows of a server. All but anchor rest on two verifiers or more.
type findings struct {
	// best and second are the quickest readings at two or more verifiers. One verifier's lie can make the best no slower, and
	// the second no quicker, than an honest one.
	best, second reading
	// anchor is the quickest at the healthy verifiers nearest to the site, even if that is one, and nearestKm their distance.
	anchor    reading
	nearestKm int
	// elsewhere says that the site was left out, split that no one place fits the discs, and mismatch that verifiers saw
	// unexpected or differing addresses. disputed says that one of these rests on one verifier.
	elsewhere, split, mismatch, disputed bool
	// address is the one that most verifiers saw.
	address netip.Addr
	// noData says that its answers were not from its data.
	noData  bool
	spoiled bool
}

func examine(snapshot *catalog.Snapshot, site geo.Point, rec *record.Record, atMs int64) (f findings, err error) {
	reports, spoiled, err := reportsOf(snapshot, rec)
	if err != nil {
		return f, err
	}
	readings, excluding := make([]reading, 0, api.MaxVerifiers), 0
	for _, r := range reports {
		km := geo.DistanceKm(site, r.Position)
		if readings = append(readings, reading{AtMs: atMs, NearKm: int(km), ExcessKm: int(r.RadiusKm - km)}); km > r.RadiusKm+api.SiteErrorKm {
			excluding++
		}
	}
	address, dissenting := addressOf(reports, rec.Challenge.Expect)
	disagree := rec.Judgement.Reason == api.ReasonDiscsDisagree
	f = findings{spoiled: spoiled, address: address, elsewhere: excluding > 1, mismatch: dissenting > 1}
	f.split = (disagree || dissenting > 0) && split(reports)
	f.disputed = excluding == 1 || dissenting == 1 || disagree && !f.split
	withoutData := 0
	for _, m := range rec.Measurements {
		if m.Discard == api.DiscardNoData {
			withoutData++
		}
	}
	f.noData = withoutData > 1

	for i, m := range rec.Measurements {
		if !withheld(m.Discard) {
			continue
		}
		listing, err := listingOf(snapshot, rec, i)
		if err != nil {
			return f, err
		}
		readings = append(readings, reading{AtMs: atMs, NearKm: int(geo.DistanceKm(site, geo.Point(listing.Position))), Unreachable: true})
	}
	if f.rank(readings); !spoiled && 2*(len(reports)+withoutData) < len(rec.Measurements) {
		f.best, f.second = reading{AtMs: atMs, Unreachable: true}, reading{}
	}
	return f, nil
}

// rank picks from the readings at all healthy verifiers. One that is withheld keeps its place, or a server could choose
// the verifiers that it is judged by.
func (f *findings) rank(readings []reading) {
	if len(readings) < 2 {
		return
	}
	slices.SortFunc(readings, func(a, b reading) int { return a.NearKm - b.NearKm })
	f.nearestKm = readings[0].NearKm
	reach := max(f.nearestKm+nearbyKm, readings[1].NearKm)
	readings = slices.DeleteFunc(readings, func(r reading) bool { return r.NearKm > reach })
	slices.SortStableFunc(readings, bySpeed)
	if f.best = readings[0]; readings[1].measured() {
		f.second = readings[1]
	}
	f.anchor = readings[slices.IndexFunc(readings, func(r reading) bool { return r.NearKm <= f.nearestKm+nearbyKm })]
}

// addressOf returns the address that most reports have, unless it is only one's, and how many have a wrong one.
func addressOf(reports []report, expected []netip.Prefix) (address netip.Addr, dissenting int) {
	most := 1
	for _, r := range reports {
		same := 0
		for _, other := range reports {
			if other.address == r.address {
				same++
			}
		}
		if same > most {
			address, most = r.address, same
		}
		if !slices.ContainsFunc(expected, func(p netip.Prefix) bool { return p.Contains(r.address) }) {
			dissenting++
		}
	}
	if len(expected) == 0 {
		dissenting = max(0, len(reports)-most)
	}
	return address, dissenting
}

// split reports whether, with any one report left out, two of the other discs have no point in common.
func split(reports []report) bool {
	pairs, in := 0, make([]int, len(reports))
	for i, a := range reports {
		for j, b := range reports[:i] {
			if a.LeavesOut(geo.Circle{Centre: b.Position, RadiusKm: b.RadiusKm}) {
				pairs, in[i], in[j] = pairs+1, in[i]+1, in[j]+1
			}
		}
	}
	return pairs > 0 && slices.Max(in) < pairs
}

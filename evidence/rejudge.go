package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// library holds an export's listings and regions by their hashes, which is how verdicts name them.
// Adding replaces a map, so a copy of a library never changes.
type library struct {
	verifiers map[challenge.ListingID]*record.Verifier
	regions   map[[32]byte]*region.Region
	zones     map[[32]byte]*region.Zones
	// keys are for redactions. The audit key vouches for each.
	keys []api.JWK
}

func (l *library) addListing(listing api.Listing) error {
	verifier, err := record.NewVerifier(listing)
	if err == nil {
		l.verifiers = with(l.verifiers, challenge.ListingIDOf(listing), verifier)
	}
	return err
}

func (l *library) addRegion(encoded []byte) error {
	if region.IsZones(encoded) {
		zones, err := region.DecodeZones(encoded)
		if err == nil {
			l.zones = with(l.zones, zones.Hash(), zones)
		}
		return err
	}
	r, err := region.Decode(encoded)
	if err == nil {
		l.regions = with(l.regions, r.Hash(), r)
	}
	return err
}

func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if _, ok := m[key]; ok {
		return m
	}
	next := map[K]V{key: value}
	maps.Copy(next, m)
	return next
}

type numbered struct {
	line int
	text []byte
}

// batch is verdicts that one core judges again.
type batch struct {
	lines []numbered
	library
	tenant  string
	lab     bool
	extract *extract
	start   *start
}

// judged is a verdict that was judged again.
type judged struct {
	link
	line     int
	position uint64 // in the log, from 1, if it is an extract's
	region   string
	outcome  api.Outcome
	redacted bool
	data     bool // it is a proof of data
	basis    Basis
	decision api.Decision
	flaw     error
}

func (b *batch) judge() ([]judged, error) {
	results := make([]judged, len(b.lines))
	var cases []record.Case
	saved := make([]*record.Record, len(b.lines))
	for i, numbered := range b.lines {
		l, err := parseLine(numbered.text)
		if err == nil && l.Verdict == nil {
			err = errors.New("the verdict is empty")
		}
		if err != nil {
			return nil, &FlawError{numbered.line, err}
		}
		results[i] = judged{
			link: linkOf(&l.Verdict.Record), line: numbered.line,
			region: l.Verdict.Region, outcome: l.Verdict.Outcome, redacted: l.Verdict.Redacted != nil,
		}
		var retrial record.Case
		if results[i].redacted {
			results[i].flaw = b.checkRedacted(l.Verdict)
		} else {
			saved[i], retrial, results[i].flaw = b.reopen(l.Verdict)
		}
		if results[i].flaw == nil {
			results[i].flaw = b.extract.check(l.Verdict, results[i].link)
		}
		if results[i].flaw == nil && b.extract != nil {
			results[i].position = l.Verdict.Proof.Index + 1
		}
		if results[i].flaw == nil && !results[i].redacted {
			cases, results[i].data = append(cases, retrial), saved[i].Challenge.Data != nil
			results[i].basis, results[i].decision = basisOf(new(saved[i].Finding())), saved[i].Judgement.Decision
		}
	}
	record.Decide(cases...)
	for i := range results {
		if results[i].flaw == nil && !results[i].redacted {
			results[i].flaw, cases = compare(saved[i], cases[0].Record), cases[1:]
		}
	}
	return results, nil
}

// reopen returns a verdict's record, and a copy of it to decide again.
func (b *batch) reopen(e *entry) (saved *record.Record, retrial record.Case, err error) {
	if saved, err = record.Decode(e.Body); err != nil {
		return nil, retrial, err
	}
	terms, finding := &saved.Challenge, saved.Finding()
	retrial.Record = new(*saved)
	retrial.Record.Measurements, retrial.Record.Judgement = slices.Clone(saved.Measurements), record.Judgement{}
	retrial.Zones = b.zones[terms.ZonesHash]
	switch retrial.Region = b.regions[terms.RegionHash]; {
	case e.gist != gistOf(saved), (e.Basis == nil) != (b.start.Version < exportVersion), e.Basis != nil && *e.Basis != basisOf(&finding),
		!reflect.DeepEqual(e.weighing, weighingOf(&finding)):
		return nil, retrial, errors.New("its readable fields are not those of its record")
	case terms.Tenant != b.tenant:
		return nil, retrial, fmt.Errorf("it is of the tenant %q", terms.Tenant)
	case e.SavedMs > terms.ExpiresMs():
		return nil, retrial, errors.New("it was saved after its challenge had expired")
	case !(terms.Speed >= api.LeastSpeed) && !b.lab:
		return nil, retrial, ErrLab
	case retrial.Region == nil:
		return nil, retrial, fmt.Errorf("its version of the region %s is missing or altered", terms.Region)
	case retrial.Zones == nil && terms.HasZones():
		return nil, retrial, fmt.Errorf("its version of the zones of %s is missing or altered", terms.Region)
	}
	for _, pick := range terms.Picks {
		verifier := b.verifiers[pick.Listing]
		if verifier == nil || verifier.Verifier != pick.Verifier {
			return nil, retrial, fmt.Errorf("the listing of its verifier %s is missing or altered", pick.Verifier)
		}
		retrial.Verifiers = append(retrial.Verifiers, verifier)
	}
	return saved, retrial, nil
}

// compare needs no tolerance: the judge gives the same bits on every processor.
func compare(saved, again *record.Record) error {
	for i, was := range saved.Measurements {
		if is := again.Measurements[i]; was.Discard != is.Discard || was.RadiusKm != is.RadiusKm {
			return fmt.Errorf("the report of %s does not show what the verdict says", saved.Challenge.Picks[i].Verifier)
		}
	}
	was, is := saved.Judgement, again.Judgement
	if was.Outcome != is.Outcome || was.Reason != is.Reason {
		return fmt.Errorf("it says %s %s, but its evidence gives %s %s", was.Outcome, was.Reason, is.Outcome, is.Reason)
	}
	if was.Zones != is.Zones {
		return errors.New("its evidence and its device do not show what it states of the zones")
	}
	if was.Decision != is.Decision || was.Doubt != is.Doubt || was.DeviceKmInside != is.DeviceKmInside || was.DeviceExcluded != is.DeviceExcluded {
		return errors.New("its evidence and its device do not give the decision that it states")
	}
	if !bytes.Equal(saved.Encode(), again.Encode()) {
		return errors.New("its evidence does not give the area that it states")
	}
	return nil
}

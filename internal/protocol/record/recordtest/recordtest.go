// Package recordtest makes records with truly signed reports, for tests.
package recordtest

import (
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// Places that get each outcome when they claim Colorado.
var (
	Denver   = geo.Point{Lat: 39.74, Lon: -104.99}
	Cheyenne = geo.Point{Lat: 41.14, Lon: -104.82}
	Casper   = geo.Point{Lat: 42.85, Lon: -106.32}
)

// Stadium is in a zone of ZonesFile, 2 km west of Denver. The file's other zone is in the state's far corner.
var Stadium = geo.Point{Lat: 39.744, Lon: -105.02}

// ZonesFile has two exclusion zones in Colorado.
const ZonesFile = `{"type": "FeatureCollection", "features": [
{"type": "Feature", "properties": {"name": "Stadium"}, "geometry": {"type": "Polygon", "coordinates":
 [[[-105.023, 39.741], [-105.017, 39.741], [-105.017, 39.747], [-105.023, 39.747], [-105.023, 39.741]]]}},
{"type": "Feature", "properties": {"name": "Ute Mountain"}, "geometry": {"type": "Polygon", "coordinates":
 [[[-109, 37], [-108.3, 37], [-108.3, 37.3], [-109, 37.3], [-109, 37]]]}}]}`

// Colorado is the state by its corners, and six verifiers around it.
type Colorado struct {
	Region    *region.Region
	Verifiers []*record.Verifier
	// Format, if set, makes records in that older format.
	Format  byte
	signers []*sig.Signer
}

// NewColorado gives the verifiers new keys.
func NewColorado(tb testing.TB) *Colorado {
	tb.Helper()
	r, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]]}`), region.Options{})
	require.NoError(tb, err)
	c := &Colorado{Region: r}
	for _, listing := range []api.Listing{
		{Verifier: "den-1", Metro: "den", Position: api.Point{Lat: 39.8, Lon: -104.9}},
		{Verifier: "slc-1", Metro: "slc", Position: api.Point{Lat: 40.76, Lon: -111.89}},
		{Verifier: "abq-1", Metro: "abq", Position: api.Point{Lat: 35.08, Lon: -106.65}},
		{Verifier: "cpr-1", Metro: "cpr", Position: api.Point{Lat: 42.87, Lon: -106.31}},
		{Verifier: "ict-1", Metro: "ict", Position: api.Point{Lat: 37.69, Lon: -97.34}},
		{Verifier: "cpr-2", Metro: "cpr", Position: api.Point{Lat: 42.9, Lon: -106.5}},
	} {
		signer := NewSigner(tb)
		listing.ErrorKm, listing.Key = 1, signer.Public().String()
		verifier, err := record.NewVerifier(listing)
		require.NoError(tb, err)
		c.Verifiers, c.signers = append(c.Verifiers, verifier), append(c.signers, signer)
	}
	return c
}

// NewSigner returns a signer with a new key.
func NewSigner(tb testing.TB) *sig.Signer {
	tb.Helper()
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(tb, err)
	return sig.NewSigner(key)
}

// Check returns the undecided case of a prover at a position, on straight fibre. Edits change the
// terms before the challenge is named.
func (c *Colorado) Check(at geo.Point, edits ...func(*challenge.Terms)) record.Case {
	terms := challenge.Terms{
		IssuedMs: time.Now().UnixMilli(), FreshSeconds: 300, Speed: api.LeastSpeed, Tenant: "northline",
		Region: "US-CO", RegionHash: c.Region.Hash(), Subject: "alice", SubjectKey: c.signers[0].Public(), Context: "wager 7",
	}
	_, _ = rand.Read(terms.Random[:]) // never fails
	for _, v := range c.Verifiers {
		terms.Picks = append(terms.Picks, challenge.Pick{Verifier: v.Verifier, Listing: challenge.ListingIDOf(v.Listing), Run: 1})
	}
	for _, edit := range edits {
		edit(&terms)
	}
	rec := &record.Record{Challenge: challenge.New(terms)}
	if c.Format == 0 {
		rec.UseNewestFormat()
	} else if c.Format < challenge.CompactFormat {
		rec.Challenge = InOlderFormat(c.Format, terms)
	}
	for i := range c.Verifiers {
		report := c.Report(i, at)
		report.Data = terms.Data != nil
		rec.Measurements = append(rec.Measurements, record.Measurement{Report: c.Sign(i, &rec.Challenge, report)})
	}
	return record.Case{Record: rec, Region: c.Region, Verifiers: c.Verifiers}
}

// Report returns verifier i's unsigned report of a prover at a position.
func (c *Colorado) Report(i int, at geo.Point) wire.Report {
	const kmPerMs = 200
	ms := 2 * geo.DistanceKm(at, geo.Point(c.Verifiers[i].Position)) / kmPerMs
	return wire.Report{
		Verifier: c.Verifiers[i].Verifier, Run: 1, Status: wire.Measured,
		RTT: time.Duration(ms * float64(time.Millisecond)), Addr: netip.MustParseAddr("192.0.2.1"),
	}
}

// Sign returns the report as verifier i would give it for the challenge.
func (c *Colorado) Sign(i int, terms *challenge.Challenge, report wire.Report) []byte {
	pick := slices.IndexFunc(terms.Picks, func(p challenge.Pick) bool { return p.Verifier == report.Verifier })
	report.Signature = c.signers[i].Sign(terms.AppendSigned(nil, max(pick, 0), &report))
	return report.Append(nil)
}

// SignFor returns the report as verifier i would give it for a pass.
func (c *Colorado) SignFor(i int, pass wire.Pass, data *dataproof.Commitment, report wire.Report) []byte {
	report.Signature = c.signers[i].Sign(report.AppendSignedOver(pass.AppendSigned(nil), pass.Challenge, pass.SubjectKey, data))
	return report.Append(nil)
}

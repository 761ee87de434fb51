package cheat_test

import (
	"crypto/ed25519"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/world"
)

func TestALiarConfirmsACheaterOnlyIfThatIsWaived(t *testing.T) {
	five, err := world.MatchVerifiers("den-1", "slc-1", "abq-1", "cpr-1", "ict-1")
	require.NoError(t, err)
	path := link.Path{Map: world.BestMap(), Position: geo.Point{Lat: 41.01, Lon: -104.82}} // a kilometre into Wyoming
	var verifiers []link.Verifier
	submissions := make([]api.Submission, 1)
	for _, v := range five {
		verifier := link.Verifier{ID: v.ID, Metro: v.Metro, Position: v.Position, ErrorKm: 1}
		report := wire.Report{Verifier: v.ID, Status: wire.Measured, RTT: path.RoundTrip(&verifier), Addr: netip.IPv6Loopback()}
		verifiers, submissions[0].Reports = append(verifiers, verifier), append(submissions[0].Reports, report.Append(nil))
	}
	fleet, liar := link.NewFleet(verifiers), cheat.Liar{Verifier: "den-1", Key: recordtest.NewSigner(t)}
	cheater, err := cheat.New("outside", "US-CO", path.Position, fleet, 1)
	require.NoError(t, err)
	subject := recordtest.NewSigner(t).Public()
	require.True(t, liar.Help(cheater, fleet, &api.Challenge{ID: wire.ChallengeID{}.String(), SubjectKey: subject.String()}, submissions))

	colorado, err := world.Region("US-CO")
	require.NoError(t, err)
	in, key := judge.Input{Region: colorado, Speed: judge.DefaultSpeed}, liar.Key.Public()
	for _, encoded := range submissions[0].Reports {
		r, err := wire.ParseReport(encoded)
		require.NoError(t, err)
		assert.Equal(t, r.Verifier == "den-1", ed25519.Verify(key[:], r.AppendSigned(nil, wire.ChallengeID{}, subject), r.Signature[:]))
		v := fleet.Find(r.Verifier)
		in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: 1, RTT: r.RTT})
	}
	refused := judge.Judge(in)
	assert.Equal(t, api.ReasonRestsOnOneVerifier, refused.Reason)
	assert.Greater(t, refused.MaxKmOutside, 1.0)
	in.Policy.Waive = []api.Waiver{api.WaiveSurviveLiar}
	assert.True(t, judge.Confirms(in))
}

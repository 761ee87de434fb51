package coordinator_test

import (
	"context"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
	"regioncheck/prover"
)

var (
	// Salida is near the middle of Colorado. The other two are outside it, on opposite sides.
	salida     = geo.Point{Lat: 38.53, Lon: -106.00}
	wamsutter  = geo.Point{Lat: 41.67, Lon: -107.98}
	claytonNM  = geo.Point{Lat: 36.45, Lon: -103.18}
	oneAddress = netip.MustParseAddr("127.0.0.2")
	another    = netip.MustParseAddr("127.0.0.3")
)

// lateKm is the most that the test's own machine may add to a disc.
const lateKm = 25

// machine holds a copy of the subject's key.
type machine struct {
	at      geo.Point
	address netip.Addr
}

// limits is a cluster and one subject's key.
type limits struct {
	*labtest.Lab
	tenant *client.Client
	key    *sig.Signer
	fibre  world.Map
}

// These are the limits that docs/threats.md states. A CONFIRMED here is of a cheater.
func TestWhatTimingCannotProve(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, sandbox.Config{})
	fibre, err := world.MapNamed("fibre")
	require.NoError(t, err)
	l := &limits{lab, lab.As(lab.APIKeys[sandbox.Tenant]), recordtest.NewSigner(t), fibre}
	t.Run("a lent key", l.lentKey)
	t.Run("copies in two places", l.copies)
	t.Run("a lying verifier helps a cheater", l.liarHelps)
	t.Run("a lying verifier accuses an honest prover", l.liarAccuses)
}

func (l *limits) lentKey(t *testing.T) {
	t.Parallel()
	owner, borrower := machine{labtest.Cheyenne, oneAddress}, machine{labtest.Denver, another}
	assert.NotEqual(t, api.Confirmed, l.check(t, api.Ask{}, labtest.Denver, owner).Outcome)
	assert.Equal(t, api.Confirmed, l.check(t, api.Ask{}, labtest.Denver, borrower).Outcome)

	expectOwner := api.Ask{ExpectAddress: api.Addresses{owner.address.String()}}
	assert.Equal(t, api.ReasonAddressMismatch, l.check(t, expectOwner, labtest.Denver, borrower).Reason)
}

func (l *limits) copies(t *testing.T) {
	t.Parallel()
	north, south := machine{wamsutter, oneAddress}, machine{claytonNM, oneAddress}
	assert.NotEqual(t, api.Confirmed, l.check(t, api.Ask{}, salida, north).Outcome)
	assert.NotEqual(t, api.Confirmed, l.check(t, api.Ask{}, salida, south).Outcome)
	assert.Equal(t, api.ReasonAddressMismatch, l.check(t, api.Ask{}, salida, north, machine{claytonNM, another}).Reason)

	shared := l.check(t, api.Ask{}, salida, north, south)
	assert.NotEqual(t, api.Confirmed, shared.Outcome)
	assert.Greater(t, *shared.MaxKmOutside, 61.0, "the nearer copy is 61 km outside")
	assert.Equal(t, api.ReasonNoAnchor, l.check(t, waiving(api.WaiveSurviveLiar), salida, north, south).Reason)

	waived := l.check(t, waiving(api.WaiveAnchor, api.WaiveSurviveLiar), salida, north, south)
	assert.Equal(t, api.Confirmed, waived.Outcome)
	assert.False(t, waived.Anchored)
	assert.Equal(t, []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}, waived.Waived)
}

func waiving(waivers ...api.Waiver) api.Ask { return api.Ask{Policy: api.Policy{Waive: waivers}} }

func (l *limits) liarHelps(t *testing.T) {
	t.Parallel()
	helped := func(ask api.Ask, machines ...machine) *api.Verdict {
		return l.checkWithLiar(t, "den-1", ask, labtest.Denver, machines...)
	}
	cheater := machine{labtest.Cheyenne, oneAddress}
	refused := helped(api.Ask{}, cheater)
	assert.Equal(t, api.ReasonRestsOnOneVerifier, refused.Reason)
	assert.Greater(t, *refused.MaxKmOutside, 15.0, "Cheyenne is 15 km outside")
	assert.Equal(t, api.Confirmed, helped(waiving(api.WaiveSurviveLiar), cheater).Outcome, "the liar's own disc is an anchor")

	var copies []machine
	for _, id := range []string{"slc-1", "abq-1", "cpr-1", "ict-1"} {
		copies = append(copies, machine{l.Fleet.Find(id).Position, oneAddress})
	}
	assert.Equal(t, api.Confirmed, helped(api.Ask{}, copies...).Outcome, "a liar inside together with copies")
	_, err := l.Challenge(l.tenant, api.Ask{
		Region: "US-CO", Subject: "mallory", SubjectKey: l.key.Public().String(), Policy: api.Policy{TwoAnchors: true},
	})
	assert.ErrorContains(t, err, string(api.CodeNoCoverage), "Colorado has one verifier inside")
}

func (l *limits) liarAccuses(t *testing.T) {
	t.Parallel()
	verdict := l.checkWithLiar(t, "cpr-1", api.Ask{}, labtest.Denver, machine{labtest.Denver, oneAddress})
	assert.Equal(t, api.Inconclusive, verdict.Outcome)
	assert.Equal(t, api.ReasonDiscsDisagree, verdict.Reason)
}

func (l *limits) check(t *testing.T, ask api.Ask, claimed geo.Point, machines ...machine) *api.Verdict {
	t.Helper()
	return l.checkWithLiar(t, "", ask, claimed, machines...)
}

// checkWithLiar repeats a check that a busy machine has spoiled, by a late answer or a verifier's stall. The outcome plays no
// part in that. So the cheater has its best attempt, whether the test expects it to pass or to fail.
func (l *limits) checkWithLiar(t *testing.T, liar string, ask api.Ask, claimed geo.Point, machines ...machine) *api.Verdict {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; {
		require.True(t, time.Now().Before(deadline), "every check was spoiled")
		issued, reports := l.measure(t, ask, claimed, machines...)
		if len(reports) < l.Fleet.Len() {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if liar != "" {
			reports = l.lie(t, liar, issued, reports)
		}
		verdict, err := l.tenant.Submit(t.Context(), api.Submission{Token: issued.Token, Reports: reports, WithEvidence: true})
		require.NoError(t, err)
		stalled := func(m api.Measurement) bool { return m.Reason == api.DiscardPaused || m.Reason == api.DiscardDown }
		if !slices.ContainsFunc(verdict.Evidence.Measurements, stalled) {
			return verdict
		}
	}
}

// measure has each verifier time the machine nearest to it. One that is nearer than the claimed
// position holds its answers back, so that all the discs meet there. It stops at a report that is missing or late.
func (l *limits) measure(t *testing.T, ask api.Ask, claimed geo.Point, machines ...machine) (*api.Challenge, [][]byte) {
	t.Helper()
	ask.Region, ask.Subject, ask.SubjectKey, ask.Hint = "US-CO", "mallory", l.key.Public().String(), (*api.Point)(&claimed)
	issued, err := client.Retry(t.Context(), 10*time.Second, func(ctx context.Context) (*api.Challenge, error) {
		return l.tenant.Challenge(ctx, ask)
	})
	require.NoError(t, err)
	var reports [][]byte
	for _, target := range issued.Verifiers {
		verifier := l.Fleet.Find(target.ID)
		nearest := slices.MinFunc(machines, func(a, b machine) int {
			return int(l.path(a.at).RoundTrip(verifier) - l.path(b.at).RoundTrip(verifier))
		})
		alone := *issued
		alone.Verifiers = []api.Target{target}
		wait := max(0, l.path(claimed).RoundTrip(verifier)-l.path(nearest.at).RoundTrip(verifier))
		encoded := l.exchange(t, &alone, nearest, wait)
		report, err := wire.ParseReport(encoded)
		path := l.path(nearest.at)
		if err != nil || report.Status != wire.Measured || report.RTT > path.RoundTrip(verifier)+wait+path.Flight(lateKm) {
			break
		}
		reports = append(reports, encoded)
	}
	return issued, reports
}

func (l *limits) path(at geo.Point) *link.Path {
	return &link.Path{Map: l.fibre, Position: at, Slow: labtest.Slow}
}

func (l *limits) exchange(t *testing.T, issued *api.Challenge, from machine, wait time.Duration) []byte {
	t.Helper()
	network, err := link.NewNetworkFrom(l.Fleet, from.address)
	require.NoError(t, err)
	defer network.Close()
	call, err := network.Dial(*l.path(from.at), issued)
	require.NoError(t, err)
	session, err := prover.NewSession(issued, l.key, func(verifier int, packet []byte) { call.SendAfter(wait, verifier, packet) })
	require.NoError(t, err)
	require.NoError(t, call.Run(t.Context(), session))
	if len(session.Reports()) == 0 {
		return nil
	}
	return session.Reports()[0]
}

// lie replaces a verifier's report with one, signed with its own key, that puts the subject within 40 km of it.
func (l *limits) lie(t *testing.T, liar string, issued *api.Challenge, reports [][]byte) [][]byte {
	t.Helper()
	_, state, err := credentials.Load(filepath.Join(l.Dir, "nodes", liar, "credentials"))
	require.NoError(t, err)
	id, err := wire.ParseChallengeID(issued.ID)
	require.NoError(t, err)
	i := slices.IndexFunc(issued.Verifiers, func(target api.Target) bool { return target.ID == liar })
	require.NotEqual(t, -1, i, "%s was not picked", liar)
	report, err := wire.ParseReport(reports[i])
	require.NoError(t, err)
	report.RTT = l.path(geo.Point{}).Flight(40)
	report.Signature = credentials.ReportSigner(state.Secrets[0]).Sign(report.AppendSigned(nil, id, l.key.Public()))
	reports[i] = report.Append(nil)
	return reports
}

package coordinator

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

func (r *rig) slotAsk(issuedMs int64) *ServerAsk {
	return &ServerAsk{
		Ask: api.Ask{
			Region: "US-CO", Subject: "db", SubjectKey: r.colorado.Verifiers[0].Key, Hint: (*api.Point)(&recordtest.Denver),
			Context: api.ServerContext + "stamp", Data: dataproof.Commitment{Blocks: 1}.String(),
		},
		Owed: true,
		Slot: &SlotTerms{
			Epoch: r.Ledger.Now().Epoch, IssuedMs: issuedMs, Border: catalog.ShapeID(r.colorado.Region.Hash()),
			FreshSeconds: catalog.DefaultFreshSeconds, Speed: api.LeastSpeed,
		},
	}
}

func (r *rig) slot(issuedMs int64) (*api.Challenge, challenge.Challenge) {
	issued, err := r.IssueForServer(r.t.Context(), northline, r.slotAsk(issuedMs))
	require.NoError(r.t, err)
	terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	return issued, terms
}

func TestAskingAgainInASlotBringsNoNewChance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, moment := newRig(t), time.Now().UnixMilli()
		first, terms := r.slot(moment)
		verdict, err := r.Submit(t.Context(), &api.Submission{Token: first.Token})
		require.NoError(t, err)
		for range 8 {
			time.Sleep(100 * time.Millisecond)
			for _, v := range r.roster.verifiers {
				v.busy = float64(rand.Text()[0]%8) / 16
			}
			_, again := r.slot(moment)
			require.Equal(t, terms, again)
		}

		terms.Picks, terms.VerifiersDown = terms.Picks[1:], true // as when a verifier has gone down
		other := challenge.New(terms.Terms)
		again, err := r.Submit(t.Context(), &api.Submission{Token: other.Seal(r.Keys.Seal())})
		require.NoError(t, err)
		assert.Equal(t, verdict.Token, again.Token)
		next, _ := r.slot(moment + 1)
		assert.NotEqual(t, first.ID, next.ID)
	})
}

// A host can edit its server's commitment and addresses at will, and neither edit moves its slots.
func TestEditingAServerInASlotBringsNoNewChance(t *testing.T) {
	r, moment := newRig(t), time.Now().UnixMilli()
	first, terms := r.slot(moment)
	verdict, err := r.Submit(t.Context(), &api.Submission{Token: first.Token})
	require.NoError(t, err)
	for name, edit := range map[string]func(*challenge.Terms){
		"data":           func(c *challenge.Terms) { c.Data = &dataproof.Commitment{Blocks: 2} },
		"expect_address": func(c *challenge.Terms) { c.Expect = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")} },
	} {
		edited := terms.Terms
		edit(&edited)
		other := challenge.New(edited)
		assert.Equal(t, terms.ID, other.ID, name)
		again, err := r.Submit(t.Context(), &api.Submission{Token: other.Seal(r.Keys.Seal())})
		require.NoError(t, err)
		assert.Equal(t, verdict.Challenge, again.Challenge, name)
		assert.Equal(t, verdict.Data, again.Data, name)
	}
}

// clockedRoster gives the fake verifiers a clock, and roster.Member.Health's rule for a stall.
type clockedRoster struct {
	*fakeRoster
	start        time.Time
	stalledUntil time.Duration
}

type clockedVerifier struct {
	roster.Verifier
	clocks *clockedRoster
}

func (r *clockedRoster) Verifier(name string) roster.Verifier {
	return clockedVerifier{r.fakeRoster.Verifier(name), r}
}

func (v clockedVerifier) Lease() (roster.Lease, bool) {
	lease, up := v.Verifier.Lease()
	lease.Clock = time.Since(v.clocks.start)
	return lease, up
}

func (v clockedVerifier) Fault(_ uint64, issuedClock time.Duration) api.Discard {
	if v.clocks.stalledUntil > issuedClock {
		return api.DiscardPaused
	}
	return ""
}

func passOf(t *testing.T, target api.Target, terms *challenge.Challenge) wire.Pass {
	t.Helper()
	pass, ok := wire.NewPassIssuer(wire.PassKey{}).Open(&wire.Packet{Challenge: terms.ID, SubjectKey: terms.SubjectKey, Pass: target.Pass}, 1)
	require.True(t, ok)
	return pass
}

// Every token of a slot has one id, but a later one has later clocks, from which its verifiers' health is judged.
func TestAskingAgainInASlotDoesNotUndoAPause(t *testing.T) {
	for name, test := range map[string]struct {
		pause, again bool
		want         api.Discard
	}{
		"no pause":        {false, false, ""},
		"the first token": {true, false, api.DiscardPaused},
		"a later token":   {true, true, api.DiscardBadSignature},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, moment := newRig(t), time.Now().UnixMilli()
			clocks := &clockedRoster{fakeRoster: r.roster, start: time.Now().Add(-time.Hour)}
			r.Roster = clocks
			issued, terms := r.slot(moment)
			var reports [][]byte
			for _, target := range issued.Verifiers {
				i := slices.IndexFunc(r.colorado.Verifiers, func(v *record.Verifier) bool { return v.Verifier == target.ID })
				report := r.colorado.Report(i, recordtest.Denver)
				report.Data = true
				reports = append(reports, r.colorado.SignFor(i, passOf(t, target, &terms), terms.Data, report))
			}
			if time.Sleep(5 * time.Second); test.pause {
				clocks.stalledUntil = time.Since(clocks.start)
			}
			time.Sleep(time.Second)
			_, err := r.Catalog.Sync(t.Context())
			require.NoError(t, err)
			if test.again {
				issued, _ = r.slot(moment)
			}
			verdict, err := r.Submit(t.Context(), &api.Submission{Token: issued.Token, Reports: reports, WithEvidence: true})
			require.NoError(t, err)
			assert.Equal(t, !test.pause, verdict.Outcome == api.Confirmed, name)
			assert.Equal(t, test.want, verdict.Evidence.Measurements[0].Reason, name)
		})
	}
}

func TestASlotsPassesCountAnswersFromBeyondTheMargin(t *testing.T) {
	r := newRig(t)
	issued, terms := r.slot(time.Now().UnixMilli())
	counting := 0
	for _, target := range issued.Verifiers {
		pass := passOf(t, target, &terms)
		require.True(t, pass.Count)
		for _, v := range r.colorado.Verifiers {
			if at := geo.Point(v.Position); v.Verifier == target.ID && r.colorado.Region.Contains(at) {
				_, km := r.colorado.Region.NearestBorder(at)
				assert.InDelta(t, km+dataproof.MarginKm, judge.RadiusKm(pass.Needed, api.LeastSpeed, v.ErrorKm), 0.2)
				counting++
			} else if v.Verifier == target.ID {
				assert.Zero(t, pass.Needed)
			}
		}
	}
	assert.Positive(t, counting)
}

func TestATenantsFloodDoesNotCrowdOutItsSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.refusedIn(300 * time.Millisecond)
		r.roster.verifiers["den-1"].refusing = true
		refused := map[bool]int{}
		for i := range 40 {
			r.refusedIn(50 * time.Millisecond)
			ask := r.slotAsk(time.Now().UnixMilli())
			ask.Subject, ask.Owed = rand.Text(), i%2 == 0
			if i%4 < 2 {
				ask.Data, ask.Slot = "", nil
			}
			_, err := r.IssueForServer(t.Context(), northline, ask)
			if err != nil {
				refused[i%2 == 0]++
			}
		}
		assert.Zero(t, refused[true], "first asks")
		assert.Positive(t, refused[false], "repeats")
	})
}

func TestASubmittedSlotIsNoLongerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mostOut, atOnce = 25_000, 2 * api.MaxBatch
		r := newRig(t)
		for range mostOut - atOnce {
			admit.Place(r.admission, owedAccount(northline), []admit.Verifier{})
		}
		for range 2 {
			var submissions []*api.Submission
			for range atOnce {
				ask := r.slotAsk(time.Now().UnixMilli())
				ask.Subject = rand.Text()
				issued, err := r.IssueForServer(t.Context(), northline, ask)
				require.NoError(t, err)
				submissions = append(submissions, &api.Submission{Token: issued.Token})
			}
			for _, submission := range submissions {
				r.submit(submission)
			}
		}
	})
}

func TestATenantsSubjectRateHoldsBackNoChallengeThatIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.Tenants.Put(tx, northline, catalog.Tenant{FreshSeconds: 300, SubjectRate: 0.001})
			return nil
		}))
		ask := r.slotAsk(0)
		ask.Data, ask.Slot = "", nil
		refusals := func(owed bool, pause time.Duration) (count int) {
			for range 20 {
				time.Sleep(pause)
				require.NoError(t, r.Catalog.Load(t.Context()))
				ask.Owed = owed
				if _, err := r.IssueForServer(t.Context(), northline, ask); err != nil {
					require.Equal(t, api.CodeSubjectLimit, codeOf(err))
					count++
				}
			}
			return count
		}
		assert.Positive(t, refusals(false, 200*time.Millisecond))
		assert.Zero(t, refusals(true, 200*time.Millisecond))
		assert.Positive(t, refusals(true, 0), "an agent in a loop")
	})
}

func TestASlotKeepsItsIDWhenTheBorderAndTheTenantChange(t *testing.T) {
	r, moment := newRig(t), time.Now().UnixMilli()
	first, _ := r.slot(moment)
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, northline, catalog.Tenant{FreshSeconds: 7, SubjectRate: 10})
		_, err := catalog.WithdrawRegion(tx, catalog.RegionID("", "US-CO"), catalog.ShapeID(r.colorado.Region.Hash()), time.Now())
		return err
	}))
	again, _ := r.slot(moment)
	assert.Equal(t, first.ID, again.ID)

	ask := r.slotAsk(moment)
	r.ledger.epoch++
	_, err := r.IssueForServer(t.Context(), northline, ask)
	assert.Equal(t, api.CodeUnavailable, codeOf(err), "in another epoch it would have another id")
}

func TestAServersRepeatLeavesTheShareOfTheChecksThatAreOwed(t *testing.T) {
	r := newRig(t)
	for owed, account := range map[bool]string{true: owedAccount(northline), false: northline} {
		ask := r.slotAsk(0)
		ask.Data, ask.Slot, ask.Owed = "", nil, owed
		issued, err := r.IssueForServer(t.Context(), northline, ask)
		require.NoError(t, err)
		terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
		require.NoError(t, err)
		assert.Equal(t, account, accountOf(&terms.Terms))
	}
}

func TestAReportThatStatesALongerLimitThanItsPassIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		issued, terms := r.slot(time.Now().UnixMilli())
		submission := &api.Submission{Token: issued.Token, WithEvidence: true}
		var liar string
		for i, v := range r.colorado.Verifiers {
			pick := slices.IndexFunc(issued.Verifiers, func(target api.Target) bool { return target.ID == v.Verifier })
			if pick < 0 {
				continue
			}
			report := r.colorado.Report(i, recordtest.Denver)
			report.Data, report.Limit = true, passOf(t, issued.Verifiers[pick], &terms).Needed
			if report.Limit == 0 && liar == "" && !issued.Verifiers[pick].Spare { // It is outside, and would have the most time to spare.
				liar, report.Limit = v.Verifier, time.Second
			}
			submission.Reports = append(submission.Reports, r.colorado.Sign(i, &terms, report))
		}
		labels := map[string]api.Discard{}
		for _, m := range r.submit(submission).Evidence.Measurements {
			labels[m.Verifier] = m.Reason
		}
		require.Contains(t, labels, "den-1")
		assert.Equal(t, []api.Discard{"", api.DiscardMissing}, []api.Discard{labels["den-1"], labels[liar]})
	})
}

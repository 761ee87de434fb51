package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/signed"
)

// Access links, by what they add to a round trip.
const (
	fibre = 0
	home  = 8 * time.Millisecond
)

var durango = geo.Point{Lat: 37.27, Lon: -107.88}

// askFrom is Ann's ask, with a device that says it is at that position.
func (r *rig) askFrom(device geo.Point) *api.Ask {
	return &api.Ask{
		Region: "US-CO", Subject: "ann", SubjectKey: r.colorado.Verifiers[0].Key, NearKm: new(2500.0),
		Device: &api.DevicePosition{Position: api.Point(device), AccuracyKm: 0.02}, Hint: (*api.Point)(&recordtest.Denver),
	}
}

// prove returns the claims that a key in Denver earns on that link.
func (r *rig) prove(ask *api.Ask, link time.Duration) (_ *api.Claims, token string) {
	r.t.Helper()
	r.wait(time.Second)
	issued, err := r.Issue(r.t.Context(), northline, ask)
	require.NoError(r.t, err)
	return r.proveIssued(issued, link)
}

// proveIssued also holds the claims to the saved record, and the signed decision to a gate's.
func (r *rig) proveIssued(issued *api.Challenge, link time.Duration) (_ *api.Claims, token string) {
	r.t.Helper()
	terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
	require.NoError(r.t, err)
	submission := &api.Submission{Token: issued.Token, WithEvidence: true}
	for i := range r.colorado.Verifiers {
		report := r.colorado.Report(i, recordtest.Denver)
		report.RTT += link
		submission.Reports = append(submission.Reports, r.colorado.Sign(i, &terms, report))
	}
	verdict := r.submit(submission)
	claims, _, err := signed.Peek[api.Claims](verdict.Token)
	require.NoError(r.t, err)
	saved, err := record.Decode(verdict.Evidence.Record)
	require.NoError(r.t, err)
	finding := saved.Finding()
	finding.Seq = claims.Seq
	require.Equal(r.t, claims.Finding, finding)

	gate := evidence.Gate{Keys: func(context.Context) (api.JWKS, error) { return r.Keys.JWKS(), nil }}
	want := evidence.Want{Tenant: northline, Subject: "ann", Region: claims.Region, AnySubjectKey: true, ZonesByDevice: terms.ZonesByDevice}
	if verdict.Rule < api.DiscsRule {
		want.ConfirmedDespite = decision.AgainstConfirmed
	}
	found, err := gate.Locate(r.t.Context(), verdict.Token, want, *terms.NearKm, nil)
	require.NoError(r.t, err)
	require.Equal(r.t, []any{claims.Decision, claims.Doubt}, []any{found.Result, found.Doubt})
	if verdict.Rule >= api.DiscsRule {
		require.Equal(r.t, claims.Doubts, found.Doubts)
	}
	return claims, verdict.Token
}

func (r *rig) change(edit func(*catalog.Tx)) {
	r.t.Helper()
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		edit(tx)
		return nil
	}))
}

func (r *rig) putZones(tenant string, where ...string) {
	r.t.Helper()
	zones, err := region.ParseZones([]byte(recordtest.ZonesFile), region.Options{NameBy: "name", Where: where})
	require.NoError(r.t, err)
	r.change(func(tx *catalog.Tx) {
		_, _, err = catalog.PutZones(tx, catalog.RegionID(tenant, "US-CO"), zones.Encode(), zones.Len())
	})
	require.NoError(r.t, err)
}

func (r *rig) refusal(ask *api.Ask) api.Code {
	r.wait(time.Second)
	err := checkTenantsAsk(ask)
	if err == nil {
		_, err = r.Issue(r.t.Context(), northline, ask)
	}
	return codeOf(err)
}

func TestAVerdictLivesUntilTheBorderCouldBeReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		life := func(ask *api.Ask, link time.Duration) int64 {
			claims, _ := r.prove(ask, link)
			require.Equal(t, claims.Expires-claims.IssuedAt, *claims.LifeSeconds)
			return *claims.LifeSeconds
		}
		r.change(func(tx *catalog.Tx) { catalog.Rechecks.Put(tx, "/US-CO", api.Recheck{SpeedKmh: 105, MaxSeconds: 1200}) })
		assert.EqualValues(t, 300, life(r.askFrom(recordtest.Denver), home), "the tenant's life")
		r.change(func(tx *catalog.Tx) {
			catalog.Tenants.Put(tx, northline, catalog.Tenant{FreshSeconds: 86_400, SubjectRate: 10})
		})
		assert.EqualValues(t, 1200, life(r.askFrom(recordtest.Denver), home), "the region's")

		atTheLine := r.askFrom(geo.Point{Lat: 41 - 0.25/geo.KmPerDegree, Lon: -105})
		assert.EqualValues(t, 7, life(atTheLine, home))
		atTheLine.Device.MeasuredAt = time.Now().Add(-2 * time.Second)
		assert.EqualValues(t, 4, life(atTheLine, home), "less the position's age")

		r.change(func(tx *catalog.Tx) { catalog.Rechecks.Put(tx, northline+"/US-CO", api.Recheck{SpeedKmh: 100}) })
		claims, _ := r.prove(r.askFrom(geo.Point{Lat: 39, Lon: -105.5}), fibre)
		require.Less(t, *claims.MinKmInside, claims.Device.KmInside-50)
		assert.EqualValues(t, int(*claims.MinKmInside*36), *claims.LifeSeconds, "a deeper device does not lengthen CONFIRMED")
	})
}

func TestTheDeviceChoosesOneOfTheRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		wyoming, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[[[-111,41],[-104,41],[-104,45],[-111,45],[-111,41]]]}`), region.Options{})
		require.NoError(t, err)
		r.change(func(tx *catalog.Tx) { require.NoError(t, catalog.PutRegion(tx, "/US-WY", wyoming, time.Now())) })
		listing := func(device geo.Point, regions ...string) *api.Ask {
			ask := r.askFrom(device)
			ask.Region, ask.Regions = "", regions
			return ask
		}
		issued, err := r.Issue(t.Context(), northline, listing(recordtest.Denver, "US-WY", "US-CO"))
		require.NoError(t, err)
		claims, _ := r.proveIssued(issued, fibre)
		assert.Equal(t, []any{"US-CO", "US-CO", api.Confirmed}, []any{issued.Region, claims.Region, claims.Outcome})

		assert.Equal(t, api.CodeOutsideRegions, r.refusal(listing(geo.Point{Lat: 40, Lon: -74}, "US-WY", "US-CO")))
		assert.Equal(t, api.CodeUnknownRegion, r.refusal(listing(recordtest.Denver, "US-CO", "US-ZZ")))
	})
}

func TestMistakesInTheExtraTermsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for name, edit := range map[string]func(*api.Ask){
			"region and regions":       func(a *api.Ask) { a.Regions = []string{"US-CO"} },
			"regions and no device":    func(a *api.Ask) { a.Region, a.Regions, a.Device = "", []string{"US-CO"}, nil },
			"too many regions":         func(a *api.Ask) { a.Region, a.Regions = "", make([]string, api.MaxRegions+1) },
			"an unknown trigger":       func(a *api.Ask) { a.Trigger = "whim" },
			"an unknown network":       func(a *api.Ask) { a.Network = "dsl" },
			"too little patience":      func(a *api.Ask) { a.PatienceMs = 99 },
			"too much patience":        func(a *api.Ask) { a.PatienceMs = 2001 },
			"a gap of zero":            func(a *api.Ask) { a.MaxTCPGapMs = new(0) },
			"a gap and no decision":    func(a *api.Ask) { a.MaxTCPGapMs, a.NearKm, a.Device = new(8), nil, nil },
			"an unknown flag":          func(a *api.Ask) { a.Device.Flags = []api.DeviceFlag{"mock"} },
			"a date before 1970":       func(a *api.Ask) { a.Device.MeasuredAt = time.Unix(0, 0) },
			"previous and no decision": func(a *api.Ask) { a.Previous, a.NearKm, a.Device = "a.b.c", nil, nil },
		} {
			ask := r.askFrom(recordtest.Denver)
			edit(ask)
			assert.Equal(t, api.CodeBadRequest, r.refusal(ask), name)
		}
	})
}

func TestZonesAreSignedBesideTheOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		before, _ := r.prove(r.askFrom(recordtest.Denver), fibre)
		expect := func(ask *api.Ask, link time.Duration, status api.Clearance, decision api.Decision, doubt api.Doubt) *api.Claims {
			t.Helper()
			claims, _ := r.prove(ask, link)
			assert.Equal(t, []any{status, decision, doubt}, []any{claims.Zones.Status, claims.Decision, claims.Doubt})
			assert.Equal(t, link == fibre, claims.Outcome == api.Confirmed)
			assert.Equal(t, before.RegionHash, claims.RegionHash)
			assert.Equal(t, status != api.ZonesProvenClear, claims.Expires == api.NeverFresh, "what an older gate makes of it")
			return claims
		}
		r.putZones("", "name=Ute Mountain")
		ask := r.askFrom(recordtest.Denver)
		far := expect(ask, fibre, api.ZonesProvenClear, api.DecisionConfirmed, "")
		assert.InDelta(t, 200, far.Zones.KmClear, 195, "it is 395 km away")
		expect(ask, home, api.ZonesDeviceClear, api.DecisionNeither, api.DoubtZonesUnproven)
		expect(r.askFrom(geo.Point{Lat: 37.1, Lon: -108.5}), fibre, api.ZonesInside, api.DecisionNeither, api.DoubtInZone)

		open, err := r.Issue(t.Context(), northline, ask)
		require.NoError(t, err)
		r.putZones(northline)
		claims, _ := r.proveIssued(open, fibre)
		assert.Equal(t, far.Zones, claims.Zones, "a challenge keeps its version")

		expect(ask, fibre, api.ZonesDeviceClear, api.DecisionNeither, api.DoubtZonesUnproven)
		ask.ZonesByDevice = true
		expect(ask, home, api.ZonesDeviceClear, api.DecisionNear, "")
		r.change(func(tx *catalog.Tx) { catalog.Rechecks.Put(tx, "/US-CO", api.Recheck{SpeedKmh: 100}) })
		assert.EqualValues(t, 82, *expect(ask, fibre, api.ZonesDeviceClear, api.DecisionConfirmed, "").LifeSeconds, "the stadium is 2.3 km away")
		ask.Device.AccuracyKm = 3
		expect(ask, fibre, api.ZonesUnknown, api.DecisionNeither, api.DoubtZonesUnproven)
		ask.Device.AccuracyKm, ask.Device.Flags = 0.02, []api.DeviceFlag{api.FlagMocked}
		expect(ask, fibre, api.ZonesUnknown, api.DecisionNeither, api.DoubtDeviceFlagged)
		ask.Device = nil
		expect(ask, fibre, api.ZonesUnknown, api.DecisionNeither, api.DoubtZonesUnproven)
		assert.Equal(t, "Stadium", expect(r.askFrom(recordtest.Stadium), home, api.ZonesInside, api.DecisionNeither, api.DoubtInZone).Zones.Name)
	})
}

func TestATenantsZonesNeverHideTheSharedOnes(t *testing.T) {
	inUteMountain := geo.Point{Lat: 37.1, Lon: -108.5}
	for _, tenantFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			zoneAt := func(device geo.Point) string {
				claims, _ := r.prove(r.askFrom(device), home)
				_, err := r.Catalog.VisibleShape(t.Context(), northline, claims.Zones.Hash)
				require.NoError(t, err, "an export needs it")
				return claims.Zones.Name
			}
			if tenantFirst {
				r.putZones(northline, "name=Stadium")
				r.putZones("", "name=Ute Mountain")
				assert.Equal(t, api.CodeUnavailable, r.refusal(r.askFrom(inUteMountain)))
				require.NoError(t, r.Catalog.JoinZones(t.Context()))
			} else {
				r.putZones("", "name=Ute Mountain")
				r.putZones(northline, "name=Stadium")
			}
			assert.Equal(t, []string{"Ute Mountain", "Stadium", ""}, []string{zoneAt(inUteMountain), zoneAt(recordtest.Stadium), zoneAt(recordtest.Denver)})
			r.change(func(tx *catalog.Tx) { catalog.RemoveZones(tx, "/US-CO") })
			assert.Equal(t, []string{"", "Stadium"}, []string{zoneAt(inUteMountain), zoneAt(recordtest.Stadium)})
		})
	}
}

func TestAWatchedServerGetsNoZonesAndNoRule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.putZones("")
		ask := r.askFrom(recordtest.Denver)
		ask.Context = api.ServerContext + "web-1"
		issued, err := r.Issue(t.Context(), northline, ask)
		require.NoError(t, err)
		terms, err := challenge.Open(issued.Token, r.Keys.SealKey)
		require.NoError(t, err)
		assert.Zero(t, terms.Extras)
	})
}

func TestImpossibleTravelIsADoubtUntilTimeHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first, token := r.prove(r.askFrom(recordtest.Denver), fibre)
		next := func(ask *api.Ask, link time.Duration) (claims *api.Claims) {
			ask.Previous = token
			claims, token = r.prove(ask, link)
			return claims
		}
		vague := r.askFrom(durango)
		vague.Device.AccuracyKm = 3000
		for range 2 {
			for range 2 {
				claims := next(r.askFrom(durango), home)
				assert.Equal(t, []any{api.DecisionNeither, api.DoubtImpossibleTravel, first.Challenge}, []any{claims.Decision, claims.Doubt, claims.Travel.From.Challenge})
				assert.InDelta(t, 372, claims.Travel.Km, 2)
				assert.EqualValues(t, api.NeverFresh, claims.Expires)
			}
			assert.Equal(t, api.DoubtDeviceVague, next(vague, home).Doubt)
		}
		time.Sleep(19 * time.Minute)
		assert.Equal(t, api.DecisionNear, next(r.askFrom(durango), home).Decision)
		back := next(r.askFrom(recordtest.Denver), fibre)
		assert.Equal(t, []any{api.Confirmed, api.DecisionNeither, api.DoubtImpossibleTravel}, []any{back.Outcome, back.Decision, back.Doubt})
		time.Sleep(5 * time.Minute)
		next(r.askFrom(recordtest.Denver), fibre)
		again := next(r.askFrom(recordtest.Denver), fibre)
		assert.Equal(t, api.DoubtImpossibleTravel, again.Doubt, "trying again")
		time.Sleep(14 * time.Minute)
		assert.Equal(t, api.DecisionConfirmed, next(r.askFrom(recordtest.Denver), fibre).Decision)
		time.Sleep(17 * time.Hour)
		assert.Nil(t, next(r.askFrom(durango), home).Travel, "an old place is not kept")
	})
}

func TestTravelGoesByTheDevicesDates(t *testing.T) {
	type fix struct {
		kmNorth float64
		age     time.Duration
	}
	for name, c := range map[string]struct {
		first, second fix
		doubt         api.Doubt
	}{
		"a cached position": {fix{0, 0}, fix{111, 2 * time.Hour}, api.DoubtDeviceStale},
		"an aircraft":       {fix{25, 110 * time.Second}, fix{0, 0}, ""},
		"a jump":            {fix{60, 110 * time.Second}, fix{0, 0}, api.DoubtImpossibleTravel},
		"120.5 s ahead":     {fix{0, 0}, fix{0, -121_500 * time.Millisecond}, api.DoubtDeviceStale},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRigOn(t, catalogtest.NewAt(version.V3))
			var claims *api.Claims
			var token string
			for _, f := range []fix{c.first, c.second} {
				ask := r.askFrom(geo.Point{Lat: recordtest.Denver.Lat + f.kmNorth/geo.KmPerDegree, Lon: recordtest.Denver.Lon})
				ask.Device.MeasuredAt, ask.Previous = time.Now().Add(-f.age), token
				claims, token = r.prove(ask, home)
			}
			assert.Equal(t, []any{4, c.doubt}, []any{claims.Rule, claims.Doubt}, name)
		})
	}
}

func TestThePreviousVerdictMustBeTheSubjectsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, other := newRig(t), newRig(t)
		_, token := r.prove(r.askFrom(recordtest.Denver), fibre)
		_, foreign := other.prove(other.askFrom(recordtest.Denver), fibre)
		ask := r.askFrom(durango)
		ask.Previous = foreign
		assert.Equal(t, api.CodeUnavailable, r.refusal(ask), "its keys are behind its catalog")
		r.Keys.CatalogRev.Store(r.Catalog.Snapshot().Revision())
		assert.Equal(t, api.CodeBadPrevious, r.refusal(ask), "only this refusal has a session ask again without it")
		forged := token[:len(token)-86] + foreign[len(foreign)-86:]
		for _, ask.Previous = range []string{"x", forged, token[:len(token)/2], token[:len(token)-2], token + "\n", `"` + token + `"`} {
			assert.Equal(t, api.CodeBadRequest, r.refusal(ask))
		}
		ask.Previous = token
		r.change(func(tx *catalog.Tx) {
			catalog.Tenants.Put(tx, "rival", catalog.Tenant{FreshSeconds: 300, SubjectRate: 10})
		})
		_, err := r.Issue(t.Context(), "rival", ask)
		assert.Equal(t, api.CodeBadRequest, codeOf(err))
		ask.Subject = "bob"
		assert.Equal(t, api.CodeBadRequest, r.refusal(ask))
	})
}

func TestADevicesDateAndFlagsOnlyAddDoubts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, c := range []struct {
			age   time.Duration
			flags []api.DeviceFlag
			doubt api.Doubt
		}{
			{119 * time.Second, nil, ""},
			{120 * time.Second, nil, api.DoubtDeviceStale}, // The ask comes a second later.
			{-time.Hour, nil, api.DoubtDeviceStale},
			{0, []api.DeviceFlag{api.FlagMocked, api.FlagRooted}, api.DoubtDeviceFlagged},
		} {
			ask := r.askFrom(recordtest.Denver)
			ask.Trigger, ask.Device.MeasuredAt, ask.Device.Flags = api.TriggerTimer, time.Now().Add(-c.age).UTC(), c.flags
			claims, _ := r.prove(ask, home)
			assert.Equal(t, []any{c.doubt, api.TriggerTimer, *ask.Device}, []any{claims.Doubt, claims.Trigger, claims.Device.DevicePosition})
			assert.Equal(t, c.doubt == "", claims.Decision == api.DecisionNear)
			assert.Equal(t, c.doubt != "", claims.Expires == api.NeverFresh)
			ask.Device.MeasuredAt = time.Now().Add(-c.age).UTC()
			claims, _ = r.prove(ask, fibre)
			assert.Equal(t, []any{api.Confirmed, c.doubt, c.doubt == ""}, []any{claims.Outcome, claims.Doubt, claims.Decision == api.DecisionConfirmed})
		}
	})
}

// missChange makes a change that the coordinator does not hear of, while its lease seems to run on.
func (r *rig) missChange(edit func(*catalog.Tx)) {
	require.NoError(r.t, catalog.New(r.store).Update(r.t.Context(), func(tx *catalog.Tx) error {
		edit(tx)
		return nil
	}))
}

func TestACoordinatorThatSleptThroughARotationDoesNotClearTravel(t *testing.T) {
	for way, send := range map[string]func(*rig, *api.Ask) api.Code{
		"in a turn": func(r *rig, ask *api.Ask) api.Code {
			return codeOf(r.send(r.t.Context(), into(r.asks), northline, ask))
		},
		"apart": (*rig).refusal,
	} {
		synctest.Test(t, func(t *testing.T) {
			r, rotated := newRig(t), newRig(t)
			ask := r.askFrom(durango)
			_, ask.Previous = rotated.prove(rotated.askFrom(recordtest.Denver), fibre)
			r.wait(time.Second)
			r.Keys.CatalogRev.Store(r.Catalog.Snapshot().Revision())
			// The settings stand in for the keys, which are terms too.
			r.missChange(func(tx *catalog.Tx) {
				catalog.Cluster.Put(tx, catalog.SettingsID, catalog.Settings{Speed: api.LeastSpeed + 1})
			})
			assert.Equal(t, api.CodeUnavailable, send(r, ask), way)

			r.Keys.CatalogRev.Store(r.Catalog.Snapshot().Revision())
			assert.Equal(t, api.CodeBadPrevious, send(r, ask), "%s: the newest keys lack it too", way)
		})
	}
}

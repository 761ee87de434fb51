package record_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func withDevice(at geo.Point, accuracyKm float64) func(*challenge.Terms) {
	return func(terms *challenge.Terms) {
		terms.NearKm, terms.Device = new(500.0), &api.DevicePosition{Position: api.Point(at), AccuracyKm: accuracyKm}
	}
}

func TestTheSavedDecisionWeighsTheDeviceAndChangesNoOutcome(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	wellington, durango := geo.Point{Lat: 40.9, Lon: -104.9}, geo.Point{Lat: 37.27, Lon: -107.88}
	usual := func(*challenge.Terms) {}
	for want, test := range map[string]struct {
		key, device geo.Point
		accuracyKm  float64
		edit        func(*challenge.Terms)
	}{
		"confirmed ":                  {recordtest.Denver, recordtest.Denver, 0.05, usual},
		"confirmed device_outside":    {recordtest.Denver, recordtest.Casper, 0.05, usual},
		"near ":                       {wellington, wellington, 0.05, usual},
		"neither device_vague":        {wellington, wellington, 12, usual},
		"neither device_outside":      {recordtest.Cheyenne, recordtest.Cheyenne, 0.05, usual},
		"neither device_contradicted": {recordtest.Cheyenne, durango, 0.05, usual},
		"neither too_far":             {recordtest.Cheyenne, wellington, 0.05, func(c *challenge.Terms) { c.NearKm = new(10.0) }},
		"neither no_device":           {wellington, wellington, 0.05, func(c *challenge.Terms) { c.Device = nil }},
		"neither other_address": {recordtest.Denver, recordtest.Denver, 0.05, func(c *challenge.Terms) {
			c.Expect = []netip.Prefix{netip.MustParsePrefix("198.51.100.7/32")}
		}},
	} {
		with := colorado.Check(test.key, withDevice(test.device, test.accuracyKm), test.edit)
		without := colorado.Check(test.key, test.edit, func(c *challenge.Terms) { c.NearKm = nil })
		record.Decide(with, without)
		saved, err := record.Decode(with.Record.Encode())
		require.NoError(t, err)
		got, plain := saved.Finding(), without.Record.Finding()
		assert.Equal(t, want, string(got.Decision)+" "+string(got.Doubt))

		got.Challenge, got.Decision, got.Doubt, got.NearKm, got.Device = plain.Challenge, "", "", nil, nil
		assert.Equal(t, plain, got, want)
	}
}

// byRule5 makes a check's terms those that a cluster at version 4 gives an ask with a device.
func byRule5(terms *challenge.Terms) { terms.Dated, terms.ByDiscs = true, true }

// savedClaims returns the claims of a case as they are read back from the ledger.
func savedClaims(t *testing.T, c record.Case) api.Claims {
	t.Helper()
	record.Decide(c)
	body := c.Record.Encode()
	saved, err := record.Decode(body)
	require.NoError(t, err)
	return saved.Claims(body, record.Place{})
}

func TestAPositionThatTwoDiscsExcludeIsNotNearSinceTheFifthRule(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	grandJunction := geo.Point{Lat: 39.06, Lon: -108.55}
	// Every report but those named is as slow as a phone's.
	check := func(key geo.Point, fast []int, edits ...func(*challenge.Terms)) api.Claims {
		wide := func(terms *challenge.Terms) { terms.NearKm = new(2500.0) }
		c := colorado.Check(key, append(edits, withDevice(grandJunction, 0.05), wide)...)
		for i := range c.Record.Measurements {
			report := colorado.Report(i, key)
			report.RTT += time.Millisecond
			if !slices.Contains(fast, i) {
				report.RTT += 20 * time.Millisecond
			}
			c.Record.Measurements[i].Report = colorado.Sign(i, &c.Record.Challenge, report)
		}
		return savedClaims(t, c)
	}
	const denver, casper = 0, 3
	old := check(recordtest.Cheyenne, []int{denver, casper})
	assert.Equal(t, []any{api.DecisionNear, false}, []any{old.Decision, old.Device.Excluded}, "the enclosing circle holds the position")

	now := check(recordtest.Cheyenne, []int{denver, casper}, byRule5)
	assert.Equal(t, []any{api.DiscsRule, api.DecisionNeither, api.DoubtDeviceContradicted, true}, []any{now.Rule, now.Decision, now.Doubt, now.Device.Excluded})
	assert.EqualValues(t, api.NeverFresh, now.Expires)
	assert.Equal(t, []any{old.Outcome, old.Within}, []any{now.Outcome, now.Within})
	assert.Nil(t, decision.OriginOf(&now, now.IssuedAt).Device, "a false position is not held against later checks")

	assert.False(t, check(grandJunction, []int{denver, casper}, byRule5).Device.Excluded)
	assert.False(t, check(recordtest.Cheyenne, []int{denver}, byRule5).Device.Excluded, "one disc may be a liar's")
}

func TestADoubtOutweighsConfirmedSinceTheFifthRule(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	for doubt, edit := range map[api.Doubt]func(*challenge.Terms){
		api.DoubtDeviceFlagged:      func(c *challenge.Terms) { c.DeviceFlags = 1 },
		api.DoubtDeviceStale:        func(c *challenge.Terms) { c.MeasuredMs = c.IssuedMs - 121_000 },
		api.DoubtDeviceOutside:      withDevice(recordtest.Casper, 0.05),
		api.DoubtDeviceContradicted: withDevice(geo.Point{Lat: 37.27, Lon: -107.88}, 0.05),
	} {
		old := savedClaims(t, colorado.Check(recordtest.Denver, withDevice(recordtest.Denver, 0.05), edit))
		assert.Equal(t, []any{api.DecisionConfirmed, doubt, old.IssuedAt + 300}, []any{old.Decision, old.Doubt, old.Expires})
		now := savedClaims(t, colorado.Check(recordtest.Denver, withDevice(recordtest.Denver, 0.05), edit, byRule5))
		assert.Equal(t, []any{api.Confirmed, api.DecisionNeither, doubt, int64(api.NeverFresh)}, []any{now.Outcome, now.Decision, now.Doubt, now.Expires})
	}
	vague := savedClaims(t, colorado.Check(recordtest.Denver, withDevice(recordtest.Denver, 200), byRule5))
	assert.Equal(t, []any{api.DecisionConfirmed, api.DoubtDeviceVague, vague.IssuedAt + 300}, []any{vague.Decision, vague.Doubt, vague.Expires})
}

func TestTheServiceWorksOutHowFarInsideADeviceIs(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	for at, km := range map[geo.Point]float64{recordtest.Denver: 140.1, recordtest.Cheyenne: -15.6} {
		c := colorado.Check(recordtest.Denver, withDevice(at, 1))
		record.Decide(c)
		device := c.Record.Finding().Device
		assert.InDelta(t, km, device.KmInside, 0.1)
		assert.Equal(t, api.StatedByTenant, device.StatedBy)
	}
}

func TestNearNeedsItsReportsSinceTheThirdRule(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	wellington := geo.Point{Lat: 40.9, Lon: -104.9}
	for name, test := range map[string]struct {
		policy        api.Policy
		reports, slow int
		second, third string
	}{
		"one report":                {api.Policy{}, 1, 0, "neither too_far", "neither unmeasured"},
		"one, and no liar expected": {api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}, 1, 0, "near ", "near "},
		"two by default":            {api.Policy{}, 2, 0, "near ", "near "},
		"a phone by default":        {api.Policy{}, 6, 6, "near ", "near "},
		"two of six":                {api.Policy{MinVerifiers: 6}, 2, 0, "near ", "neither unmeasured"},
		"five of six":               {api.Policy{MinVerifiers: 6}, 5, 0, "near ", "neither unmeasured"},
		"six, of which five count":  {api.Policy{MinVerifiers: 6}, 6, 1, "near ", "neither unmeasured"},
		"six of six":                {api.Policy{MinVerifiers: 6}, 6, 0, "near ", "near "},
	} {
		for format, want := range map[byte]string{challenge.CompactFormat: test.second, 0: test.third} {
			colorado.Format = format
			c := colorado.Check(wellington, withDevice(wellington, 0.05), func(terms *challenge.Terms) {
				terms.Policy, terms.NearKm = test.policy, new(6000.0)
			})
			for i := range test.slow {
				report := colorado.Report(i, wellington)
				report.RTT += 40 * time.Millisecond
				c.Record.Measurements[i].Report = colorado.Sign(i, &c.Record.Challenge, report)
			}
			clear(c.Record.Measurements[test.reports:])
			record.Decide(c)
			saved, err := record.Decode(c.Record.Encode())
			require.NoError(t, err)
			got := saved.Finding()
			assert.Equal(t, want, string(got.Decision)+" "+string(got.Doubt), "%s, by rule %d", name, got.Rule)
			assert.Equal(t, want == "neither unmeasured", got.MaxKmOutside == nil && got.Within == nil, "a gate decides by the figures")
		}
	}
}

package record_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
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

package evidence_test

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// inTheStadium is the record of a bettor there who was in New Jersey a second before.
func (s *service) inTheStadium() *record.Record {
	var err error
	s.zones, err = region.ParseZones([]byte(recordtest.ZonesFile), region.Options{NameBy: "name"})
	require.NoError(s.t, err)
	c := s.Check(recordtest.Stadium, withDevice(recordtest.Stadium), func(terms *challenge.Terms) {
		terms.Extras = challenge.Extras{
			Trigger: api.TriggerTimer, Recheck: api.Recheck{MaxSeconds: 60}, ZonesHash: s.zones.Hash(), MeasuredMs: terms.IssuedMs - 4000, DeviceFlags: 1,
			Origin: &api.Origin{Challenge: "01", IssuedAt: terms.IssuedMs/1000 - 1, Device: &api.Circle{Centre: api.Point{Lat: 40.7, Lon: -74.2}, RadiusKm: 1}},
		}
	})
	c.Zones = s.zones
	record.Decide(c)
	return c.Record
}

func TestAnExportHasTheExtraClaimsUntilItsSubjectIsErased(t *testing.T) {
	s := newService(t)
	s.save(s.inTheStadium())
	export := s.export(evidence.ExportOptions{})
	_, err := s.verify(export, evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.Equal(t, []string{"timer", "60", "inside", "Stadium", "2604", "32", "4", "mocked", "", "", ""}, s.table()[1][26:])
	for was, now := range map[string]string{
		`"timer"`: `"sign_in"`, `"status":"inside"`: `"status":"proven_clear"`, `"impossible":true`: `"impossible":false`,
		`"life_seconds":60`: `"life_seconds":6`, `"flags":["mocked"],`: "", `"age_seconds":4`: `"age_seconds":1`,
	} {
		s.requireFlaw(bytes.Replace(export, []byte(was), []byte(now), 1), evidence.VerifyOptions{}, "readable fields")
	}
	s.requireFlaw(regexp.MustCompile(`\{"region":"g.*\n`).ReplaceAll(export, nil), evidence.VerifyOptions{}, "zones of US-CO is missing")

	s.redact(0)
	assert.NotRegexp(t, `Stadium|travel|mocked|trigger`, string(s.export(evidence.ExportOptions{})))
	assert.Equal(t, make([]string, 11), s.table()[1][26:])
}

func TestVerifyFindsZonesThatTheServiceSignedFalsely(t *testing.T) {
	s := newService(t)
	rec := s.inTheStadium()
	rec.Judgement.Zones = record.ZoneJudgement{Status: api.ZonesProvenClear}
	s.save(rec)
	s.requireFlaw(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{}, "what it states of the zones")
}

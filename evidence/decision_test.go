package evidence_test

import (
	"bytes"
	"encoding/csv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// wellington is inside Colorado, and too near the border to be confirmed.
var wellington = geo.Point{Lat: 40.9125, Lon: -104.9}

func withDevice(at geo.Point) func(*challenge.Terms) {
	return func(terms *challenge.Terms) {
		terms.NearKm, terms.Device, terms.Reference = new(500.0), &api.DevicePosition{Position: api.Point(at), AccuracyKm: 0.05}, api.ReferencePass
		terms.Dated, terms.ByDiscs = true, true
	}
}

func (s *service) table() [][]string {
	var file bytes.Buffer
	_, err := evidence.WriteCSV(s.t.Context(), s.client(), &file, evidence.ExtractOptions{})
	require.NoError(s.t, err)
	rows, err := csv.NewReader(&file).ReadAll()
	require.NoError(s.t, err)
	return rows
}

func TestTheGateAndTheServiceDecideAlike(t *testing.T) {
	s := newService(t)
	gate, seen := &evidence.Gate{Keys: s.keys}, map[api.Decision]bool{}
	places := []geo.Point{recordtest.Denver, wellington, recordtest.Cheyenne, recordtest.Casper}
	for _, key := range places {
		for _, device := range places {
			saved := s.save(s.decided(key, withDevice(device)))
			found, err := gate.Locate(t.Context(), saved.Token, wager, 500, nil)
			require.NoError(t, err)
			assert.Equal(t, []any{found.Claims.Decision, found.Claims.Doubt}, []any{found.Result, found.Doubt})
			_, err = gate.Pass(t.Context(), saved.Token, wager)
			assert.Equal(t, found.Result == evidence.Confirmed, err == nil, "near never passes for confirmed")
			seen[found.Result] = true
		}
	}
	assert.Len(t, seen, 3)
}

func TestAnAuditorSeesWhyABetWasTakenUntilItsSubjectIsErased(t *testing.T) {
	s := newService(t)
	s.save(s.decided(wellington, withDevice(wellington)))
	s.save(s.decided(recordtest.Denver))
	export := s.export(evidence.ExportOptions{})
	assert.Contains(t, string(export), `"decision":"near","near_km":500,"device":{"position":{"lat":40.9125,"lon":-104.9},`+
		`"accuracy_km":0.05,"km_inside":9.729,"stated_by":"tenant"},"reference":"pass"`)
	summary, err := s.verify(export, evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.Equal(t, map[api.Decision]uint64{api.DecisionNear: 1}, summary.Decisions)
	rows := s.table()
	assert.Equal(t, [][]string{
		{"decision", "doubt", "near_km", "stated_device_lat", "stated_device_lon", "stated_device_accuracy_km", "device_km_inside", "reference"},
		{"near", "", "500", "40.9125", "-104.9", "0.05", "9.729", "pass"},
		make([]string, 8),
	}, [][]string{rows[0][18:26], rows[1][18:26], rows[2][18:26]})

	s.redact(0)
	export = s.export(evidence.ExportOptions{})
	assert.NotContains(t, string(export), "device")
	assert.Equal(t, make([]string, 8), s.table()[1][18:26])
	s.requireFlaw(bytes.Replace(export, []byte(`"seq":1,`), []byte(`"decision":"near","seq":1,`), 1), evidence.VerifyOptions{}, "its redaction")
}

func TestAnExportCannotChangeOrHideADecision(t *testing.T) {
	s := newService(t)
	s.save(s.decided(wellington, withDevice(wellington)))
	export := s.export(evidence.ExportOptions{})
	for was, now := range map[string]string{
		`"decision":"near",`: "", `"near"`: `"confirmed"`, `"near_km":500`: `"near_km":50`, "40.9125": "40.5", `"tenant"}`: `"verifiers"}`, `"pass"`: `"fail"`,
	} {
		s.requireFlaw(bytes.Replace(export, []byte(was), []byte(now), 1), evidence.VerifyOptions{}, "readable fields")
	}
}

func TestVerifyFindsADecisionThatTheServiceSignedFalsely(t *testing.T) {
	for _, falsify := range []func(*record.Judgement){
		func(j *record.Judgement) { j.Decision, j.Doubt = api.DecisionNear, "" },
		func(j *record.Judgement) { j.DeviceKmInside = 3 },
		func(j *record.Judgement) { j.DeviceExcluded = true },
	} {
		s := newService(t)
		rec := s.decided(recordtest.Cheyenne, withDevice(recordtest.Cheyenne))
		falsify(&rec.Judgement)
		s.save(rec)
		s.requireFlaw(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{}, "do not give the decision")
	}
}

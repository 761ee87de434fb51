package evidence_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAnAuditorSeesWaiversAndFigures(t *testing.T) {
	s := newService(t)
	var last *api.Verdict
	both := []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}
	for _, waive := range [][]api.Waiver{nil, both, both[:1], both} {
		last = s.save(s.decided(recordtest.Denver, func(terms *challenge.Terms) { terms.Policy = api.Policy{Waive: waive} }))
	}
	rule := strconv.Itoa(last.Rule)

	summary, err := s.verify(s.extract(evidence.Selection{Region: "US-CO"}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.Equal(t, []evidence.BasisCount{
		{Basis: evidence.Basis{Rule: rule}, Count: 1},
		{Basis: evidence.Basis{Rule: rule, Waived: "anchor+survive_liar"}, Count: 2},
		{Basis: evidence.Basis{Rule: rule, Waived: "anchor"}, Count: 1},
	}, summary.ConfirmedBy)

	var file bytes.Buffer
	_, err = evidence.WriteCSV(t.Context(), s.client(), &file, evidence.ExtractOptions{})
	require.NoError(t, err)
	rows, err := csv.NewReader(&file).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, []string{"rule", "waived", "within_lat", "within_lon", "within_km", "max_km_outside", "min_km_inside", "addresses"}, rows[0][10:18])
	assert.Equal(t, []string{rule, ""}, rows[1][10:12])
	assert.Equal(t, []string{
		rule, "anchor+survive_liar", fmt.Sprint(last.Within.Centre.Lat), fmt.Sprint(last.Within.Centre.Lon), fmt.Sprint(last.Within.RadiusKm),
		fmt.Sprint(*last.MaxKmOutside), fmt.Sprint(*last.MinKmInside), last.Addresses[0],
	}, rows[4][10:18])
}

func TestAnExportsLinesShowTheirWaiversAndCannotHideThem(t *testing.T) {
	s := newService(t)
	s.save(s.decided(recordtest.Denver, func(terms *challenge.Terms) { terms.Policy = api.Policy{} }))
	last := s.save(s.decided(recordtest.Denver, func(terms *challenge.Terms) { terms.Policy = api.Policy{Waive: []api.Waiver{api.WaiveAnchor}} }))
	basis := fmt.Sprintf(`"rule":"%d","waived":"anchor",`, last.Rule)
	whole := s.export(evidence.ExportOptions{})
	assert.Contains(t, string(whole), `"waived":"",`)
	for _, file := range [][]byte{whole, s.export(evidence.ExportOptions{Challenge: last.Challenge}), s.extract(evidence.Selection{Region: "US-CO"})} {
		require.Contains(t, string(file), basis)
		_, err := s.verify(file, evidence.VerifyOptions{})
		require.NoError(t, err)
		for _, forged := range []string{"", strings.Replace(basis, "anchor", "", 1)} {
			s.requireFlaw(bytes.Replace(file, []byte(basis), []byte(forged), 1), evidence.VerifyOptions{}, "its readable fields")
		}
	}
}

func TestAnExportOfVersion2IsContinuedInIt(t *testing.T) {
	s := newService(t)
	s.grow(1)
	opening, _, _ := bytes.Cut(s.export(evidence.ExportOptions{}), []byte("\n"))
	path := filepath.Join(t.TempDir(), "export")
	require.NoError(t, os.WriteFile(path, append(bytes.Replace(opening, []byte(`"version":3`), []byte(`"version":2`), 1), '\n'), 0o600))
	_, err := evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
	require.NoError(t, err)
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.NotContains(t, string(file), `"waived"`)
	_, err = s.verify(file, evidence.VerifyOptions{})
	require.NoError(t, err)
}

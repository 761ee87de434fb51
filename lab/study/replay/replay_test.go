package replay

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
)

func write(t *testing.T, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func replay(args ...string) (string, error) {
	var out bytes.Buffer
	cmd := Command()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetOut(&out)
	cmd.SetArgs(args)
	err := cmd.Execute()
	return strings.Join(strings.Fields(out.String()), " "), err
}

// A host listed in Pretoria is really in Bucharest.
func TestAMisplacedHostIsSetAsideAndConfirmsNobody(t *testing.T) {
	bucharest := geo.Point{Lat: 44.43, Lon: 26.10}
	hosts := []struct {
		name, country string
		at            geo.Point
	}{
		{"Pretoria", "ZA", geo.Point{Lat: -25.75, Lon: 28.19}}, {"Bucharest", "RO", bucharest},
		{"Sofia", "BG", geo.Point{Lat: 42.70, Lon: 23.32}}, {"Vienna", "AT", geo.Point{Lat: 48.21, Lon: 16.37}},
		{"Cape Town", "ZA", geo.Point{Lat: -33.92, Lon: 18.42}}, {"Durban", "ZA", geo.Point{Lat: -29.86, Lon: 31.02}},
		{"Windhoek", "NA", geo.Point{Lat: -22.56, Lon: 17.08}}, {"Gqeberha", "ZA", geo.Point{Lat: -33.96, Lon: 25.60}},
		{"Polokwane", "ZA", geo.Point{Lat: -23.90, Lon: 29.45}}, {"Kimberley", "ZA", geo.Point{Lat: -28.74, Lon: 24.77}},
	}
	// As a spreadsheet saves them.
	listed, trips := "\ufeffid,name,country_iso2,lat,lon\r\n", "src,dst,min_rtt_ms\r\n,,\r\n"
	for i, h := range hosts {
		listed += fmt.Sprintf("%d,%s,%s,%g,%g\r\n", i, h.name, h.country, h.at.Lat, h.at.Lon)
	}
	hosts[0].at = bucharest
	for i, a := range hosts {
		for j, b := range hosts {
			trips += fmt.Sprintf("%d,%d,%.3f\r\n", i, j, 0.3+geo.DistanceKm(a.at, b.at)*1.02/100)
		}
	}
	dir := t.TempDir()
	write(t, dir, "hosts.csv", listed)
	write(t, dir, "rtt.csv", trips)
	za := write(t, dir, "ZA.geojson", `{"type":"Polygon","coordinates":[[[18,-34],[32,-34],[32,-23],[18,-23],[18,-34]]]}`)

	out, err := replay(dir, za)
	require.NoError(t, err)
	require.Contains(t, out, "9 of 10 hosts are active. Pretoria (0) set_aside not where it is listed: 0.30 ms from Bucharest (1)")
	require.Regexp(t, `ZA 6 [1-5] 0 All`, out)
}

func TestBadFilesAreRefusedWithThePlace(t *testing.T) {
	const hosts, trips = "id,name,country_iso2,lat,lon\n1,Sofia,BG,42.7,23.3\n", "src,dst,min_rtt_ms\n"
	for want, files := range map[string][2]string{
		"hosts.csv, line 1: the header must name": {strings.ReplaceAll(hosts, ",", ";"), trips},
		`line 3: id "1" is used twice`:            {hosts + "1,Rome,IT,41.9,12.5\n", trips},
		`line 3: lat "NaN" is not a number`:       {hosts + "2,Rome,IT,NaN,12.5\n", trips},
		"is not UTF-8":                            {hosts + "2,Z\xfcrich,CH,47,8\n", trips},
		`rtt.csv, line 2: hosts.csv has no id "7`: {hosts, trips + "1,7,3\n"},
		`min_rtt_ms "-3" is not a number`:         {hosts, trips + "1,1,-3\n"},
	} {
		dir := t.TempDir()
		write(t, dir, "hosts.csv", files[0])
		write(t, dir, "rtt.csv", files[1])
		_, err := replay(dir)
		require.ErrorContains(t, err, want)
	}
}

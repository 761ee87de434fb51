package watch

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"regioncheck/api"
)

func TestASheetReadsTheSameHoweverItIsSaved(t *testing.T) {
	const plain = "name,country,site,lat,lon,interval\nnue-1,DE,Nürnberg,49.4542,-11.5,300\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	require.NoError(t, err)
	want := api.Server{Name: "nue-1", Placement: api.Placement{
		Region: "DE", Site: "Nürnberg", Position: api.Point{Lat: 49.4542, Lon: -11.5}, IntervalSeconds: 300,
	}}
	for _, file := range []string{
		plain, utf16, "\uFEFF" + strings.ReplaceAll(plain, "\n", "\r\n"), strings.ReplaceAll(plain, "\n", "\r"),
		"sep=;\nOur 19\" racks;;\n;;\nHost name;Promised country;Site;Latitude;Longitude;Interval;\nnue-1;DE;Nürnberg;49,4542;−11,5;300,00;\n;;;\n",
		"lon, lat, site, country, name, interval\n-11.5, 49.4542, \"Nu\u0308rnberg\", DE\u00a0, nue-1, 5m",
	} {
		list, _, err := parseCSV([]byte(file))
		require.NoError(t, err, file)
		require.Len(t, list, 1, file)
		assert.Equal(t, want, list[0].Server, file)
	}
}

func TestABrokenSheetIsRefusedWithTheLineAndTheCause(t *testing.T) {
	const header = "name,country,site,lat,lon,interval\r\n\r\n"
	for file, want := range map[string]string{
		"PK\x03\x04":                         "save the sheet as CSV",
		"name,country,site\na,DE,x":          "the header lacks lat, lon",
		"name,host,country,site,lat,lon":     `"name" and "host" both give the name`,
		header:                               "no servers",
		header + "a,DE,N\xfcrnberg,49,11":    "line 3 is not UTF-8",
		header + "a,DE,x,49,45,11,07,300":    "line 3: it has 8 cells and the header has 6",
		header + "a,DE,x,49,1°30":            "line 3: the lon",
		header + "a,DE,x,49°27'N,11":         "line 3: the lat",
		header + "a,DE,x,49,11,3.600":        "line 3: the interval",
		header + "a,DE,,49,11":               "line 3: the site is empty",
		header + "a,DE,\"x,49,11\nb,DE,x,1,": "line 3: extraneous or missing \"",
	} {
		_, _, err := parseCSV([]byte(file))
		assert.ErrorContains(t, err, want)
	}
}

func FuzzParseCSV(f *testing.F) {
	sample, err := os.ReadFile("testdata/servers.csv")
	require.NoError(f, err)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, file []byte) {
		list, _, err := parseCSV(file)
		require.Equal(t, err == nil, len(list) > 0)
		for _, item := range list {
			require.NotEmpty(t, item.Name)
		}
	})
}

func TestASheetWithoutAColumnLeavesThatSettingAlone(t *testing.T) {
	r := newRig(t)
	enrol := func(columns, cells string) api.Placement {
		_, err := r.tenant.EnrolCSV(t.Context(), []byte("name,country,site,lat,lon"+columns+"\na,US-CO,Denver,39.74,-104.99"+cells))
		require.NoError(t, err)
		return serversOf(r.Catalog.Snapshot(), cobalt)["a"].Placement
	}
	full := enrol(",interval,expect_address,labels", ",1m,192.0.2.1,acme")
	assert.Equal(t, full, enrol("", ""))
	r.enrol("a")
	assert.Equal(t, full.Labels, enrol("", "").Labels, "nor does a list in JSON remove labels that it leaves out")
	assert.Empty(t, enrol(",labels", ",").Labels, "an empty cell does")
}

func TestACustomersNameIsNeverSplitIntoLabels(t *testing.T) {
	read := func(cell string) ([]listed, error) {
		list, _, err := parseCSV([]byte("name,country,site,lat,lon,labels\na,DE,x,49,11,\"" + cell + "\""))
		return list, err
	}
	for _, cell := range []string{"acme;zenith", "acme; zenith", " acme ; zenith; ", "acme;\nzenith", "acme ;\r\n zenith"} {
		list, err := read(cell)
		require.NoError(t, err, cell)
		assert.Equal(t, []string{"acme", "zenith"}, list[0].Labels, cell)
	}
	for _, cell := range []string{"Acme Corp", "Acme\u00a0Corp", "Acme\tCorp", "Acme, Corp", "Acme,Corp", "Acme\vCorp", "Acme\u0085Corp", "Acme  Corp", "Acme\nCorp", "Acme \r\n Corp"} {
		_, err := read(cell)
		assert.ErrorContains(t, err, `line 2: the labels`, cell)
		assert.ErrorContains(t, err, `write "Acme-Corp" for one, or "Acme;Corp" for several`, cell)
	}
}

func TestASheetLosesNoRowOrColumnInSilence(t *testing.T) {
	_, _, err := parseCSV([]byte("Our servers\na,DE,x,49,11\nname,country,site,lat,lon\nz,DE,x,49,11\n"))
	require.ErrorContains(t, err, "line 2 has a position, but is above the header: move the header, at line 3")

	_, ignored, err := parseCSV([]byte("Our servers,2027\nname,country,site,labels,,,lat,lon\na,DE,x,acme,zenith,,49,11\nb,DE,x,acme,zenith,,49,11\n"))
	require.NoError(t, err)
	assert.Equal(t, []string{"column 5"}, ignored)
}

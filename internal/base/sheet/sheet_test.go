package sheet

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyATitleMayStandAboveTheHeader(t *testing.T) {
	read := func(above string) error {
		layout := Layout{Needed: []string{"name", "country", "site", Lat, Lon}}
		_, err := layout.Read([]byte("Servers\n\n"+above+"\nname,country,site,lat,lon\nz,DE,x,49,11\n"), func(Row) error { return nil })
		return err
	}
	for _, title := range []string{`Our 19" racks,,,,`, "Exported,2027-01-08", "Server,,,Position,", "\"Fill in\nname, country, site\",,,,"} {
		assert.NoError(t, read(title), title)
	}
	for _, row := range []string{
		`a,DE,19" rack,49,11`, `"a"b,DE,x,49,11`, "a,DE,x,49°27'N,11", "a,DE,Frankfurt, Main,49,11", "a,DE,x,,", ",,,49,11", "\"a,DE,x,49,11\nb,DE,\"x\",49,11",
	} {
		assert.ErrorContains(t, read(row), "line 3 ", row)
	}
	assert.ErrorContains(t, read("\"Our racks\na,DE,\"x\",49,11"), "line 4 has a position", "a quote that is never closed hides no row")
}

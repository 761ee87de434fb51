// Package places reads the tables that say where verifiers, provers and hosting sites are. Each reader also returns the
// headings of the columns that it ignored, which its caller must show.
package places

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"regioncheck/internal/base/sheet"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/metro"
)

// MaxRows is the most rows in a table.
const MaxRows = 200_000

// Verifier is a verifier that runs, or is planned.
type Verifier struct {
	ID       string
	Metro    string
	Position geo.Point
	ErrorKm  float64
}

var verifierSheet = sheet.Layout{
	Needed:   []string{"id name verifier", "metro", sheet.Lat, sheet.Lon},
	Optional: []string{"error_km position_error_km"},
}

// ReadVerifiers reads a fleet, and gives each metro one spelling. A verifier with no error_km gets errorKm.
func ReadVerifiers(file []byte, errorKm float64) (fleet []Verifier, ignored []string, err error) {
	lines := map[string]int{}
	var metros []string
	fleet, ignored, err = read(file, verifierSheet, func(row sheet.Row, at geo.Point) (Verifier, error) {
		v := Verifier{ID: row.Cell("id"), Metro: row.Cell("metro"), Position: at, ErrorKm: errorKm}
		if line, seen := lines[v.ID]; seen {
			return v, fmt.Errorf("%.80q is on line %d too", v.ID, line)
		}
		lines[v.ID] = row.Line
		metros = append(metros, v.Metro)
		if text := row.Cell("error_km"); text != "" {
			var ok bool
			if v.ErrorKm, ok = row.Small("error_km"); !ok || !(v.ErrorKm >= 0 && v.ErrorKm <= geo.HalfTurnKm) {
				return v, fmt.Errorf("the error_km %.40q is not a distance, such as 0.1", text)
			}
		}
		return v, nil
	})
	usual := spelling.Usual(metros)
	for i := range fleet {
		fleet[i].Metro = usual.Of(fleet[i].Metro)
	}
	return fleet, ignored, err
}

// AsListed returns a fleet with the metros that a cluster would list it in.
func AsListed(fleet []Verifier) []Verifier {
	sites := make([]metro.Site, len(fleet))
	for i, v := range fleet {
		sites[i] = metro.Site{Metro: v.Metro, Position: v.Position}
	}
	book, listed := metro.Joined(sites), slices.Clone(fleet)
	for i := range listed {
		listed[i].Metro = book.Of(listed[i].Metro)
	}
	return listed
}

// WriteVerifiers returns the table that ReadVerifiers reads.
func WriteVerifiers(fleet []Verifier) []byte {
	number := func(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }
	rows := [][]string{{"id", "metro", "lat", "lon", "error_km"}}
	for _, v := range fleet {
		rows = append(rows, []string{v.ID, v.Metro, number(v.Position.Lat), number(v.Position.Lon), number(v.ErrorKm)})
	}
	var file bytes.Buffer
	_ = csv.NewWriter(&file).WriteAll(rows) // a buffer takes everything
	return file.Bytes()
}

// read parses each row of a table that has positions.
func read[T any](file []byte, layout sheet.Layout, parse func(sheet.Row, geo.Point) (T, error)) (all []T, ignored []string, err error) {
	ignored, err = layout.Read(file, func(row sheet.Row) (err error) {
		var at geo.Point
		if at.Lat, at.Lon, err = row.Degrees(); err != nil {
			return err
		}
		if !at.Valid() {
			return errors.New("the lat must be from -90 to 90, and the lon from -180 to 180")
		}
		if len(all) == MaxRows {
			return fmt.Errorf("a table has at most %d rows", MaxRows)
		}
		item, err := parse(row, at)
		all = append(all, item)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if len(all) == 0 {
		return nil, nil, errors.New("there are no rows under the header")
	}
	return all, ignored, nil
}

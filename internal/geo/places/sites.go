package places

import (
	"regioncheck/internal/base/sheet"
	"regioncheck/internal/geo"
)

// Site is a place where a verifier can be hosted.
type Site struct {
	Name     string
	Position geo.Point
}

var siteSheet = sheet.Layout{Needed: []string{"town site name", sheet.Lat, sheet.Lon}}

// ReadSites reads hosting sites.
func ReadSites(file []byte) (sites []Site, ignored []string, err error) {
	return read(file, siteSheet, func(row sheet.Row, at geo.Point) (Site, error) { return Site{row.Cell("town"), at}, nil })
}

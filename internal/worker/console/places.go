package console

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/draw"
	"regioncheck/internal/geo"
)

const (
	maxPlaces      = 5000
	maxPlacesBytes = 1 << 20
)

// widthOf returns how many pixels wide a map is to be. It is drawn at that size, so its text is never scaled.
func widthOf(r *web.Request) (float64, error) {
	const least, most = 240, 1600
	width, err := strconv.Atoi(r.URL.Query().Get("width"))
	if err != nil {
		return 0, api.Refuse(api.CodeBadRequest, "width must be a whole number of pixels")
	}
	return float64(min(max(width, least), most)), nil
}

// tones are the colours of a place's counts.
var tones = [...]draw.Colour{draw.Good, draw.Accent, draw.Idle, draw.Unsure, draw.Bad}

// place is a metro's verifiers or a site's servers. The page sends what it has already been allowed
// to read, so the map shows the same as the table beside it and gives nothing away.
type place struct {
	Label    string             `json:"label"`
	Position api.Point          `json:"position"`
	Counts   [len(tones)]uint32 `json:"counts"`
}

func (p place) size() (n float64) {
	for _, count := range p.Counts {
		n += float64(count)
	}
	return n
}

// trouble counts the last two tones.
func (p place) trouble() float64 { return float64(p.Counts[3]) + float64(p.Counts[4]) }

// bubble is the places that are too close to draw apart.
type bubble struct {
	at     draw.XY
	labels []string
	counts [len(tones)]float64
	total  float64
}

func placesMap(r *web.Request) (any, error) {
	width, err := widthOf(r)
	if err != nil {
		return nil, err
	}
	var places []place
	if err := r.Decode(&places, maxPlacesBytes); err != nil {
		return nil, err
	}
	if len(places) == 0 || len(places) > maxPlaces {
		return nil, api.Refuse(api.CodeBadRequest, "a map shows from 1 to %d places, not %d", maxPlaces, len(places))
	}
	points := make([]geo.Point, len(places))
	for i, p := range places {
		if points[i] = geo.Point(p.Position); !points[i].Valid() {
			return nil, api.Refuse(api.CodeBadRequest, "%.80q is not on Earth", p.Label)
		}
	}
	return string(drawPlaces(draw.Box{W: width, H: max(260, math.Round(width/2))}, places, points)), nil
}

func drawPlaces(mapBox draw.Box, places []place, points []geo.Point) []byte {
	const aroundKm = 120
	c := draw.New(mapBox.W, mapBox.H, "A map of the places in the table")
	m := c.World(mapBox, points, aroundKm)
	bubbles := gather(m, places)
	for _, b := range bubbles {
		m.Tip(strings.Join(b.labels, ", "), func() { b.draw(c) })
		m.Reserve(b.at, b.radius())
	}
	for _, b := range bubbles {
		font, label := draw.Font{Size: 11.5}, b.labels[0]
		if len(b.labels) > 1 {
			label = fmt.Sprintf("%s +%d", font.Fit(label, 120), len(b.labels)-1)
		}
		m.Label(b.at, b.radius(), font, label)
	}
	m.End()
	return c.Bytes()
}

// gather merges places that would overlap. Those in trouble come first, and then the large, so that
// they are the ones labelled if there is no room for all.
func gather(m *draw.Map, places []place) (bubbles []*bubble) {
	const apart = 27 // pixels
	slices.SortStableFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(b.trouble(), a.trouble()), cmp.Compare(b.size(), a.size()))
	})
	for _, p := range places {
		at, _ := m.At(geo.Point(p.Position))
		i := slices.IndexFunc(bubbles, func(b *bubble) bool { return b.at.Gap(at) < apart })
		if i < 0 {
			i, bubbles = len(bubbles), append(bubbles, &bubble{at: at})
		}
		b := bubbles[i]
		b.labels, b.total = append(b.labels, p.Label), b.total+p.size()
		for tone, count := range p.Counts {
			b.counts[tone] += float64(count)
		}
	}
	return bubbles
}

func (b *bubble) radius() float64 { return 10 + 2.5*min(math.Log10(max(b.total, 1)), 4) }

// draw paints a ring around the count. Every tone that is there at all gets enough of it to be seen.
func (b *bubble) draw(c *draw.Canvas) {
	const leastShare = 0.1
	var shares [len(tones)]float64
	var whole, from float64
	for tone, count := range b.counts {
		if count > 0 {
			shares[tone] = max(count/b.total, leastShare)
			whole += shares[tone]
		}
	}
	c.Circle(b.at, b.radius()+1.2, draw.Style{Fill: draw.Paper})
	for tone, share := range shares {
		if share > 0 {
			c.Wedge(b.at, b.radius(), from, from+share/whole, draw.Style{Fill: tones[tone]})
			from += share / whole
		}
	}
	c.Circle(b.at, b.radius()-3.5, draw.Style{Fill: draw.Paper})
	c.Text(b.at.Plus(0, 3.4), draw.Font{Size: 9.5, Bold: true, Align: draw.Middle}, strconv.FormatFloat(b.total, 'f', 0, 64))
}

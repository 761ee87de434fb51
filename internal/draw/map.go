package draw

import (
	"fmt"
	"math"
	"slices"

	"regioncheck/internal/draw/atlas"
	"regioncheck/internal/geo"
)

const (
	sea    Colour = "#e3edf5"
	land   Colour = "#f8f8f5"
	coast  Colour = "#bccbd8"
	border Colour = "#cfd3d8"

	// padding is the least room, in pixels, between a map's edge and what it must show.
	padding = 34
	// closestBackdrop is the most pixels to a km at which the atlas is good enough to show.
	closestBackdrop = 8
)

// A projection flattens the Earth, into km east and north.
type projection interface {
	XY(geo.Point) XY
	lines([][]geo.Point) [][]XY
	shape(rings [][]geo.Point) [][]XY
}

// Map is a window on the Earth in part of a canvas. Everything drawn until End is cut off at its edge.
type Map struct {
	*Canvas
	box        Box
	projection projection
	middle     XY      // the km at the middle of box
	scale      float64 // pixels to a km
	taken      []Box   // by marks and labels
}

// Globe starts a map that shows that part of a plane.
func (c *Canvas) Globe(box Box, plane Plane, view Box) *Map {
	m := c.newMap(box, plane, view)
	m.Shape(nil, Style{Fill: sea})
	m.backdrop()
	return m
}

// World starts a map that shows the points, of which there must be one, and at least leastKm around them.
func (c *Canvas) World(box Box, points []geo.Point, leastKm float64) *Map {
	flat := cylinderFor(points)
	places := make([]XY, len(points))
	for i, p := range points {
		places[i] = flat.XY(p)
	}
	m := c.newMap(box, flat, Bounds(places).Grown(leastKm))
	m.Rect(box, 0, Style{Fill: sea})
	m.backdrop()
	return m
}

func (c *Canvas) newMap(box Box, projection projection, view Box) *Map {
	const leastKm = 0.5
	c.printf(`<svg x="%[1]g" y="%[2]g" width="%[3]g" height="%[4]g" viewBox="%[1]g %[2]g %[3]g %[4]g">`, box.X, box.Y, box.W, box.H)
	scale := min((box.W-2*padding)/max(view.W, leastKm), (box.H-2*padding)/max(view.H, leastKm))
	return &Map{Canvas: c, box: box, projection: projection, middle: view.Middle(), scale: scale}
}

func (m *Map) backdrop() {
	if m.scale > closestBackdrop {
		m.Rect(m.box, 0, Style{Fill: land})
		return
	}
	world := atlas.Get()
	m.Shape(world.Land, Style{Fill: land, Stroke: coast, Width: 0.7})
	m.path(m.visible(m.projection.lines(world.States), false), false, Style{Stroke: border, Width: 0.6})
	m.path(m.visible(m.projection.lines(world.Countries), false), false, Style{Stroke: border})
}

// End frames the map.
func (m *Map) End() {
	m.printf("</svg>")
	m.Rect(m.box, 0, Style{Stroke: Rule})
}

// Pixel returns where a place on the map's Plane is drawn.
func (m *Map) Pixel(km XY) XY {
	return m.box.Middle().Plus((km.X-m.middle.X)*m.scale, (m.middle.Y-km.Y)*m.scale)
}

// Pixels is the length on the map of so many km at its centre.
func (m *Map) Pixels(km float64) float64 { return km * m.scale }

// At returns where p is drawn, and whether that is in view.
func (m *Map) At(p geo.Point) (XY, bool) {
	at := m.Pixel(m.projection.XY(p))
	return at, m.box.holds(at)
}

func (m *Map) visible(lines [][]XY, closed bool) [][]XY {
	for i, line := range lines {
		for j := range line {
			line[j] = m.Pixel(line[j])
		}
		lines[i] = clip(line, closed, m.box.Grown(10))
	}
	return lines
}

// Shape draws what lies to the left of closed rings. On a Globe, no rings mean the whole Earth.
func (m *Map) Shape(rings [][]geo.Point, style Style) {
	m.Polygons(m.visible(m.projection.shape(rings), true), style)
}

// Inside keeps what paint draws within a shape.
func (m *Map) Inside(rings [][]geo.Point, paint func()) {
	m.clips++
	m.printf(`<clipPath id="inside-%d"><path d="%s" clip-rule="evenodd"/></clipPath><g clip-path="url(#inside-%[1]d)">`,
		m.clips, pathData(m.visible(m.projection.shape(rings), true), true))
	paint()
	m.printf("</g>")
}

// Disc draws a circle on the Earth.
func (m *Map) Disc(disc geo.Circle, style Style) {
	const steps = 1440
	ring := make([]geo.Point, steps+1)
	for i := range ring {
		ring[i] = geo.Destination(disc.Centre, -360*float64(i)/steps, disc.RadiusKm)
	}
	m.Shape([][]geo.Point{ring}, style)
}

// Reserve keeps labels off a mark of that radius.
func (m *Map) Reserve(at XY, radius float64) {
	m.taken = append(m.taken, Box{X: at.X, Y: at.Y}.Grown(radius))
}

// Label writes text beside a mark of that radius, on the first side that is free, and reports whether one was.
func (m *Map) Label(at XY, radius float64, font Font, text string) bool {
	const widest = 170
	text, font.Halo = font.Fit(text, widest), true
	w, h, gap := font.Width(text), font.size(), radius+3
	for _, side := range []struct {
		x, y, anchor float64
		align        Align
	}{{gap, -h / 2, 0, ""}, {-gap - w, -h / 2, w, End}, {-w / 2, -gap - h, w / 2, Middle}, {-w / 2, gap, w / 2, Middle}} {
		box := Box{at.X + side.x, at.Y + side.y, w, h}
		if m.box.holds(XY{box.X, box.Y}) && m.box.holds(XY{box.X + w, box.Y + h}) && !slices.ContainsFunc(m.taken, box.meets) {
			m.taken, font.Align = append(m.taken, box), side.align
			m.Text(XY{box.X + side.anchor, box.Y + 0.85*h}, font, text)
			return true
		}
	}
	return false
}

// ScaleBar draws a round distance, which is true at the centre of the map's Plane.
func (m *Map) ScaleBar() {
	most := m.box.W / 5 / m.scale
	km := math.Pow(10, math.Floor(math.Log10(most)))
	for _, times := range []float64{5, 2} {
		if km*times <= most {
			km *= times
			break
		}
	}
	from := XY{m.box.X + 14, m.box.Y + m.box.H - 14}
	to := from.Plus(m.Pixels(km), 0)
	m.taken = append(m.taken, Box{from.X, from.Y - 18, to.X - from.X, 18})
	m.Line(Style{Stroke: Muted, Width: 1.5}, from.Plus(0, -4), from, to, to.Plus(0, -4))
	m.Text(from.Plus(5, -6), Font{Size: 11, Colour: Muted, Halo: true}, fmt.Sprintf("%.6g km", km))
}

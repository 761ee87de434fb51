package coverage

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/draw"
	"regioncheck/internal/geo"
)

const width, height, margin = 1160, 760, 24

var (
	mapBox = draw.Box{X: margin, Y: 92, W: 780, H: 620}

	confirmedStyle = draw.Style{Fill: "#7fcaa6"}
	gainedStyle    = draw.Style{Fill: "#b4cdf7"}
	restStyle      = draw.Style{Fill: "#f7e3b8"}
	small          = draw.Font{Size: 12, Colour: draw.Muted}
)

// Picture draws the report as SVG.
func (r *Report) Picture() []byte {
	c, title := draw.New(width, height, r.Sentence()), draw.Font{Size: 22, Bold: true}
	c.Text(draw.XY{X: margin, Y: 42}, title, title.Fit("Coverage of "+r.Region, width-2*margin))
	c.Paragraph(draw.XY{X: margin, Y: 68}, width-2*margin, draw.Font{Size: 15}, r.Sentence())

	m := c.Globe(mapBox, r.study.grid.plane, r.view())
	if len(r.study.People) > 0 {
		r.drawPeople(m)
	} else {
		r.drawCells(m)
	}
	m.ScaleBar()
	r.drawMarks(m)
	m.End()
	r.drawFindings(c)

	at := c.Key(draw.XY{X: margin, Y: height - 20}, confirmedStyle, "Confirmed")
	if len(r.Sites) > 0 {
		at = c.Key(at, gainedStyle, "Also confirmed with a verifier at 1")
	}
	at = c.Key(at, restStyle, "Not confirmed")
	for _, key := range []struct {
		colour draw.Colour
		text   string
	}{{draw.Ink, "Verifier"}, {draw.Unsure, "Its loss matters"}, {draw.Bad, "Single point of failure"}} {
		c.Circle(at.Plus(8, -4), 4.5, draw.Style{Fill: key.colour})
		at = c.Key(at, draw.Style{}, key.text)
	}
	return c.Bytes()
}

// view holds the region, the sites, and the single points of failure unless they are far away.
func (r *Report) view() draw.Box {
	g := r.study.grid
	shown := g.box.Corners()
	for _, site := range r.Sites {
		shown = append(shown, g.plane.XY(geo.Point(site.Position)))
	}
	for i, v := range r.study.Verifiers {
		if at := g.plane.XY(position(v)); r.colourOf(i) == draw.Bad && at.Gap(g.box.Middle()) < 2*max(g.box.W, g.box.H) {
			shown = append(shown, at)
		}
	}
	return draw.Bounds(shown).Grown(max(g.box.W, g.box.H) / 16)
}

func (r *Report) colourOf(verifier int) draw.Colour {
	colour := draw.Ink
	for _, loss := range r.Losses {
		if loss.takes(r.study.Verifiers[verifier]) {
			if loss.Fatal {
				return draw.Bad
			}
			colour = draw.Unsure
		}
	}
	return colour
}

func (r *Report) drawCells(m *draw.Map) {
	g, border := r.study.grid, r.study.Region.Rings()
	// Each run of confirmed cells in a row is one rectangle.
	runs := func(results []forecast.Result) (rings [][]draw.XY) {
		half := g.km / 2
		for first := 0; first < len(results); first++ {
			if !results[first].Confirmed() {
				continue
			}
			from := g.cells[first].XY
			for first+1 < len(results) && results[first+1].Confirmed() && g.cells[first+1].Gap(g.cells[first].Plus(g.km, 0)) < half {
				first++
			}
			to := g.cells[first].XY
			rings = append(rings, []draw.XY{
				m.Pixel(from.Plus(-half, -half)), m.Pixel(to.Plus(half, -half)), m.Pixel(to.Plus(half, half)), m.Pixel(from.Plus(-half, half)),
			})
		}
		return rings
	}
	m.Shape(border, restStyle)
	m.Inside(border, func() {
		if len(r.Sites) > 0 {
			m.Polygons(runs(r.Sites[0].results), gainedStyle)
		}
		m.Polygons(runs(r.base), confirmedStyle)
	})
	m.Shape(border, draw.Style{Stroke: draw.Ink, Width: 1.5})
}

// drawPeople gives each prover a dot. Those who are not confirmed lie on top, so that none is hidden.
func (r *Report) drawPeople(m *draw.Map) {
	const half = 1.5
	dots := map[draw.Style][][]draw.XY{}
	for i, prover := range r.study.provers {
		style := restStyle
		if r.base[i].Confirmed() {
			style = confirmedStyle
		} else if len(r.Sites) > 0 && r.Sites[0].results[i].Confirmed() {
			style = gainedStyle
		}
		at, _ := m.At(prover)
		dots[style] = append(dots[style], []draw.XY{at.Plus(-half, -half), at.Plus(half, -half), at.Plus(half, half), at.Plus(-half, half)})
	}
	m.Shape(r.study.Region.Rings(), draw.Style{Fill: draw.Muted, Stroke: draw.Ink, Width: 1.5})
	for _, style := range []draw.Style{confirmedStyle, gainedStyle, restStyle} {
		for _, dot := range dots[style] {
			m.Polygons([][]draw.XY{dot}, style)
		}
	}
}

func (r *Report) drawMarks(m *draw.Map) {
	const dot = 4.5
	var labels []func()
	labelled := map[string]bool{}
	// Those that matter most are drawn last and labelled first.
	for _, colour := range []draw.Colour{draw.Ink, draw.Unsure, draw.Bad} {
		for i, v := range r.study.Verifiers {
			at, seen := m.At(position(v))
			if !seen || r.colourOf(i) != colour {
				continue
			}
			m.Tip(v.Verifier+", "+v.Metro, func() { m.Circle(at, dot, draw.Style{Fill: colour, Stroke: draw.Paper, Width: 1.5}) })
			m.Reserve(at, dot)
			labels = append(labels, func() {
				labelled[v.Metro] = labelled[v.Metro] || m.Label(at, dot, draw.Font{Size: 12, Bold: colour == draw.Bad}, v.Metro)
			})
		}
	}
	for i, site := range r.Sites {
		at, _ := m.At(geo.Point(site.Position))
		m.Reserve(at, siteRadius)
		drawSite(m.Canvas, at, i)
	}
	for _, label := range slices.Backward(labels) {
		label()
	}
}

const siteRadius = 10

func drawSite(c *draw.Canvas, at draw.XY, index int) {
	c.Circle(at, siteRadius, draw.Style{Fill: draw.Accent, Stroke: draw.Paper, Width: 2})
	c.Text(at.Plus(0, 4.3), draw.Font{Size: 12, Bold: true, Colour: draw.Paper, Align: draw.Middle}, strconv.Itoa(index+1))
}

func (r *Report) drawFindings(c *draw.Canvas) {
	const columnW, pitch, mostLosses = 308, 21, 7
	at := draw.XY{X: width - margin - columnW, Y: mapBox.Y - 4}
	heading := func(text string) {
		c.Text(at.Plus(0, 16), draw.Font{Size: 14, Bold: true}, text)
		c.Line(draw.Style{Stroke: draw.Rule}, at.Plus(0, 24), at.Plus(columnW, 24))
		at.Y += 44
	}
	row := func(left, right string, colour draw.Colour) {
		font := draw.Font{Size: 12.5, Colour: colour, Align: draw.End}
		c.Text(at, draw.Font{Size: 12.5}, font.Fit(left, columnW-font.Width(right)-4))
		c.Text(at.Plus(columnW, 0), font, right)
		at.Y += pitch
	}

	heading("Confirmed on usual links")
	for _, usual := range r.Usual {
		c.Rect(draw.Box{X: at.X + 130, Y: at.Y - 9, W: 120, H: 9}, 2, restStyle)
		c.Rect(draw.Box{X: at.X + 130, Y: at.Y - 9, W: math.Ceil(120 * usual.Confirmed), H: 9}, 2, draw.Style{Fill: draw.Good})
		row(usual.Name, Percent(usual.Confirmed), draw.Ink)
	}

	heading("If one fails")
	for _, loss := range r.Losses[:min(len(r.Losses), mostLosses)] {
		colour := draw.Ink
		if loss.Fatal {
			colour = draw.Bad
		}
		row(loss.String(), loss.Effect(), colour)
	}
	if len(r.Losses) > mostLosses {
		at = c.Paragraph(at, columnW, small, fmt.Sprintf("And %d more.", len(r.Losses)-mostLosses))
	} else if len(r.Losses) == 0 {
		at = c.Paragraph(at, columnW, small, r.NoLosses())
	}

	heading("Where one more would help most")
	for i, site := range r.Sites {
		drawSite(c, at.Plus(siteRadius, -1), i)
		c.Text(at.Plus(30, 0), draw.Font{Size: 12.5}, site.String())
		at = c.Paragraph(at.Plus(30, 17), columnW-30, small, small.Fit(site.Effect(), 2.5*columnW)).Plus(-30, 8)
	}
	if len(r.Sites) == 0 {
		c.Paragraph(at, columnW, small, NoSites)
	}
}

package trial

import (
	"fmt"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/draw"
)

// The picture has a chart for each region, all on the same scales.
const (
	margin, heading       = 24, 104
	panelWide, panelHigh  = 400, 250
	mostAcross, leastWide = 3, 2
)

var (
	refusedStyle = draw.Style{Stroke: draw.Bad, Width: 2}
	takenStyle   = draw.Style{Stroke: draw.Accent, Width: 2, Dashed: true}
	small        = draw.Font{Size: 12, Colour: draw.Muted}
)

// Picture draws, as SVG, what each choice of near_km would have done in each region whose asks had a reference.
func (r *Report) Picture() []byte {
	regions := slices.DeleteFunc(slices.Clone(r.Regions), func(region *Region) bool { return region.Passed+region.Failed == 0 })
	across := min(max(len(regions), leastWide), mostAcross)
	rows := (len(regions) + across - 1) / across
	const title = "What each choice of near_km would have done"
	c := draw.New(float64(2*margin+across*panelWide), float64(heading+rows*panelHigh+margin), title)
	c.Text(draw.XY{X: margin, Y: 36}, draw.Font{Size: 18, Bold: true}, title)
	c.Text(draw.XY{X: margin, Y: 58}, small, r.Tenant+", "+r.period())
	legend := draw.XY{X: margin, Y: 84}
	if len(regions) == 0 {
		c.Text(legend, draw.Font{}, "No ask in this period had a reference.")
		return c.Bytes()
	}
	for _, key := range []struct {
		style draw.Style
		text  string
	}{{refusedStyle, "Share of the reference's passes refused"}, {takenStyle, "Share of its fails taken"}} {
		c.Line(key.style, legend.Plus(0, -4), legend.Plus(24, -4))
		c.Text(legend.Plus(30, 0), draw.Font{}, key.text)
		legend.X += draw.Font{}.Width(key.text) + 30
	}
	x := axisOf(regions)
	for i, region := range regions {
		region.chart(c, draw.XY{X: float64(margin + i%across*panelWide), Y: float64(heading + i/across*panelHigh)}, x)
	}
	return c.Bytes()
}

// An axis spans from zero to one of the usual limits, with a line at each step.
type axis struct{ endKm, stepKm float64 }

var axes = []axis{{100, 20}, {500, 100}, {1000, 200}, {2000, 500}, {3000, 500}, {6000, 1000}, {10_000, 2000}, {api.MaxNearKm, 5000}}

// axisOf returns the shortest axis beyond which no share changes by enough to see.
func axisOf(regions []*Region) axis {
	const visible = 0.02
	var farthest float64
	for _, r := range regions {
		last := r.Limits[len(r.Limits)-1]
		settled := slices.IndexFunc(r.Limits, func(l Limit) bool {
			return l.PassesRefusedShare-last.PassesRefusedShare < visible && last.FailsTakenShare-l.FailsTakenShare < visible
		})
		farthest = max(farthest, r.Limits[settled].NearKm)
	}
	return axes[slices.IndexFunc(axes, func(a axis) bool { return a.endKm >= farthest })]
}

func (r *Region) chart(c *draw.Canvas, at draw.XY, x axis) {
	plot := draw.Box{X: at.X + 42, Y: at.Y + 46, W: panelWide - 76, H: panelHigh - 96}
	place := func(km, share float64) draw.XY {
		return draw.XY{X: plot.X + plot.W*km/x.endKm, Y: plot.Y + plot.H*(1-share)}
	}
	bold := draw.Font{Size: 14, Bold: true}
	c.Text(at.Plus(0, 14), bold, bold.Fit(r.Region, plot.W))
	c.Text(at.Plus(0, 31), small, fmt.Sprintf("The reference passed %d and failed %d", r.Passed, r.Failed))
	right, centred := small, small
	right.Align, centred.Align = draw.End, draw.Middle
	for _, share := range []float64{0, 0.25, 0.5, 0.75, 1} {
		c.Line(draw.Style{Stroke: draw.Rule}, place(0, share), place(x.endKm, share))
		c.Text(place(0, share).Plus(-6, 4), right, fmt.Sprintf("%.0f%%", 100*share))
	}
	for km := 0.0; km <= x.endKm; km += x.stepKm {
		c.Line(draw.Style{Stroke: draw.Rule}, place(km, 0).Plus(0, 4), place(km, 1))
		c.Text(place(km, 0).Plus(0, 18), centred, fmt.Sprint(km))
	}
	c.Text(place(x.endKm/2, 0).Plus(0, 35), centred, "near_km")
	var refused, taken []draw.XY
	for _, l := range r.Limits {
		if l.NearKm <= x.endKm {
			refused, taken = append(refused, place(l.NearKm, l.PassesRefusedShare)), append(taken, place(l.NearKm, l.FailsTakenShare))
		}
	}
	if r.Failed > 0 {
		c.Line(takenStyle, taken...)
	}
	if r.Passed > 0 {
		c.Line(refusedStyle, refused...)
	}
}

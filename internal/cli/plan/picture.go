package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"regioncheck/internal/draw"
	"regioncheck/internal/geo"
)

const (
	width, margin   = 1400, 24
	mapW, mapH      = 1040, 620
	top, pitch, dot = 92, 19, 3.5
	// aheadKm is how far from the weightiest region's centre the first map shows regions.
	aheadKm = 3200
)

var (
	regionStyle  = draw.Style{Fill: "#f7e3b8", Stroke: draw.Muted, Width: 0.7}
	stayStyle    = draw.Style{Fill: draw.Ink, Stroke: draw.Paper, Width: 0.8}
	addedStyle   = draw.Style{Fill: draw.Accent, Stroke: draw.Paper, Width: 0.8}
	retiredStyle = draw.Style{Stroke: draw.Bad, Width: 1}
)

// Sentence gives the main finding.
func (p *Plan) Sentence() string {
	counts := map[Action]int{}
	for _, c := range p.Changes {
		counts[c.Do]++
	}
	return fmt.Sprintf("Add %d, move %d and retire %d, for %d verifiers in %d metros. The confirmed share goes from %.1f%% to %.1f%%.",
		counts[Add], counts[Move], counts[Retire], p.Verifiers, p.Metros, 100*p.Expected.Before, 100*p.Expected.After)
}

// Picture draws the plan as SVG: the regions near the weightiest one, and below them the rest if there are any.
func (p *Plan) Picture() []byte {
	regions := p.question.Regions
	chief := slices.MaxFunc(regions, func(a, b Region) int { return cmp.Compare(a.Weight, b.Weight) }).Shape.Centre()
	var near, all []geo.Point
	for _, r := range regions {
		points := slices.Concat(r.Shape.Rings()...)
		if all = append(all, points...); r.Shape.FarthestKm(chief) < aheadKm || r.Shape.Centre() == chief {
			near = append(near, points...)
		}
	}
	views := [][]geo.Point{near, all}
	if len(near) == len(all) {
		views = views[:1]
	}
	height := top + math.Max(float64(len(views)*(mapH+margin)), float64(pitch*(len(regions)+2))) + margin
	c := draw.New(width, height, p.Sentence())
	c.Text(draw.XY{X: margin, Y: 42}, draw.Font{Size: 22, Bold: true}, "A plan for the fleet")
	c.Text(draw.XY{X: margin, Y: 68}, draw.Font{Size: 15}, p.Sentence())
	for i, view := range views {
		m := c.World(draw.Box{X: margin, Y: float64(top + i*(mapH+margin)), W: mapW, H: mapH}, view, 250)
		p.drawMap(m)
		m.End()
	}
	p.drawShares(c)
	at := draw.XY{X: margin, Y: height - 20}
	for _, key := range []struct {
		style draw.Style
		text  string
	}{{stayStyle, "Stays"}, {addedStyle, "Added, or moved to"}, {retiredStyle, "Retired, or moved from"}} {
		c.Circle(at.Plus(8, -4), dot+1, key.style)
		at = c.Key(at, draw.Style{}, key.text)
	}
	return c.Bytes()
}

func (p *Plan) drawMap(m *draw.Map) {
	// The largest come first, so that none hides another.
	for _, r := range slices.SortedStableFunc(slices.Values(p.question.Regions), func(a, b Region) int {
		return cmp.Compare(b.Shape.ReachKm(), a.Shape.ReachKm())
	}) {
		m.Shape(r.Shape.Rings(), regionStyle)
	}
	mark := func(name, metro string, position geo.Point, style draw.Style) {
		if at, seen := m.At(position); seen {
			m.Tip(name+", "+metro, func() { m.Circle(at, dot, style) })
		}
	}
	for _, c := range p.Changes {
		if c.From != nil {
			mark(c.From.Name, c.From.Metro, geo.Point(c.From.Position), retiredStyle)
		}
	}
	for _, v := range p.Fleet {
		style := addedStyle
		if slices.Contains(p.question.Existing, v) {
			style = stayStyle
		}
		mark(v.ID, v.Metro, v.Position, style)
		if at, seen := m.At(v.Position); seen {
			m.Reserve(at, dot)
		}
	}
	labelled := map[string]bool{}
	for _, v := range p.Fleet {
		if at, seen := m.At(v.Position); seen && !labelled[v.Metro] {
			labelled[v.Metro] = m.Label(at, dot, draw.Font{Size: 10}, v.Metro)
		}
	}
}

func (p *Plan) drawShares(c *draw.Canvas) {
	const nameW, barW = 70, 120
	at, font := draw.XY{X: 2*margin + mapW, Y: top + 12}, draw.Font{Size: 12}
	c.Text(at, draw.Font{Size: 14, Bold: true}, "Confirmed, before and after")
	for _, share := range p.Regions {
		at.Y += pitch
		c.Text(at.Plus(0, 4), font, font.Fit(share.Region, nameW-4))
		c.Rect(draw.Box{X: at.X + nameW, Y: at.Y - 7, W: barW * share.Before, H: 5}, 1, draw.Style{Fill: draw.Idle})
		c.Rect(draw.Box{X: at.X + nameW, Y: at.Y - 1, W: barW * share.After, H: 6}, 1, draw.Style{Fill: draw.Good})
		c.Text(draw.XY{X: width - margin, Y: at.Y + 4}, draw.Font{Size: 12, Align: draw.End}, fmt.Sprintf("%.0f%% to %.0f%%", 100*share.Before, 100*share.After))
	}
}

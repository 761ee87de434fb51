package coverage

import (
	"math"

	"regioncheck/internal/draw"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

const (
	// wantedCells puts a share within about half a percentage point.
	wantedCells = 3000
	// mostSquares bounds the search for cells among scattered islands.
	mostSquares = 1_000_000
)

// grid is squares of equal area whose middles are in a region. It has at least one.
type grid struct {
	plane draw.Plane
	// box holds the region, and km is a square's side.
	box   draw.Box
	km    float64
	cells []cell
}

type cell struct {
	draw.XY
	point geo.Point
}

func newGrid(r *region.Region) *grid {
	g := &grid{plane: draw.NewPlane(r.Centre())}
	var km2 float64
	km2, g.box = g.plane.Extent(r.Rings())
	g.km = max(math.Sqrt(km2/wantedCells), math.Sqrt(g.box.W*g.box.H/mostSquares), (g.box.W+g.box.H)/mostSquares)
	g.cells = g.lay(g.box, g.km, r.Contains)
	if len(g.cells) == 0 {
		g.cells = []cell{{point: r.Centre()}}
	}
	return g
}

// lay returns the points of a lattice over the box that are wanted. One of its points is the plane's centre.
func (g *grid) lay(box draw.Box, km float64, wanted func(geo.Point) bool) (cells []cell) {
	for row := math.Ceil(box.Y / km); row*km <= box.Y+box.H; row++ {
		for column := math.Ceil(box.X / km); column*km <= box.X+box.W; column++ {
			at := draw.XY{X: column * km, Y: row * km}
			if point, ok := g.plane.Point(at); ok && wanted(point) {
				cells = append(cells, cell{at, point})
			}
		}
	}
	return cells
}

package pick

// A Memory moves each hint to the middle of a square cell, so that its neighbours share one search. Where a prover is sure to
// be confirmed, or sure not to be, a few kilometres change nothing, and the cell is wide. Elsewhere it is split into narrower ones.

import (
	"math"

	"regioncheck/internal/geo"
)

const (
	// The widest cell has a side of cellKm, or in a small region a share of its reach. That may be halved mostHalvings times.
	cellKm, cellShare = 8.0, 0.08
	mostHalvings      = 2
)

// closeCalls has, for each width that can be halved, the worths of a proof between which the cell is too wide for it.
var closeCalls = [mostHalvings]struct{ from, to float32 }{{-3, 105}, {0, 90}}

// cell is a square of the map. The zero cell stands for no hint.
type cell struct {
	row, column int32
	halvings    uint8
	hinted      bool
}

func (c cell) canSplit() bool { return c.hinted && c.halvings < mostHalvings }

// cellSizeAt is that of the widest cell, in degrees.
func cellSizeAt(centre geo.Point, reachKm float64) geo.Point {
	degrees := min(cellKm, max(cellShare*reachKm, 0.04)) / geo.KmPerDegree
	return geo.Point{Lat: degrees, Lon: degrees / max(math.Cos(centre.Lat*geo.RadiansPerDegree), 0.2)}
}

func (p *Picker) widestCell(hint *geo.Point) cell {
	if hint == nil || !hint.Valid() {
		return cell{}
	}
	return p.cellOf(*hint, 0)
}

func (p *Picker) cellOf(hint geo.Point, halvings uint8) cell {
	parts := float64(int(1) << halvings)
	return cell{int32(math.Floor(parts * hint.Lat / p.cellSize.Lat)), int32(math.Floor(parts * hint.Lon / p.cellSize.Lon)), halvings, true}
}

// middleOf returns the hint that stands for all in a cell.
func (p *Picker) middleOf(c cell) *geo.Point {
	if !c.hinted {
		return nil
	}
	parts := float64(int(1) << c.halvings)
	lat, lon := (float64(c.row)+0.5)*p.cellSize.Lat/parts, (float64(c.column)+0.5)*p.cellSize.Lon/parts
	return &geo.Point{Lat: min(max(lat, -90), 90), Lon: min(max(lon, -180), 180)}
}

// closeCall reports whether provers elsewhere in the cell may need another set than the one that was made for its middle.
func (d *draft) closeCall(c cell) bool {
	worth, close := d.set.rating(false).whole, closeCalls[c.halvings]
	return len(d.threats) > 0 && close.from < worth && worth < close.to
}

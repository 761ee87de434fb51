package atlas

import (
	"bytes"
	"compress/gzip"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/internal/geo"
)

// topology is as much of TopoJSON as the embedded files use.
type topology struct {
	Transform struct {
		Scale     [2]float64 `json:"scale"`
		Translate [2]float64 `json:"translate"`
	} `json:"transform"`
	// Arcs are lines, each as its first point and the steps that follow.
	Arcs    [][][2]float64 `json:"arcs"`
	Objects map[string]struct {
		Geometries []struct {
			Type string         `json:"type"`
			Arcs jsontext.Value `json:"arcs"`
		} `json:"geometries"`
	} `json:"objects"`
}

func must(err error) {
	if err != nil {
		panic("atlas: an embedded file is broken: " + err.Error())
	}
}

func readTopology(file []byte) *topology {
	text, err := gzip.NewReader(bytes.NewReader(file))
	must(err)
	t := new(topology)
	must(json.UnmarshalRead(text, t))
	return t
}

// arc returns arc i, or for a negative i arc ^i backwards.
func (t *topology) arc(i int) Line {
	var line Line
	var x, y float64
	for _, step := range t.Arcs[max(i, ^i)] {
		x, y = x+step[0], y+step[1]
		line = append(line, geo.Point{Lon: x*t.Transform.Scale[0] + t.Transform.Translate[0], Lat: y*t.Transform.Scale[1] + t.Transform.Translate[1]})
	}
	if i < 0 {
		slices.Reverse(line)
	}
	return line
}

// ringArcs returns the arcs of each ring of an object.
func (t *topology) ringArcs(object string) (rings [][]int) {
	for _, geometry := range t.Objects[object].Geometries {
		polygons := make([][][]int, 1)
		if geometry.Type == "Polygon" {
			must(json.Unmarshal(geometry.Arcs, &polygons[0]))
		} else {
			must(json.Unmarshal(geometry.Arcs, &polygons))
		}
		rings = append(rings, slices.Concat(polygons...)...)
	}
	return rings
}

// rings returns an object's rings with the inside on their left. The files have it on the right.
func (t *topology) rings(object string) (rings []Line) {
	for _, arcs := range t.ringArcs(object) {
		var ring Line
		for _, i := range arcs {
			ring = append(ring, t.arc(i)...)
		}
		slices.Reverse(ring)
		rings = append(rings, ring)
	}
	return rings
}

// sharedArcs returns the arcs that two of an object's rings have in common.
func (t *topology) sharedArcs(object string) (lines []Line) {
	seen := make([]bool, len(t.Arcs))
	for _, i := range slices.Concat(t.ringArcs(object)...) {
		if i = max(i, ^i); seen[i] {
			lines = append(lines, t.arc(i))
		}
		seen[i] = true
	}
	return lines
}

package region

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/go-json-experiment/json"
)

// maxArcPoints limits the arcs of a TopoJSON file, which are all read whichever features are chosen.
const maxArcPoints = 2 * MaxPoints

// transform says how a quantised topology's whole numbers become degrees.
type transform struct {
	Scale     position `json:"scale"`
	Translate position `json:"translate"`
}

// readTopology returns the features of a TopoJSON file. Each of its named objects is a layer.
func readTopology(top *object, rules memberRules) (features []feature, err error) {
	if bytes.Count(top.Arcs, []byte("[")) > maxArcPoints {
		return nil, errTooLarge
	}
	var arcs [][]position
	if len(top.Arcs) > 0 && json.Unmarshal(top.Arcs, &arcs) != nil {
		return nil, fmt.Errorf("the arcs of a Topology are lists of positions, but these are %.40q", top.Arcs)
	}
	if t := top.Transform; t != nil {
		if !t.Scale.complete() || !t.Translate.complete() {
			return nil, errors.New("the transform of a Topology needs two numbers each for scale and translate")
		}
		for _, arc := range arcs {
			var x, y float64
			for _, p := range arc {
				if p.complete() { // others are refused if they are used
					x, y = x+*p[0], y+*p[1]
					// The conversions keep a processor from fusing the product with the sum, which would change the hash.
					*p[0] = float64(x*(*t.Scale[0])) + *t.Translate[0]
					*p[1] = float64(y*(*t.Scale[1])) + *t.Translate[1]
				}
			}
		}
	}
	for _, layer := range slices.Sorted(maps.Keys(top.Objects)) {
		found, err := top.Objects[layer].readLayer(layer, arcs, rules)
		if err != nil {
			return nil, err
		}
		features = append(features, found...)
	}
	return features, nil
}

// readLayer returns the features of one of a topology's named objects, which may be nil.
func (o *object) readLayer(layer string, arcs [][]position, rules memberRules) (features []feature, err error) {
	if err := checkLayerName(layer); err != nil {
		return nil, err
	}
	var refusal geometry // matters only if one of the layer's features is chosen
	members := []*object{o}
	if o != nil && o.Type == "GeometryCollection" {
		members = o.Geometries
		if err := cmp.Or(o.checkCRS(), o.checkMembers(rules)); err != nil {
			refusal = unreadable{fmt.Errorf("the layer %.80q: %w", layer, err)}
			features = append(features, feature{layer: layer, geometry: refusal}) // It may have no other.
		}
	}
	for i, member := range members {
		if member == nil {
			continue
		}
		f, err := member.feature(i+1, rules)
		if err != nil {
			return nil, err
		}
		f.layer, f.geometry = layer, topoGeometry{member, arcs}
		if refusal != nil {
			f.geometry = refusal
		} else if member.Type == "" && len(member.Arcs) <= len("null") && member.checkMembers(rules) == nil {
			f.geometry = topoGeometry{} // Simplifying leaves this of a polygon that is too small.
		}
		features = append(features, f)
	}
	return features, nil
}

// topoGeometry is a geometry whose rings are lists of a topology's arcs.
type topoGeometry struct {
	*object
	arcs [][]position
}

func (g topoGeometry) addTo(c *contents, name string) error {
	return g.eachPolygonal(c, name, func(o *object, name string) error {
		if err := c.reserve(bytes.Count(o.Arcs, []byte("["))); err != nil {
			return err
		}
		indexes, err := unmarshalParts[int32](o.Type, o.Arcs)
		if err != nil || bytes.Index(o.Arcs, []byte("null")) > 0 { // A null in a list would be read as arc 0
			return fmt.Errorf("%s: a %s needs lists of the numbers of arcs", name, o.Type)
		}
		parts := make([][][]position, len(indexes))
		for i, part := range indexes {
			for _, numbers := range part {
				r, err := g.join(c, numbers)
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				parts[i] = append(parts[i], r)
			}
		}
		return c.addParts(parts, name, byOrder)
	})
}

// join puts arcs end to end. A negative number is the ones' complement of an arc that runs backwards.
func (g topoGeometry) join(c *contents, numbers []int32) (r []position, err error) {
	for _, number := range numbers {
		index := int(max(number, ^number))
		if index >= len(g.arcs) {
			return nil, fmt.Errorf("there is no arc %d", index)
		}
		if err := c.reserve(max(1, len(g.arcs[index])-1)); err != nil {
			return nil, err
		}
		joint := len(r)
		if r = append(r, g.arcs[index]...); number < 0 {
			slices.Reverse(r[joint:])
		}
		if 0 < joint && joint < len(r) && apart(r[joint-1], r[joint]) {
			return nil, fmt.Errorf("arc %d does not begin where the one before it ends: export the file again", index)
		}
	}
	return r, nil
}

// apart reports whether two positions are different places, by more than the grid. One that is incomplete is refused later.
func apart(p, q position) bool {
	const step = 1.0 / stepsPerDegree
	if !p.complete() || !q.complete() {
		return false
	}
	atPole := math.Abs(*p[1]) > 90-step
	return math.Abs(*p[1]-*q[1]) > step || !atPole && math.Abs(math.Remainder(*p[0]-*q[0], 360)) > step
}

package region

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	xtransform "golang.org/x/text/transform"
)

// maxObjects limits the objects in a file, each of which takes far more memory than text.
const maxObjects = 1_000_000

var (
	errTooManyObjects = fmt.Errorf("the file is over the limit of %d objects: save the region alone", maxObjects)
	errUntyped        = errors.New(`the file has no "type" member, so it is not GeoJSON: if it is Esri JSON, convert it with ` + convert)
)

// object is any GeoJSON or TopoJSON object. Members that may not be needed stay as text.
type object struct {
	Type        string         `json:"type"`
	ID          jsontext.Value `json:"id"`
	CRS         *crs           `json:"crs"`
	Properties  properties     `json:"properties"`
	Features    []*object      `json:"features"`
	Geometry    *object        `json:"geometry"`
	Geometries  []*object      `json:"geometries"`
	Coordinates jsontext.Value `json:"coordinates"`

	Objects   map[string]*object `json:"objects"`
	Arcs      jsontext.Value     `json:"arcs"`
	Transform *transform         `json:"transform"`

	Others jsontext.Value `json:",embed"` //nolint:staticcheck // It does not know this package's option for unknown members.
}

// properties is the one member in which names may repeat. Anywhere else that would leave the border in doubt.
type properties struct{ jsontext.Value }

var repeatedNames = jsontext.AllowDuplicateNames(true)

func (p *properties) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return json.UnmarshalDecode(in, &p.Value, repeatedNames)
}

// addTo adds each property. Some exporters write an empty list for none.
func (p *properties) addTo(a *attributes) {
	for name, value := range membersOf(p.Value) {
		a.add(name, typed(value))
	}
}

// typed returns a value as someone would type it.
func typed(value jsontext.Value) string {
	if value.Kind() != '"' {
		return string(value)
	}
	text, _ := jsontext.AppendUnquote(nil, value) // bad bytes become U+FFFD
	return string(text)
}

// lenient lets through the names in old code pages that converted shapefiles have.
var lenient = jsontext.AllowInvalidUTF8(true)

// decodeText turns a file with a byte order mark into UTF-8.
func decodeText(data []byte) ([]byte, error) {
	text, _, err := xtransform.Bytes(unicode.BOMOverride(xtransform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("the file is not text: %w", err)
	}
	return text, nil
}

// readJSON returns the features of a file, which may hold one object to a line.
func readJSON(text []byte, rules memberRules) (features []feature, err error) {
	if bytes.Count(text, []byte("{")) > maxObjects {
		return nil, errTooManyObjects
	}
	text = bytes.ReplaceAll(text, []byte("\x1e"), []byte(" ")) // the record separator of RFC 8142
	for in := jsontext.NewDecoder(bytes.NewBuffer(text), lenient); ; {
		var top object
		if err := json.UnmarshalDecode(in, &top); errors.Is(err, io.EOF) {
			return features, nil
		} else if err != nil {
			return nil, explainJSON(text, err)
		}
		if err := top.checkCRS(); err != nil {
			return nil, err
		}
		if top.Type == "FeatureCollection" || top.Type == "GeometryCollection" || top.Type == "Topology" {
			if err := top.checkCollection(rules); err != nil {
				return nil, err
			}
		}
		members := []*object{&top}
		switch top.Type {
		case "":
			return nil, errUntyped
		case "Topology":
			found, err := readTopology(&top, rules)
			if err != nil {
				return nil, err
			}
			features, members = append(features, found...), nil
		case "FeatureCollection":
			members = top.Features
		}
		for _, member := range members {
			f, err := cmp.Or(member, &object{Type: "Feature"}).feature(len(features)+1, rules)
			if err != nil {
				return nil, err
			}
			features = append(features, f)
		}
	}
}

func (o *object) feature(number int, rules memberRules) (feature, error) {
	f := feature{geometry: o, number: number, attributes: attributes{properties: map[string]string{}}}
	if o.Type == "Feature" {
		f.geometry = o.Geometry
	}
	o.Properties.addTo(&f.attributes)
	if _, has := f.properties["id"]; !has && len(o.ID) > 0 {
		f.add("id", typed(o.ID))
	}
	if err := o.checkCRS(); err != nil {
		return f, fmt.Errorf("%s: %w", f.label(), err)
	}
	if o.Type != "Feature" { // A geometry's members are checked if it is chosen.
		return f, nil
	}
	if err := o.checkMembers(rules); err != nil {
		f.geometry = unreadable{fmt.Errorf("%s: %w", f.label(), err)}
	}
	return f, nil
}

// explainJSON turns the decoder's byte offset into a line and column.
func explainJSON(data []byte, err error) error {
	var offset int64
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset, err = syntax.ByteOffset, syntax.Err
	} else if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
		offset = meaning.ByteOffset
		err = fmt.Errorf("%s has the wrong type of value", cmp.Or(string(meaning.JSONPointer), "the top level"))
	}
	before := data[:min(offset, int64(len(data)))]
	return fmt.Errorf("the file is not GeoJSON: line %d, column %d: %w",
		bytes.Count(before, []byte("\n"))+1, len(before)-bytes.LastIndexByte(before, '\n'), err)
}

func (o *object) addTo(c *contents, name string) error {
	return o.eachPolygonal(c, name, func(g *object, name string) error {
		// Counting brackets refuses a huge geometry before it takes any memory.
		if err := c.reserve(bytes.Count(g.Coordinates, []byte("["))); err != nil {
			return err
		}
		parts, err := unmarshalParts[position](g.Type, g.Coordinates)
		if err == nil {
			return c.addParts(parts, name, byOrder)
		}
		at, shape := "", "a list of rings"
		if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
			at = string(meaning.JSONPointer)
		}
		if g.Type == "MultiPolygon" {
			shape = "a list of polygons, each a list of rings"
		}
		return fmt.Errorf("%s: coordinates%s is wrong: a %s has %s, and a ring is a list of [longitude, latitude] in numbers",
			name, at, g.Type, shape)
	})
}

// unmarshalParts reads a Polygon or a MultiPolygon as a list of polygons.
func unmarshalParts[T any](kind string, text jsontext.Value) ([][][]T, error) {
	parts := make([][][]T, 1)
	target := any(&parts[0])
	if kind == "MultiPolygon" {
		target = &parts
	}
	err := json.Unmarshal(text, target)
	return parts, err
}

// eachPolygonal calls add with each Polygon and MultiPolygon of a geometry, and counts its lines.
func (o *object) eachPolygonal(c *contents, name string, add func(g *object, name string) error) error {
	if o == nil {
		c.blanks++
		return nil
	}
	if err := o.checkCRS(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	switch o.Type {
	case "Polygon", "MultiPolygon":
		if err := add(o, name); err != nil {
			return err
		}
	case "GeometryCollection":
		for i, member := range o.Geometries {
			if err := member.eachPolygonal(c, fmt.Sprintf("%.200s, geometry %d", name, i+1), add); err != nil {
				return err
			}
		}
	case "Point", "MultiPoint": // labels and capitals, which exports of a boundary often have
		c.points++
		members := map[string]string{}
		for member, value := range o.otherMembers() {
			members[member] = typed(value)
		}
		if err := refuseCircle(name+" is a Point", members); err != nil {
			return err
		}
	case "LineString", "MultiLineString":
		c.lines++
	case "":
		return fmt.Errorf(`%s has no "type" member, so it is not GeoJSON`, name)
	default:
		return fmt.Errorf("%s has the type %.40q, where a Polygon or MultiPolygon is needed", name, o.Type)
	}
	if err := o.checkMembers(c.rules); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

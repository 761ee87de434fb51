package region

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"regioncheck/internal/geo"
)

// maxObjects limits the JSON objects in a file, each of which takes far more memory than text.
const maxObjects = 1_000_000

// object is any GeoJSON object. Members that may not be needed stay as text.
type object struct {
	Type        string         `json:"type"`
	ID          jsontext.Value `json:"id"`
	CRS         *crs           `json:"crs"`
	Properties  jsontext.Value `json:"properties"`
	Features    []*object      `json:"features"`
	Geometry    *object        `json:"geometry"`
	Geometries  []*object      `json:"geometries"`
	Coordinates jsontext.Value `json:"coordinates"`
}

// crs is the member by which GeoJSON before RFC 7946 named its coordinate system.
type crs struct {
	Properties struct {
		Name string         `json:"name"`
		Code jsontext.Value `json:"code"`
	} `json:"properties"`
}

// likeWGS84 matches WGS 84, and the datums of North America, Europe, Australia, Brazil,
// New Zealand and Japan that are within a few metres of it.
var likeWGS84 = regexp.MustCompile(`(?i)(^|[:/#])(CRS:?8[34]h?|WGS ?84|4326|4979|4269|4617|6318|4258|4283|7844|4674|4167|4612|6668)$`)

// lenient lets through the names in old code pages that converted shapefiles have.
var lenient = jsontext.AllowInvalidUTF8(true)

// contents is what was chosen from a file.
type contents struct {
	polygons []polygon
	centres  []geo.Point
	// How many of each have been read.
	arrays, rings int
}

func readGeoJSON(data []byte, where string) (*contents, error) {
	features, err := readFeatures(data)
	if err != nil {
		return nil, err
	}
	if where != "" {
		if features, err = choose(features, where); err != nil {
			return nil, err
		}
	}
	c := new(contents)
	for _, f := range features {
		if err := c.addGeometry(f.geometry, f.label()); err != nil {
			return nil, err
		}
		if text := f.properties["centre"]; len(text) > 0 && text.Kind() != 'n' {
			var centre []float64
			if json.Unmarshal(text, &centre) != nil || len(centre) < 2 {
				return nil, fmt.Errorf("%s: the centre property must be [longitude, latitude]", f.label())
			}
			c.centres = append(c.centres, geo.Point{Lat: centre[1], Lon: centre[0]})
		}
	}
	return c, nil
}

// readFeatures returns the features of a file, which may hold one object to a line.
func readFeatures(data []byte) (features []feature, err error) {
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return nil, fmt.Errorf("the file is not text: %w", err)
	}
	if bytes.Count(data, []byte("{")) > maxObjects {
		return nil, fmt.Errorf("the file is over the limit of %d objects: save the region alone", maxObjects)
	}
	for in := jsontext.NewDecoder(bytes.NewBuffer(data), lenient); ; {
		var top object
		if err := json.UnmarshalDecode(in, &top); errors.Is(err, io.EOF) {
			return features, nil
		} else if err != nil {
			return nil, explainJSON(data, err)
		}
		if err := top.checkCRS(); err != nil {
			return nil, err
		}
		members := []*object{&top}
		if top.Type == "FeatureCollection" {
			members = top.Features
		}
		for _, member := range members {
			f, err := newFeature(member, len(features)+1)
			if err != nil {
				return nil, err
			}
			features = append(features, f)
		}
	}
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

func (o *object) checkCRS() error {
	if o.CRS == nil {
		return nil
	}
	name := cmp.Or(o.CRS.Properties.Name, strings.Trim(string(o.CRS.Properties.Code), `"`))
	if !likeWGS84.MatchString(name) {
		return fmt.Errorf("the crs member names %.80q, but longitude and latitude on WGS 84 are needed: %s", name, reproject)
	}
	return nil
}

func (c *contents) addGeometry(g *object, name string) error {
	if g == nil {
		return nil
	}
	if err := g.checkCRS(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	switch g.Type {
	case "Polygon", "MultiPolygon":
		return c.addPolygons(g, name)
	case "GeometryCollection":
		for i, member := range g.Geometries {
			if member != nil && member.Type == g.Type {
				return fmt.Errorf("%s has a GeometryCollection inside another: flatten it", name)
			}
			if err := c.addGeometry(member, fmt.Sprintf("%s, geometry %d", name, i+1)); err != nil {
				return err
			}
		}
		return nil
	case "Point", "MultiPoint": // labels and capitals, which exports of a boundary often have
		return nil
	case "LineString", "MultiLineString":
		return fmt.Errorf("%s is a %s, which has no inside: make it a Polygon, or choose other features", name, g.Type)
	case "Topology":
		return errors.New("the file is TopoJSON: convert it to GeoJSON, for example with topo2geo")
	case "":
		return fmt.Errorf(`%s has no "type" member, so it is not GeoJSON`, name)
	default:
		return fmt.Errorf("%s has the type %.40q, where a Polygon or MultiPolygon is needed", name, g.Type)
	}
}

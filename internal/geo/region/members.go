package region

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// descriptive are the members, in lower case, that the standards, map servers and geocoders use to describe an object.
var descriptive = slices.Concat(otherCRSMembers, strings.Fields(`
	bbox bounds boundingbox center centre centroid label style tippecanoe tags
	name title description metadata source generator attribution copyright copyrighturl licence license url
	time timestamp when links conformsto featuretype featureschema geometry_name $schema @context
	assets stac_extensions query context place_type geocoding
	author keywords href uuid _id @id columns layer _umap_options _storage`))

// checkMembers refuses an object with a member that its type does not read, unless that is known to hold no part of a border.
func (o *object) checkMembers() error {
	polygonal := o.Type == "Polygon" || o.Type == "MultiPolygon"
	var stray string
	switch nested := func(list jsontext.Value) bool { return bytes.Count(list, []byte("[")) > 1 }; {
	case o.Geometry != nil && o.Type != "Feature":
		stray = "geometry"
	case len(o.Features) > 0 && o.Type != "FeatureCollection":
		stray = "features"
	case len(o.Geometries) > 0 && o.Type != "GeometryCollection":
		stray = "geometries"
	case nested(o.Coordinates) && !polygonal && o.Type != "MultiPoint" && !strings.HasSuffix(o.Type, "LineString"):
		stray = "coordinates"
	case len(o.Objects) > 0 && o.Type != "Topology":
		stray = "objects"
	case o.Transform != nil && o.Type != "Topology":
		stray = "transform"
	case nested(o.Arcs) && !polygonal && o.Type != "Topology" && o.Type != "MultiLineString":
		stray = "arcs"
	case nested(o.Arcs) && nested(o.Coordinates):
		return fmt.Errorf(`a %.40s has a border in both "arcs" and "coordinates": keep one`, o.Type)
	case o.Type != "Feature" && showsRing(o.Properties.Value): // A feature's are tested as those of any format are.
		stray = "properties"
	default:
		return o.checkOtherMembers()
	}
	return fmt.Errorf("a %.40s has part of a border in %q, where that type has none", o.Type, stray)
}

func (o *object) checkOtherMembers() error {
	members := o.otherMembers()
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if !isHarmlessMember(name, members[name]) {
			return fmt.Errorf(`a %.40s has the unknown or misspelt member %.40q, which may be part of the border: correct it, or remove it`,
				o.Type, name)
		}
	}
	return nil
}

// isHarmlessMember accepts a description with no ring in it, and under any name a value that is too simple to be a ring.
func isHarmlessMember(name string, value jsontext.Value) bool {
	switch kind := value.Kind(); {
	case slices.Contains(descriptive, strings.ToLower(name)):
		return !showsRing(value) && !showsClosedRun(value)
	case kind == '"':
		return isPlainText(typed(value))
	case kind == '[' || kind == '{':
		return len(bytes.Trim(value, "[]{} \t\r\n")) == 0
	default:
		return true
	}
}

// otherMembers returns the members that no type reads.
func (o *object) otherMembers() (members map[string]jsontext.Value) {
	if len(o.Others) > 0 {
		_ = json.Unmarshal(o.Others, &members, lenient) // They have been decoded once.
	}
	return members
}

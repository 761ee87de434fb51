package region

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// crs is the member by which GeoJSON before RFC 7946 named its coordinate system.
type crs struct {
	Properties struct {
		Name string         `json:"name"`
		Code jsontext.Value `json:"code"`
	} `json:"properties"`
}

// UnmarshalJSONFrom also takes the name alone, as some OGC APIs write it.
func (c *crs) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if in.PeekKind() == '"' {
		return json.UnmarshalDecode(in, &c.Properties.Name)
	}
	type plain crs
	return json.UnmarshalDecode(in, (*plain)(c))
}

// likeWGS84 matches WGS 84, and the datums of North America, Europe, Australia, Brazil,
// New Zealand and Japan that are within a few metres of it.
var likeWGS84 = regexp.MustCompile(`(?i)(^|[:/#])(CRS:?8[34]h?|WGS ?84|4326|4979|4269|4617|6318|4258|4283|7844|4674|4167|4612|6668)$`)

// proj4LikeWGS84 is likeWGS84 for a PROJ string, which mapshaper puts in a topology's metadata.
var proj4LikeWGS84 = regexp.MustCompile(`^\s*(\+title=[^+]*)?\+proj=(longlat|latlong)` +
	`(\s+\+(datum=(WGS84|NAD83)|ellps=(WGS84|GRS80)|towgs84=[0.,]+|units=degrees|no_defs|type=crs))*\s*$`)

// otherCRSMembers are where other dialects of GeoJSON name it, in lower case.
var otherCRSMembers = []string{"crs", "srid", "srs", "srsname", "spatialreference", "coordrefsys"}

func refuseCRS(member, name string) error {
	return fmt.Errorf("the %.80s member names %.80q, but longitude and latitude on WGS 84 are needed: convert the file with %s", member, name, convert)
}

func (o *object) checkCRS() error {
	if o.CRS != nil {
		if name := cmp.Or(o.CRS.Properties.Name, strings.Trim(string(o.CRS.Properties.Code), `"`)); !likeWGS84.MatchString(name) {
			return refuseCRS("crs", name)
		}
	}
	others := o.otherMembers()
	for _, member := range slices.Sorted(maps.Keys(others)) {
		if value := others[member]; slices.Contains(otherCRSMembers, strings.ToLower(member)) && value.Kind() != 'n' && !namesWGS84(value) {
			return refuseCRS(member, string(value))
		}
	}
	return nil
}

// namesWGS84 looks at each word of a value, since the dialects differ in its shape.
func namesWGS84(value jsontext.Value) bool {
	words := strings.FieldsFunc(string(value), func(r rune) bool { return strings.ContainsRune(`"{}[],:`, r) })
	return proj4LikeWGS84.MatchString(typed(value)) ||
		slices.ContainsFunc(words, func(word string) bool { return likeWGS84.MatchString(strings.TrimSpace(word)) })
}

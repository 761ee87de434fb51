package region

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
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

// checkWhole refuses a map server's answer that says that it has only some of the features.
func (o *object) checkWhole() error {
	if sign := o.signOfMore(); sign != "" {
		return fmt.Errorf("the file is only part of a download, as its %s shows: fetch the rest, as ogr2ogr does from the server's URL, or ask for fewer features", sign)
	}
	// A page that has a next one is full, and servers' pages have round sizes.
	odd, n := o.oddMember(), len(o.Features)
	if odd != "" && n > 0 && (n%10 == 0 || n%25 == 0) && !year.MatchString(typed(o.otherMembers()[odd])) {
		return fmt.Errorf("the file has exactly %d features and the unknown member %.40q, so it may be only part of a download: if it is whole, remove that member", n, odd)
	}
	return nil
}

// signOfMore knows how ArcGIS, WFS, OGC API - Features, STAC, Overpass and web frameworks mark an answer that is cut short.
func (o *object) signOfMore() string {
	members := o.otherMembers()
	own := attributes{properties: map[string]string{}}
	_ = o.Properties.addTo(&own) // They have been decoded once.
	if cmp.Or(own.properties["exceededTransferLimit"], "false") != "false" || cmp.Or(typed(members["exceededTransferLimit"]), "false") != "false" {
		return `"exceededTransferLimit"`
	}
	if strings.Contains(typed(members["remark"]), "error") {
		return fmt.Sprintf(`"remark" of %.80q`, typed(members["remark"]))
	}
	if paging := o.signOfPaging(members); paging != "" {
		return paging
	}
	for _, name := range []string{"context", "metadata", "query"} {
		var inner map[string]jsontext.Value
		_ = json.Unmarshal(members[name], &inner, lenient) // One of another shape has no count.
		if paging := o.signOfPaging(inner); paging != "" {
			return paging
		}
	}
	totalKnown := false
	for _, name := range []string{"numberMatched", "totalFeatures", "numberReturned"} {
		count, err := strconv.ParseFloat(typed(members[name]), 64) // WFS may say "unknown".
		if err == nil && count > float64(len(o.Features)) {
			return fmt.Sprintf("%q of %v, with %d features,", name, count, len(o.Features))
		}
		totalKnown = totalKnown || err == nil && count > 0 && name != "numberReturned"
	}
	var links []struct {
		Rel string `json:"rel"`
	}
	_ = json.Unmarshal(members["links"], &links, lenient) // Links of another shape name no page.
	for _, link := range links {
		if !totalKnown && slices.Contains([]string{"next", "prev", "previous"}, link.Rel) {
			return fmt.Sprintf("link to a %s page", link.Rel)
		}
	}
	return ""
}

// Each server has its own names for paging, so these go by the words in a name, in lower case and with nothing between them.
var (
	notLetters = regexp.MustCompile(`[^a-z]`)
	otherPage  = regexp.MustCompile(`^(odata|has|is)?(next|prev|previous|more|truncated|continuation)(page|results)?(token|cursor|link|url|offset)?$`)
	pageTotal  = regexp.MustCompile(`^((total|num|numberof)pages|pagecount|lastpage)$`)
	itemTotal  = regexp.MustCompile(`^(odata)?` + itemWord + `(total|count|matched|found|hits|numberof|num)+` + itemWord + `(count)?$`)
)

const itemWord = `((feature|record|result|row|item|element|object)s?)?`

// signOfPaging finds a member that names another page, or counts more features than a collection has.
func (o *object) signOfPaging(members map[string]jsontext.Value) string {
	for _, name := range slices.Sorted(maps.Keys(members)) {
		words, value := notLetters.ReplaceAllString(strings.ToLower(name), ""), typed(members[name])
		count, _ := strconv.ParseFloat(value, 64)
		switch {
		case otherPage.MatchString(words) && !slices.Contains([]string{"", "null", "false", "0"}, value):
			return strconv.Quote(name)
		case o.Type != "FeatureCollection" || words == "num": // That alone may be any number.
		case pageTotal.MatchString(words) && count > 1, itemTotal.MatchString(words) && count > float64(len(o.Features)):
			return fmt.Sprintf("%.40q of %v, with %d features,", name, count, len(o.Features))
		}
	}
	return ""
}

// understoodMember matches the names, spelt as for otherPage, of other numbers and flags whose meaning is known.
var understoodMember = regexp.MustCompile(`^(number(returned|matched)|visible|(schema|format|api)?version|(object|layer|f)?id|year|srid|epsg)$`)

// oddMember returns the name of a collection's member that is true or a count, and whose meaning is not known. In any
// language, that is how an answer says that it is one page of several.
func (o *object) oddMember() string {
	members := o.otherMembers()
	for _, name := range slices.Sorted(maps.Keys(members)) {
		words, value := notLetters.ReplaceAllString(strings.ToLower(name), ""), typed(members[name])
		count, _ := strconv.Atoi(value)
		understood := slices.Contains(descriptive, strings.ToLower(name)) ||
			understoodMember.MatchString(words) || pageTotal.MatchString(words) || itemTotal.MatchString(words)
		if !understood && (value == "true" || count > 1) {
			return name
		}
	}
	return ""
}

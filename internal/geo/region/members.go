package region

// A member that the reader does not use may be a hole, the border that was meant, or a server's way to say that its answer
// is one page of several. No rule can tell those from a description. So each must be in the list below, with a value of the
// kind that the list expects, or else be named by the file's uploader.

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A memberKind says what a member may hold.
type memberKind int

const (
	unknownMember memberKind = iota
	// A label is text or a number, or a list of those. On a feature or a geometry it may be anything.
	label
	// A setting belongs to a standard or a map editor, and may be anything.
	setting
	// A group's own members must be known in turn.
	group
	// A featureLabel is harmless only on a feature or a geometry. On a collection it may be about pages.
	featureLabel
	// A coordinateSystem must be WGS 84 or like it.
	coordinateSystem
	// These say whether a collection is whole: see paging.go.
	itemCount
	answerStatus
	ownLink
	cutShortFlag
	linkList
)

// knownMembers has the members that the standards, map servers, editors and geocoders write, as keyOf spells them.
var knownMembers = listMembers(map[memberKind]string{
	label: `name title description source sourceurl generator attribution author owner publisher creator provider contact credits keywords
		copyright copyrighturl licence license licenceurl licenseurl url href language
		id fid objectid uuid @id @type fips geoid $schema version api query
		generated timestamp time date year vintage created updated modified
		xycoordinateresolution zcoordinateresolution xycoordinateresolutionplace zcoordinateresolutionplace
		geometryname conformsto featuretype geometrydimension stacversion stacextensions collection`,
	setting: `bbox bounds boundingbox center centre centroid
		@context featureschema hasz hasm assets columns system:assetsize system:index system:timestart system:timeend
		style tippecanoe umapoptions storage zoom rank displayonload browsable incaption`,
	group:            `metadata properties geocoding context`,
	featureLabel:     `label tags layer when next prev placetype placename text relevance`,
	coordinateSystem: strings.Join(otherCRSMembers, " ") + ` proj4 datum`,
	answerStatus:     `status`,
	ownLink:          `self`,
	itemCount:        `numbermatched numberreturned totalfeatures matched returned count`,
	cutShortFlag:     `exceededtransferlimit`,
	linkList:         `links`,
})

func keyOf(name string) string { return strings.ReplaceAll(strings.ToLower(name), "_", "") }

func listMembers(names map[memberKind]string) map[string]memberKind {
	kinds := map[string]memberKind{}
	for kind, list := range names {
		for name := range strings.FieldsSeq(list) {
			kinds[name] = kind
		}
	}
	return kinds
}

// memberRules are the options that bear on members.
type memberRules struct {
	ignored []string
	// zones is set for a file of zones, of which a missing page lets a subject pass.
	zones bool
}

func (o Options) memberRules() memberRules {
	return memberRules{ignored: o.IgnoreMembers, zones: o.NameBy != ""}
}

// ignores takes the name of a member, or of a group and its member, as in metadata.scale.
func (r memberRules) ignores(path string) bool {
	return slices.ContainsFunc(r.ignored, func(name string) bool {
		rest, found := strings.CutPrefix(composed(path), composed(name))
		return found && (rest == "" || rest[0] == '.')
	})
}

// checkMembers refuses a feature or a geometry with a member that may hold part of a border.
func (o *object) checkMembers(rules memberRules) error {
	if err := o.checkStrays(); err != nil {
		return err
	}
	survey := memberSurvey{rules: rules}
	survey.addAll("", o.Others)
	if o.Type != "Feature" { // A feature's properties are tested as those of any format are.
		survey.addRings(o.Properties.Value)
	}
	return survey.refusal("a "+o.Type, "be part of the border")
}

// checkCollection is checkMembers for the outermost object, which may also be only one page of a download.
func (o *object) checkCollection(rules memberRules) error {
	if err := o.checkStrays(); err != nil {
		return err
	}
	survey := memberSurvey{rules: rules, page: newPage(o)}
	survey.addAll("", o.Others)
	if len(o.Properties.Value) > 0 {
		survey.add("", "properties", o.Properties.Value)
	}
	doubtful, err := survey.page.check(rules.zones)
	if err != nil {
		return err
	}
	if doubtful != "" {
		survey.doubt(doubtful)
	}
	return survey.refusal("the file", "be part of the border, or say that the file is only part of a download")
}

// checkStrays refuses an object with a member of GeoJSON or TopoJSON that its type does not read.
func (o *object) checkStrays() error {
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
	default:
		return nil
	}
	return fmt.Errorf("a %.40s has part of a border in %q, where that type has none", o.Type, stray)
}

// A memberSurvey goes through the members of one object.
type memberSurvey struct {
	rules memberRules
	// page is set if the object is the outermost collection.
	page *page
	// doubtful has the first few members that are neither harmless nor ignored.
	doubtful []string
	// otherSystem is the refusal for a member that names another coordinate system.
	otherSystem error
}

// addAll takes an object, and its name with a dot if it is a group.
func (s *memberSurvey) addAll(prefix string, object jsontext.Value) {
	for name, value := range membersOf(object) {
		s.add(prefix, name, value)
	}
}

func (s *memberSurvey) add(prefix, name string, value jsontext.Value) {
	kind, path := knownMembers[keyOf(name)], prefix+name
	switch {
	case isEmpty(value):
	case (kind == group || kind == linkList) && prefix == "" && value.Kind() == '{':
		s.addAll(path+".", value)
	case kind == coordinateSystem && !namesWGS84(value) && !s.rules.ignores(path):
		s.otherSystem = fmt.Errorf("%w. If that member is not about these coordinates, name it with --ignore-member", refuseCRS(path, typed(value)))
	case !s.understands(kind, path, value), showsRing(value), showsClosedRun(value):
		s.doubt(path)
	}
}

func (s *memberSurvey) understands(kind memberKind, path string, value jsontext.Value) bool {
	if s.page == nil {
		return kind != unknownMember
	}
	switch kind {
	case setting, coordinateSystem:
		return true
	case label:
		return isLabel(value)
	case itemCount:
		return s.page.addCount(path, value)
	case answerStatus:
		return slices.Contains(successes, strings.ToLower(typed(value)))
	case ownLink:
		s.page.addOwnLink(path, typed(value))
		return isLabel(value)
	case cutShortFlag:
		return s.page.addFlag(path, value)
	case linkList:
		return s.page.addLinks(path, value)
	default:
		return false
	}
}

// addRings takes properties, which may have any names.
func (s *memberSurvey) addRings(properties jsontext.Value) {
	if properties.Kind() != '{' && showsRing(properties) {
		s.doubt("properties")
	}
	for name, value := range membersOf(properties) {
		if holdsRing(name, typed(value)) {
			s.doubt(name)
		}
	}
}

func (s *memberSurvey) doubt(path string) {
	const mostNamed = 10
	if len(s.doubtful) < mostNamed && !s.rules.ignores(path) && !slices.Contains(s.doubtful, path) {
		s.doubtful = append(s.doubtful, path)
	}
}

func (s *memberSurvey) refusal(owner, danger string) error {
	if s.otherSystem != nil || len(s.doubtful) == 0 {
		return s.otherSystem
	}
	names := make([]string, len(s.doubtful))
	for i, path := range s.doubtful {
		names[i] = fmt.Sprintf("%.80q", path)
	}
	return fmt.Errorf("%.40s has the member %s, which may %s: if it is misspelt correct it, and if it is harmless name it with --ignore-member",
		owner, strings.Join(names, " and the member "), danger)
}

// isEmpty reports whether a value says nothing at all.
func isEmpty(value jsontext.Value) bool {
	return value.Kind() == 'n' || string(value) == `""` || len(bytes.Trim(value, "[]{} \t\r\n")) == 0
}

func isLabel(value jsontext.Value) bool {
	in := jsontext.NewDecoder(bytes.NewBuffer(value), lenient, repeatedNames)
	for {
		token, err := in.ReadToken()
		if err != nil { // It has been decoded once, so this is its end.
			return true
		}
		if !strings.ContainsRune(`"0[]`, rune(token.Kind())) {
			return false
		}
	}
}

// membersOf gives the members of a value that has been decoded once, if it is an object. Names may repeat.
func membersOf(object jsontext.Value) iter.Seq2[string, jsontext.Value] {
	return func(yield func(string, jsontext.Value) bool) {
		if object.Kind() != '{' {
			return
		}
		in := jsontext.NewDecoder(bytes.NewBuffer(object), lenient, repeatedNames)
		_, _ = in.ReadToken()
		for in.PeekKind() == '"' {
			quoted, _ := in.ReadValue()
			name := typed(quoted)
			value, _ := in.ReadValue()
			if !yield(name, value) {
				return
			}
		}
	}
}

// otherMembers returns the members that no type reads.
func (o *object) otherMembers() (members map[string]jsontext.Value) {
	if len(o.Others) > 0 {
		_ = json.Unmarshal(o.Others, &members, lenient) // They have been decoded once.
	}
	return members
}

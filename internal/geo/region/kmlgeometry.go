package region

import (
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// kmlElement is any part of a Placemark. All are kept, so that no position can be passed over.
type kmlElement struct {
	XMLName  xml.Name
	Text     string       `xml:",chardata"`
	Children []kmlElement `xml:",any"`
}

// errBareRing is for a ring that could be a part or a hole.
var errBareRing = errors.New("a ring that is not a LinearRing in a Polygon's outerBoundaryIs or innerBoundaryIs: put it in one, or remove it")

// addTo adds the polygons within the element as one geometry.
func (e *kmlElement) addTo(c *contents, name string) error {
	parts, err := e.appendParts(nil, c)
	if err != nil {
		return fmt.Errorf("%s has %w", name, err)
	}
	return c.addParts(parts, name, byOrder)
}

// appendParts finds the polygons among the element's children, whatever a program has wrapped them in.
func (e *kmlElement) appendParts(parts [][][]position, c *contents) (_ [][][]position, err error) {
	for i := range e.Children {
		switch child := &e.Children[i]; {
		case child.is("Polygon"):
			rings, err := child.polygon(c)
			if err != nil {
				return nil, err
			}
			parts = append(parts, rings)
		case child.is("coordinates") && (e.is("Point") || e.is("LineString")):
		case strings.EqualFold(child.XMLName.Local, "coordinates") || strings.EqualFold(child.XMLName.Local, "LinearRing"):
			return nil, errBareRing
		case child.is("NetworkLink"):
			return nil, errors.New("a NetworkLink: copy its polygons in, or remove it")
		default:
			if child.is("LineString") || child.is("Track") {
				c.lines++
			}
			if parts, err = child.appendParts(parts, c); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func (e *kmlElement) is(name string) bool { return e.XMLName.Local == name }

// polygon returns a Polygon's outer ring, and then its holes.
func (e *kmlElement) polygon(c *contents) (rings [][]position, err error) {
	var outers, holes []string
	if !e.gather(map[string]*[]string{"/outerBoundaryIs/LinearRing/coordinates": &outers, "/innerBoundaryIs/LinearRing/coordinates": &holes}, "") {
		return nil, errBareRing
	} else if len(outers) != 1 {
		return nil, fmt.Errorf("a Polygon with %d outer rings: give each a Polygon of its own, and put holes in innerBoundaryIs", len(outers))
	}
	for _, text := range append(outers, holes...) {
		r, err := readTuples(c, text)
		if err != nil {
			return nil, err
		}
		rings = append(rings, r)
	}
	return rings, nil
}

// gather collects the texts at the wanted paths. It reports false if anything else may hold a position. Settings such as
// altitudeMode do not: they have no comma, and no children.
func (e *kmlElement) gather(wanted map[string]*[]string, path string) bool {
	if texts := wanted[path]; texts != nil {
		*texts = append(*texts, e.Text)
		return len(e.Children) == 0
	}
	onTheWay := false
	for full := range wanted {
		onTheWay = onTheWay || strings.HasPrefix(full, path+"/")
	}
	if strings.Contains(e.Text, ",") || !onTheWay && len(e.Children) > 0 {
		return false
	}
	for i := range e.Children {
		if child := &e.Children[i]; !child.gather(wanted, path+"/"+child.XMLName.Local) {
			return false
		}
	}
	return true
}

var spacedComma = regexp.MustCompile(`\s+,\s*|,\s+`)

func readTuples(c *contents, text string) (r []position, err error) {
	for tuple := range strings.FieldsSeq(spacedComma.ReplaceAllString(text, ",")) {
		first, rest, _ := strings.Cut(strings.TrimSuffix(tuple, ","), ",")
		second, height, hasHeight := strings.Cut(rest, ",")
		lon, errLon := strconv.ParseFloat(first, 64)
		lat, errLat := strconv.ParseFloat(second, 64)
		_, errHeight := strconv.ParseFloat(height, 64)
		if errLon != nil || errLat != nil || hasHeight && errHeight != nil {
			return nil, fmt.Errorf("the position %.40q, where longitude,latitude and perhaps a height are needed: give each at most three numbers, and put spaces between positions, and no commas", tuple)
		}
		if err := c.reserve(1); err != nil {
			return nil, fmt.Errorf("too many positions: %w", err)
		}
		r = append(r, positionAt(lon, lat))
	}
	return r, nil
}

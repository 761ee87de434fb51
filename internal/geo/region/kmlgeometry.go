package region

import (
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// kmlElement is any part of a Placemark. All are kept, so that no position can be passed over.
type kmlElement struct {
	XMLName  xml.Name
	Attrs    []xml.Attr   `xml:",any,attr"`
	Text     string       `xml:",chardata"`
	Children []kmlElement `xml:",any"`
}

var (
	// kmlDescriptions say how a feature is named or shown, or are parts of a track or a model.
	kmlDescriptions = strings.Fields(`name description Snippet snippet address AddressDetails phoneNumber author link Metadata
		styleUrl Style StyleMap styleURL View LookAt Camera Region TimeStamp TimeSpan Carousel Model ExtendedData when coord angles`)
	// kmlSettings are all that a Polygon may have beside its rings.
	kmlSettings = []string{"extrude", "tessellate", "altitudeMode", "altitudeOffset", "drawOrder"}
)

// errBareRing is for a ring that could be a part or a hole.
var errBareRing = errors.New("a ring that is not a LinearRing in a Polygon's outerBoundaryIs or innerBoundaryIs: put it in one, or remove it")

// addTo adds the polygons within the element as one geometry.
func (e *kmlElement) addTo(c *contents, name string) error {
	parts, err := e.appendParts(nil, c, false)
	if err != nil {
		return fmt.Errorf("%s has %w", name, err)
	}
	hides := func(child kmlElement) bool {
		return child.is("visibility") && slices.Contains([]string{"0", "false"}, strings.TrimSpace(child.Text))
	}
	if len(parts) > 0 && slices.ContainsFunc(e.Children, hides) { // Its author may think that it is gone.
		c.hidden++
	}
	return c.addParts(parts, name, byOrder)
}

// appendParts finds the polygons among the element's children, whatever a program has wrapped them in.
func (e *kmlElement) appendParts(parts [][][]position, c *contents, inDescription bool) (_ [][][]position, err error) {
	for i := range e.Children {
		child := &e.Children[i]
		described := inDescription || slices.Contains(kmlDescriptions, child.XMLName.Local)
		switch {
		case child.is("Polygon") && inDescription:
			return nil, errors.New("a Polygon in its description: move it out if it is part of the border, or remove it")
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
		case !child.isHarmless() && !described:
			return nil, fmt.Errorf("the unknown element %.40q, which may be part of the border: correct it, remove it, or move it into ExtendedData", child.XMLName.Local)
		default:
			if child.is("LineString") || child.is("Track") {
				c.lines++
			} else if child.is("Point") {
				c.points++
			}
			if parts, err = child.appendParts(parts, c, described); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func (e *kmlElement) is(name string) bool { return e.XMLName.Local == name }

// isHarmless reports whether the element itself, apart from its children, can be no part of a ring. A number under an
// unknown name may be one of many.
func (e *kmlElement) isHarmless() bool {
	if slices.Contains(kmlSettings, e.XMLName.Local) || e.is("visibility") || e.is("open") || e.is("balloonVisibility") || e.is("interpolate") {
		return isPlainText(e.Text)
	}
	unknown := func(a xml.Attr) bool {
		return a.Name.Local != "id" && a.Name.Local != "targetId" && a.Name.Local != "xmlns" && a.Name.Space != "xmlns"
	}
	return isPlainText(e.Text) && !anyNumber.MatchString(e.Text) && !slices.ContainsFunc(e.Attrs, unknown)
}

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

// gather collects the texts at the wanted paths. It reports false if there is anything else but settings.
func (e *kmlElement) gather(wanted map[string]*[]string, path string) bool {
	if texts := wanted[path]; texts != nil {
		*texts = append(*texts, e.Text)
		return len(e.Children) == 0
	}
	onTheWay := false
	for full := range wanted {
		onTheWay = onTheWay || strings.HasPrefix(full, path+"/")
	}
	if !onTheWay {
		return slices.Contains(kmlSettings, e.XMLName.Local) && len(e.Children) == 0 && e.isHarmless()
	}
	if strings.TrimSpace(e.Text) != "" {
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

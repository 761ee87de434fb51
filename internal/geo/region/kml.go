package region

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
)

// placemark is KML's feature.
type placemark struct {
	Geometry []kmlElement `xml:",any"`
	ID       string       `xml:"id,attr"`
	Name     string       `xml:"name"`
	Data     []struct {
		Name  string `xml:"name,attr"`
		Value string `xml:"value"`
	} `xml:"ExtendedData>Data"`
	SimpleData []struct {
		Name  string `xml:"name,attr"`
		Value string `xml:",chardata"`
	} `xml:"ExtendedData>SchemaData>SimpleData"`
}

func readKML(text []byte) (features []feature, err error) {
	if bytes.Count(text, []byte("<")) > 2*maxObjects {
		return nil, errTooManyObjects
	}
	in := xml.NewDecoder(bytes.NewReader(text))
	in.CharsetReader = func(label string, r io.Reader) (io.Reader, error) {
		if strings.EqualFold(label, "UTF-16") { // decodeText has done it
			return r, nil
		}
		return charset.NewReaderLabel(label, r)
	}
	described := 0 // how deep it is in a description or an overlay
	for root := true; ; {
		token, err := in.Token()
		if errors.Is(err, io.EOF) {
			return features, nil
		} else if err != nil {
			return nil, fmt.Errorf("the file is not KML: %w", err)
		}
		if text, ok := token.(xml.CharData); ok && described == 0 && showsPositions(text) {
			line, _ := in.InputPos()
			return nil, fmt.Errorf("line %d has positions outside any Placemark: make them a Polygon in one, or remove them", line)
		}
		if _, ends := token.(xml.EndElement); ends && described > 0 {
			described--
		}
		element, ok := token.(xml.StartElement)
		switch {
		case !ok:
		case root && element.Name.Local != "kml":
			return nil, fmt.Errorf("the file is XML with the root %.40q, not KML: if it is GML, convert it with %s", element.Name.Local, convert)
		case element.Name.Local == "Placemark":
			var p placemark
			if err := in.DecodeElement(&p, &element); err != nil {
				return nil, fmt.Errorf("the file is not KML: %w", err)
			}
			features = append(features, p.feature(len(features)+1))
		case element.Name.Local == "NetworkLink":
			line, _ := in.InputPos()
			features = append(features, feature{number: len(features) + 1, geometry: unreadable{fmt.Errorf(
				"line %d has a NetworkLink, whose polygons are in another file: copy them in, remove the link, or choose with --where or --layer", line)}})
		case strings.EqualFold(element.Name.Local, "Polygon") || strings.EqualFold(element.Name.Local, "LinearRing"):
			line, _ := in.InputPos()
			return nil, fmt.Errorf("line %d has a %s outside any Placemark: put it in one, or remove it", line, element.Name.Local)
		case described > 0 || slices.Contains(kmlDescriptions, element.Name.Local) || strings.HasSuffix(element.Name.Local, "Overlay"):
			described++
		default:
			root = false
		}
	}
}

func (p *placemark) feature(number int) feature {
	a := attributes{properties: map[string]string{}}
	for _, d := range p.Data {
		a.add(d.Name, strings.TrimSpace(d.Value))
	}
	for _, d := range p.SimpleData {
		a.add(d.Name, strings.TrimSpace(d.Value))
	}
	for name, value := range map[string]string{"id": p.ID, "name": strings.TrimSpace(p.Name)} {
		if _, extended := a.properties[name]; value != "" && !extended {
			a.add(name, value)
		}
	}
	return feature{geometry: &kmlElement{Children: p.Geometry}, number: number, attributes: a}
}

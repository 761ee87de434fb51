package region

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// archive is a zip file. What is unpacked from it shares one limit.
type archive struct {
	members map[string][]*zip.File // by name in lower case
	left    int
	rules   memberRules
}

func (a *archive) read(member *zip.File) ([]byte, error) {
	r, err := member.Open()
	return unpack(r, err, &a.left)
}

// readSideFile returns a part of a Shapefile, or nil if there is none. Its name may be in another case, unless that leaves a choice.
func (a *archive) readSideFile(stem, extension string) ([]byte, error) {
	found := a.members[strings.ToLower(stem+extension)]
	if len(found) > 1 || len(a.members[strings.ToLower(stem+".shp")]) > 1 {
		found = slices.DeleteFunc(slices.Clone(found), func(member *zip.File) bool { return stemOf(member.Name) != stem })
	}
	switch len(found) {
	case 0:
		return nil, nil
	case 1:
		return a.read(found[0])
	}
	return nil, fmt.Errorf("the zip has %d %s files for it: keep one", len(found), extension)
}

func stemOf(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// maxLayers limits the boundary files in a zip.
const maxLayers = 100

// readInZips are the extensions of the members that are read.
var readInZips = []string{".shp", ".kml", ".geojson", ".topojson", ".json"}

func isReadInZips(member *zip.File) bool {
	return slices.Contains(readInZips, strings.ToLower(path.Ext(member.Name)))
}

// readZip reads every boundary file of a zip, each as a layer. Any other member that is not known to be harmless is a layer
// too, which cannot be read, since it may be the border that was meant. A KMZ file is a zip.
func readZip(data []byte, rules memberRules) ([]feature, error) {
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, fmt.Errorf("the file cannot be unpacked: %w", err)
	}
	a := archive{members: map[string][]*zip.File{}, left: MaxBytes, rules: rules}
	var layers []*zip.File
	readable := 0
	for _, member := range files.File {
		if isSystemFile(member) {
			continue
		}
		name := strings.ToLower(member.Name)
		a.members[name] = append(a.members[name], member)
		layers = append(layers, member)
		if isReadInZips(member) {
			readable++
		}
	}
	if readable == 0 || readable > maxLayers {
		return nil, fmt.Errorf("the zip has %d Shapefiles, KML, GeoJSON or TopoJSON files, and needs 1 to %d: unpack it, and convert the boundary with %s",
			readable, maxLayers, convert)
	}
	found, count := make([][]feature, len(layers)), 0
	for i, member := range layers {
		if err := checkLayerName(member.Name); err != nil {
			return nil, err
		}
		if found[i], err = a.readLayer(member, readable == 1); err != nil {
			return nil, fmt.Errorf("%.80q: %w", member.Name, err)
		}
		if count += len(found[i]); count > maxObjects {
			return nil, errTooManyObjects
		}
	}
	if err := nameLayers(layers, found); err != nil {
		return nil, err
	}
	return slices.Concat(found...), nil
}

// nameLayers names the layer of each member's features. A name has its file's extension only if it needs that to differ.
func nameLayers(members []*zip.File, found [][]feature) error {
	stems, taken := map[string]int{}, map[string]bool{}
	for i, member := range members {
		stems[stemOf(member.Name)] += min(1, len(found[i]))
	}
	for i, member := range members {
		file := member.Name
		if stems[stemOf(file)] == 1 {
			file = stemOf(file)
		}
		joined := map[string]string{} // so that features share one copy of a name
		for j, f := range found[i] {
			if joined[f.layer] == "" {
				name := path.Join(file, f.layer)
				if taken[name] {
					return fmt.Errorf("the zip has two layers named %.80q: rename one, or remove it", name)
				}
				joined[f.layer], taken[name] = name, true
			}
			found[i][j].layer = joined[f.layer]
		}
	}
	return nil
}

func (a *archive) readLayer(member *zip.File, alone bool) ([]feature, error) {
	if !isReadInZips(member) {
		if extra, err := a.isExtra(member); extra || err != nil {
			return nil, err
		}
		return unreadLayer(fmt.Errorf("%.80q is not read inside a zip, and may be the border: "+
			"unpack it and give that file, converted if need be with %s, or choose another with --layer", member.Name, convert)), nil
	}
	data, err := a.read(member)
	if err != nil {
		return nil, err
	}
	if strings.EqualFold(path.Ext(member.Name), ".shp") {
		return readShapefile(a, data, stemOf(member.Name))
	}
	features, err := readPlain(data, a.rules)
	switch {
	case alone || !errors.Is(err, errUntyped):
		return features, err
	case textNames.MatchString(path.Base(member.Name)) && !showsPositions(data):
		return nil, nil
	}
	return unreadLayer(fmt.Errorf("%.80q: %w, or choose another with --layer", member.Name, err)), nil
}

func unreadLayer(cause error) []feature {
	return []feature{{number: 1, geometry: unreadable{cause}, wholeLayer: true}}
}

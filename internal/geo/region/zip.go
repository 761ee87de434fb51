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

// These are the extensions of its layers. One that is not read may still be the border that was meant.
var (
	readInZips    = []string{".shp", ".kml", ".geojson", ".topojson", ".json"}
	notReadInZips = []string{".kmz", ".zip", ".gz", ".bz2", ".zst", ".geojsonl"}
)

// readZip reads every boundary file of a zip, each as a layer. A KMZ file is a zip too.
func readZip(data []byte) ([]feature, error) {
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, fmt.Errorf("the file cannot be unpacked: %w", err)
	}
	a := archive{members: map[string][]*zip.File{}, left: MaxBytes}
	var layers []*zip.File
	for _, member := range files.File {
		name := strings.ToLower(member.Name)
		a.members[name] = append(a.members[name], member)
		// macOS adds a "._" file for each.
		if slices.Contains(slices.Concat(readInZips, notReadInZips), path.Ext(name)) && !strings.HasPrefix(path.Base(name), "._") {
			layers = append(layers, member)
		}
	}
	if len(layers) == 0 || len(layers) > maxLayers {
		return nil, fmt.Errorf("the zip has %d Shapefiles, KML, GeoJSON or TopoJSON files, and needs 1 to %d: unpack it, and convert the boundary with %s",
			len(layers), maxLayers, convert)
	}
	found, count := make([][]feature, len(layers)), 0
	for i, member := range layers {
		if err := checkLayerName(member.Name); err != nil {
			return nil, err
		}
		if found[i], err = a.readLayer(member, len(layers) == 1); err != nil {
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
	if slices.Contains(notReadInZips, strings.ToLower(path.Ext(member.Name))) {
		return []feature{{number: 1, geometry: unreadable{fmt.Errorf("%.80q is not read inside a zip: unpack it and give that file, or choose another layer", member.Name)}}}, nil
	}
	data, err := a.read(member)
	if err != nil {
		return nil, err
	}
	if strings.EqualFold(path.Ext(member.Name), ".shp") {
		return readShapefile(a, data, stemOf(member.Name))
	}
	features, err := readPlain(data)
	switch {
	case alone || !errors.Is(err, errUntyped):
		return features, err
	case mayHoldRings(data):
		return []feature{{number: 1, geometry: unreadable{fmt.Errorf("%.80q: %w", member.Name, err)}}}, nil
	}
	return nil, nil // metadata
}

package region

import (
	"archive/zip"
	"path"
	"regexp"
	"slices"
	"strings"
)

// The files that come with a border in a download.
var (
	// Tables, indexes, styles, pictures and formatted documents.
	extraTypes = strings.Fields(`.dbf .prj .cpg .cst .qpj .qix .sbn .sbx .fbn .fbx .ain .aih .atx .ixs .mxs .lock .qmd .qml .sld .lyr .lyrx
		.png .jpg .jpeg .gif .bmp .webp .ico .pdf .doc .docx .odt .rtf .css .xsl .xsd .md5 .sha256 .ds_store`)
	// These pass only if they show no positions.
	textTypes = []string{".txt", ".md", ".rst", ".htm", ".html"}
	// textNames are those of other text files that describe a download.
	textNames = regexp.MustCompile(`(?i)readme|licen[cs]e|copying|copyright|notice|version|changelog|meta|manifest|package|info`)
	// positionRows finds three lines in a row that end in two numbers or angles, as a list of named corners has.
	positionRows = regexp.MustCompile(`(?m)(?:^.*\d[°'"NSEW]*[ \t,;]+[-+]?\d[\d.°'"]*[NSEW]?\s*$\n?){3}`)
	// metadataRoot is how the XML of ISO 19139, FGDC, Esri and QGIS begins.
	metadataRoot = regexp.MustCompile(`^(?:\s|<\?[^>]*>|<!--(?s:.*?)-->|<!DOCTYPE[^>]*>)*<(?:\w+:)?(?:metadata|M[DI]_Metadata|FC_FeatureCatalogue|qgis|PAMDataset)[\s>/]`)
)

// isSystemFile reports whether a member is a folder, or what macOS or Windows adds to one.
func isSystemFile(member *zip.File) bool {
	name := strings.ToLower(path.Base(member.Name))
	return member.FileInfo().IsDir() || strings.HasPrefix(name, "._") || name == "thumbs.db" || name == "desktop.ini"
}

// isExtra reports whether a member that is not read is known to hold no border.
func (a *archive) isExtra(member *zip.File) (bool, error) {
	name := strings.ToLower(member.Name)
	switch extension := path.Ext(name); {
	case slices.Contains(extraTypes, extension):
		return true, nil
	case extension == ".shx": // Alone, it shows that a Shapefile is missing.
		return len(a.members[stemOf(name)+".shp"]) > 0, nil
	case extension == ".xml":
		text, err := a.readText(member)
		return metadataRoot.Match(text), err
	case slices.Contains(textTypes, extension), extension == "" && textNames.MatchString(path.Base(name)):
		text, err := a.readText(member)
		return !showsPositions(text) && (textNames.MatchString(path.Base(name)) || !positionRows.Match(text)), err
	}
	return false, nil
}

func (a *archive) readText(member *zip.File) ([]byte, error) {
	data, err := a.read(member)
	if err != nil {
		return nil, err
	}
	return decodeText(data)
}

package region

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A page is what a collection says, in the words of WFS, OGC API or ArcGIS, of being only part of a download. Each method that
// adds a member reports whether it understood the value. Each text names the first member of its kind, or is empty.
type page struct {
	features int
	// matched says that the server's total of all pages is the number of features.
	matched bool
	// cutShort shows that features are missing. toOtherPage has a link to the next or the previous page, and toUnknown has
	// one whose relation is not known.
	cutShort, toOtherPage, toUnknown string
	// toEnd has a link to the first or the last page, which may be this one.
	toEnd string
}

func newPage(o *object) *page {
	p := &page{features: len(o.Features) + len(o.Geometries)}
	for _, layer := range o.Objects {
		if layer != nil {
			p.features += max(1, len(layer.Geometries))
		}
	}
	return p
}

func (p *page) addCount(path string, value jsontext.Value) bool {
	text := typed(value)
	count, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil:
		return text == "unknown"
	case count > float64(p.features):
		p.cutShort = cmp.Or(p.cutShort, fmt.Sprintf("%q of %v, with %d features,", path, count, p.features))
	case count != float64(p.features):
		return false
	case strings.EqualFold(path, "numberMatched"), strings.EqualFold(path, "totalFeatures"):
		p.matched = true
	}
	return true
}

func (p *page) addFlag(path string, value jsontext.Value) bool {
	if typed(value) == "true" {
		p.cutShort = cmp.Or(p.cutShort, strconv.Quote(path))
		return true
	}
	return typed(value) == "false"
}

// successes are the values of a status that say that an answer is whole.
var successes = []string{"200", "ok", "success"}

// harmlessRelations are those of links that lead to no other page. So are all that begin with ogcRelations.
var harmlessRelations = strings.Fields(`alternate canonical collection root parent up item describedby license enclosure profile
	type about via service-desc service-doc conformance data items queryables`)

const ogcRelations = "http://www.opengis.net/def/rel/"

func (p *page) addLinks(path string, value jsontext.Value) bool {
	var links []struct {
		Rel  string `json:"rel"`
		Href string `json:"href"`
	}
	if json.Unmarshal(value, &links, lenient) != nil {
		return false
	}
	for _, link := range links {
		rel := strings.ToLower(link.Rel)
		switch name := rel[strings.LastIndex(rel, "/")+1:]; {
		case name == "next", name == "prev", name == "previous":
			p.toOtherPage = cmp.Or(p.toOtherPage, path)
		case name == "first", name == "last":
			p.toEnd = cmp.Or(p.toEnd, path)
		case rel == "self":
			p.addOwnLink(path, link.Href)
		case !slices.Contains(harmlessRelations, rel) && !strings.HasPrefix(rel, ogcRelations):
			p.toUnknown = cmp.Or(p.toUnknown, path)
		}
	}
	return true
}

func (p *page) addOwnLink(path, href string) {
	_, text, _ := strings.Cut(href, "?")
	query, _ := url.ParseQuery(strings.ToLower(text)) // It keeps the pairs that are well formed.
	skipped, _ := strconv.Atoi(cmp.Or(query.Get("offset"), query.Get("startindex")))
	if skipped > 0 {
		p.cutShort = cmp.Or(p.cutShort, fmt.Sprintf("own link in %q, which has an offset,", path))
	}
}

// check refuses a collection that says that it is not whole, whatever its uploader ignores. Otherwise it returns the name of
// a member that leaves that in doubt, if there is one.
//
// Some servers link to a next page that is empty, and some count only the page as matched. A border that lacks a page
// confirms too few, but zones that lack one clear too many. So a total outweighs such a link only in a border.
func (p *page) check(zones bool) (doubtful string, _ error) {
	sign := p.cutShort
	if sign == "" && p.toOtherPage != "" && !p.matched {
		sign = fmt.Sprintf("link to another page in %q", p.toOtherPage)
	}
	switch {
	case sign != "":
		return "", fmt.Errorf("the file is only part of a download, as its %s shows: fetch the rest, as ogr2ogr does from the server's URL, "+
			"or ask for fewer features. If it is whole, remove that member", sign)
	case !p.matched:
		return cmp.Or(p.toUnknown, p.toEnd), nil
	case zones:
		return cmp.Or(p.toOtherPage, p.toUnknown), nil
	}
	return "", nil
}

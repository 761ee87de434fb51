package region

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Each server has its own way to say that an answer is one page of several, in any language and at any depth. So whatever a
// collection says of itself must be understood, or the file is refused. The usual names for paging serve only to give a
// better message, and to accept an answer that says that it is whole.

// A fact is one value that a collection has beside its features.
type fact struct {
	// names are those of the members that it is within, from the outermost.
	names []string
	value jsontext.Value
}

func (f fact) String() string { return fmt.Sprintf("%.80q", strings.Join(f.names, ".")) }

var notLetters = regexp.MustCompile(`\PL`)

// wordsOf spells a name for the patterns below: in lower case, and with nothing between its words.
func wordsOf(name string) string { return notLetters.ReplaceAllString(strings.ToLower(name), "") }

const itemWord = `((feature|record|result|row|item|element|object)s?)?`

var (
	otherPage = regexp.MustCompile(`^(exceededtransferlimit|(odata|has|is)?(next|prev|previous|more|truncated|continuation|cursor)(page|results)?(token|cursor|link|ur[il]|offset)?)$`)
	pageTotal = regexp.MustCompile(`^((total|num|numberof)pages|pagecount|lastpage)$`)
	itemTotal = regexp.MustCompile(`^(odata)?` + itemWord + `(total|count|matched|returned|found|hits|number|numberof|num)+` + itemWord + `(count)?$`)
	// grandTotal is a count of all pages, where a bare count may be of one.
	grandTotal = regexp.MustCompile(`total|matched`)

	// settings are the members whose insides belong to a standard or a map editor, and say nothing of pages.
	settings = regexp.MustCompile(`^(` + strings.Join(otherCRSMembers, "|") +
		`|bbox|bounds|boundingbox|center|centre|centroid|style|tippecanoe|featureschema|assets|columns|umapoptions|storage|visible|` +
		`zoom|rank|displayonload|browsable|incaption|simplified|has[zm]|geometrydimension|templated|system(assetsize|index|timestart|timeend))$`)
	// labels, with descriptive, are the names of text and numbers that say what the data is, and who made it when.
	labels = regexp.MustCompile(`^(properties|meta|self|type|hreflang|method|profile|contact|email|owner|publisher|creator|provider|organi[sz]ation|credits?|` +
		`copyright.*|notes?|comments?|language|lang|encoding|units?|scale|[xyz]+coordinateresolution|epsg|proj|(file|layer|dataset)name|` +
		`(source|licen[cs]e)url|kind|fips|geoid|country|state|county|region|(total)?area|(schema|format|api|stac)?version|api|(object|layer|f)?id|` +
		`year|vintage|date|(last)?(created|updated|modified|generated|published|exported|fetched|retrieved|snapshot)(at|on|date|by)?)$`)
	// relations are those of links that lead to no other page.
	relations = regexp.MustCompile(`^(self|alternate|canonical|collection|root|parent|up|item|describedby|license|enclosure|profile|type|about|via|service(desc|doc))$`)
	wgs84     = regexp.MustCompile(`(?i)^(wgs[ _]?(19)?84|epsg:4326|(ogc:)?crs84)$`)
)

// The limits on the work for facts. No usual name is deeper or longer.
const (
	maxFacts     = 20_000 // in a file
	maxFactDepth = 8
	maxFactName  = 64
)

// eachFact calls visit with every value of the object's properties and other members, but for settings.
func (o *object) eachFact(visit func(fact)) {
	var walk func(in *jsontext.Decoder, names []string)
	walk = func(in *jsontext.Decoder, names []string) {
		kind := in.PeekKind()
		if kind != '{' && kind != '[' || len(names) == maxFactDepth {
			value, _ := in.ReadValue() // It has been decoded once.
			visit(fact{names, value})
			return
		}
		_, _ = in.ReadToken()
		for next := in.PeekKind(); next != '}' && next != ']' && next != 0; next = in.PeekKind() {
			if kind == '[' {
				walk(in, names)
			} else if name, _ := in.ReadValue(); settings.MatchString(wordsOf(typed(name))) || typed(name) == "@context" {
				_ = in.SkipValue()
			} else {
				walk(in, append(names, fmt.Sprintf("%.*s", maxFactName, typed(name))))
			}
		}
		_, _ = in.ReadToken()
	}
	if len(o.Others) > 0 {
		walk(jsontext.NewDecoder(bytes.NewBuffer(o.Others), lenient), nil)
	}
	if len(o.Properties.Value) > 0 {
		walk(jsontext.NewDecoder(bytes.NewBuffer(o.Properties.Value), lenient, repeatedNames), []string{"properties"})
	}
}

// paging is what a collection's facts say of other pages. Each text describes the first fact of its kind, or is empty.
type paging struct {
	features int
	// more shows that there are other pages.
	more string
	// link is to another page, which some servers give even if that would be empty.
	link string
	// unknown is not understood. unknownSign is also no plain words, and unknownFlag is true.
	unknown, unknownSign, unknownFlag string
	// counted says that a total is the number of features, and matched that WFS or OGC API defines it as one of all pages.
	counted, matched bool
}

// checkWhole refuses a collection that may have only some of a download's features. A border that lacks a page confirms too
// few, but zones that lack one clear too many. So only a border may have unknown words, or unknown numbers and links beside a total
// that shows it to be whole. The error that zones would get is returned as ifZones. facts counts those of the whole file.
func (o *object) checkWhole(facts *int) (ifZones, err error) {
	p := paging{features: len(o.Features) + len(o.Geometries)}
	for _, layer := range o.Objects {
		if layer != nil {
			p.features += max(1, len(layer.Geometries))
		}
	}
	o.eachFact(func(f fact) {
		if *facts++; *facts <= maxFacts {
			p.add(f)
		}
	})
	if *facts > maxFacts {
		return nil, fmt.Errorf("the file is over the limit of %d values beside its features: save the features alone", maxFacts)
	}
	if p.matched { // Some servers count only the page there.
		keepFirst(&p.unknown, p.link)
	} else {
		keepFirst(&p.more, p.link)
	}
	if sign := p.more; sign != "" {
		return nil, fmt.Errorf("the file is only part of a download, as its %s shows: fetch the rest, as ogr2ogr does from the server's URL, or ask for fewer features. If it is whole, remove that member", sign)
	}
	const doubt = "the file has the unknown member %s, which may say that it is only part of a download: if it is whole, remove that member"
	switch {
	case p.unknownFlag != "":
		return nil, fmt.Errorf(doubt, p.unknownFlag)
	case p.unknownSign != "" && !p.counted:
		return nil, fmt.Errorf(doubt, p.unknownSign)
	case p.unknown != "":
		return fmt.Errorf(doubt, p.unknown), nil
	}
	return nil, nil
}

func keepFirst(kept *string, text string) {
	if *kept == "" {
		*kept = text
	}
}

func (p *paging) add(f fact) {
	text := typed(f.value)
	if text == "" || text == "null" {
		return
	}
	name := wordsOf(f.names[len(f.names)-1])
	count, err := strconv.ParseFloat(text, 64)
	isCount := (err == nil || text == "unknown") && name != "num" && name != "number" // Those alone may be any number.
	switch {
	case slices.ContainsFunc(f.names, func(name string) bool { return otherPage.MatchString(wordsOf(name)) }):
		if text != "false" && text != "0" {
			keepFirst(&p.more, f.String())
		}
	case (name == "rel" || f.names[0] == "links") && otherPage.MatchString(wordsOf(text)):
		keepFirst(&p.link, fmt.Sprintf("%s of %.40q", f, text))
	case name == "rel" && !relations.MatchString(wordsOf(text)):
		keepFirst(&p.unknown, fmt.Sprintf("%s of %.60q", f, text))
		keepFirst(&p.unknownSign, fmt.Sprintf("%s of %.60q", f, text))
	case name == "rel", name == "length" && f.names[0] == "links", wgs84.MatchString(text):
	case name == "remark" && strings.Contains(text, "error"): // Overpass
		keepFirst(&p.more, fmt.Sprintf("%s of %.80q", f, text))
	case isCount && pageTotal.MatchString(name) && count > 1, isCount && itemTotal.MatchString(name) && count > float64(p.features):
		keepFirst(&p.more, fmt.Sprintf("%s of %v, with %d features,", f, count, p.features))
	case isCount && pageTotal.MatchString(name):
	case isCount && itemTotal.MatchString(name):
		if count == float64(p.features) && grandTotal.MatchString(name) {
			p.counted = true
			p.matched = p.matched || name == "numbermatched" || name == "totalfeatures"
		}
	case name == "status" && (text == "200" || strings.EqualFold(text, "ok") || text == "success"), name == "success" && text == "true":
	case !f.isLabel():
		keepFirst(&p.unknown, f.String())
		if text == "true" {
			keepFirst(&p.unknownFlag, f.String())
		} else if !f.isWords() {
			keepFirst(&p.unknownSign, f.String())
		}
	}
}

// isLabel reports whether the fact is text or a number, and every name on the way to it is known.
func (f fact) isLabel() bool {
	unknown := func(name string) bool {
		return !slices.Contains(descriptive, strings.ToLower(name)) && !labels.MatchString(wordsOf(name))
	}
	return (f.value.Kind() == '"' || f.value.Kind() == '0') && !slices.ContainsFunc(f.names, unknown)
}

var years = regexp.MustCompile(`\b(1[5-9]|20)\d\d\b`)

// isWords reports whether the fact is plain text with no numbers but dates, as no flag, count or link is.
func (f fact) isWords() bool {
	text := typed(f.value)
	if f.value.Kind() != '"' || text == "true" || text == "false" || years.FindString(text) == text {
		return false
	}
	return isPlainText(text) && !strings.ContainsAny(years.ReplaceAllString(date.ReplaceAllString(text, ""), ""), "0123456789/")
}

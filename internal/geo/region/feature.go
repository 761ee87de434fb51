package region

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// feature is a geometry and its properties. A bare geometry is a feature too.
type feature struct {
	geometry   *object
	number     int // from 1, in the file's order
	properties map[string]jsontext.Value
}

func newFeature(o *object, number int) (feature, error) {
	f := feature{geometry: o, number: number, properties: map[string]jsontext.Value{}}
	if o == nil {
		return f, nil
	}
	if o.Type == "Feature" {
		f.geometry = o.Geometry
	}
	if len(o.ID) > 0 {
		f.properties["id"] = o.ID
	}
	// Some exporters write an empty list for no properties.
	if o.Properties.Kind() == '{' {
		if err := json.Unmarshal(o.Properties, &f.properties, lenient); err != nil {
			return f, fmt.Errorf("%s: %w", f.label(), err)
		}
	}
	if err := o.checkCRS(); err != nil {
		return f, fmt.Errorf("%s: %w", f.label(), err)
	}
	return f, nil
}

// text returns a property as someone would type it.
func (f feature) text(property string) (text string, found bool) {
	value, found := f.properties[property]
	if value.Kind() != '"' || json.Unmarshal(value, &text, lenient) != nil {
		text = string(value)
	}
	return text, found
}

// label names the feature in a message.
func (f feature) label() string {
	for _, property := range []string{"name", "NAME", "Name", "id"} {
		if name, found := f.text(property); found {
			return fmt.Sprintf("feature %d (%.40q)", f.number, name)
		}
	}
	return fmt.Sprintf("feature %d", f.number)
}

// choose returns the features that match "PROPERTY=VALUE", or says what would have.
func choose(features []feature, where string) ([]feature, error) {
	property, want, ok := strings.Cut(where, "=")
	if !ok {
		return nil, fmt.Errorf("features are chosen by PROPERTY=VALUE, not by %.80q", where)
	}
	var chosen []feature
	properties, values := map[string]bool{}, map[string]bool{}
	for _, f := range features {
		if value, found := f.text(property); found {
			if values[value] = true; value == want {
				chosen = append(chosen, f)
			}
		}
		for name := range f.properties {
			properties[name] = true
		}
	}
	switch {
	case len(values) == 0:
		return nil, fmt.Errorf("no feature has the property %.80q; the file has %s", property, some(properties, property))
	case len(chosen) == 0:
		return nil, fmt.Errorf("no feature has %.80q; the values are %s", where, some(values, want))
	}
	return chosen, nil
}

// some lists a few of names, beginning with those that resemble wanted.
func some(names map[string]bool, wanted string) string {
	const shown = 10
	var like, rest []string
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if strings.Contains(strings.ToLower(name), strings.ToLower(wanted)) {
			like = append(like, name)
		} else {
			rest = append(rest, name)
		}
	}
	if all := slices.Concat(like, rest); len(all) > shown {
		return fmt.Sprintf("%.40q and %d more", all[:shown], len(all)-shown)
	} else if len(all) > 0 {
		return fmt.Sprintf("%.40q", all)
	}
	return "none"
}

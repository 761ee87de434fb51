package region

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// feature is a geometry and its properties, in any format. A bare geometry is a feature too.
type feature struct {
	geometry geometry
	number   int    // from 1, in the file's order
	layer    string // the member of a zip or a topology that it is from
	// wholeLayer says that it stands for a layer that cannot be read. Any condition might match there.
	wholeLayer bool
	attributes
}

// attributes are a feature's properties. Exports of joined tables repeat names.
type attributes struct {
	properties map[string]string // as someone would type them
	ambiguous  map[string]bool   // the names that have several values
}

// composed gives one spelling to a letter with an accent, which Unicode can write as one character or as two.
var composed = norm.NFC.String

func (a *attributes) add(name, value string) {
	name, value = composed(name), composed(value)
	if old, repeated := a.properties[name]; repeated && old != value {
		if a.ambiguous == nil {
			a.ambiguous = map[string]bool{}
		}
		a.ambiguous[name] = true
	}
	a.properties[name] = value
}

// refuseRings fails if a property holds a ring, which may be a hole or the border that was meant.
func (a *attributes) refuseRings(rules memberRules) error {
	var found []string
	for name, value := range a.properties {
		if holdsRing(name, value) && !rules.ignores(name) {
			found = append(found, name)
		}
	}
	if found == nil {
		return nil
	}
	return fmt.Errorf("the property %.40q has positions, which may be part of the border: move them into the geometry, "+
		"or if they are harmless name it with --ignore-member", slices.Min(found))
}

// maxLayerName bounds a name that every feature of its layer has.
const maxLayerName = 1024

func checkLayerName(name string) error {
	if len(name) > maxLayerName {
		return fmt.Errorf("the name of the layer %.40q is over the limit of %d bytes: rename it", name, maxLayerName)
	}
	return nil
}

// geometry is read only if its feature is chosen, so the limits and errors of other features do not matter.
type geometry interface {
	addTo(c *contents, name string) error
}

// unreadable stands for a part of a file that may have polygons, but cannot be read. The file is refused if it is chosen.
type unreadable struct{ cause error }

func (u unreadable) addTo(*contents, string) error { return u.cause }

// label names the feature in a message.
func (f feature) label() string {
	for _, property := range []string{"name", "NAME", "Name", "id"} {
		if name, found := f.properties[property]; found {
			return fmt.Sprintf("feature %d (%.40q)", f.number, name)
		}
	}
	return fmt.Sprintf("feature %d", f.number)
}

// choose returns the features of the layer that the conditions choose.
func choose(features []feature, options Options) ([]feature, error) {
	if options.Layer != "" {
		layers := map[string]bool{}
		features = slices.DeleteFunc(features, func(f feature) bool {
			layers[f.layer] = true
			return composed(f.layer) != composed(options.Layer)
		})
		if delete(layers, ""); len(features) == 0 {
			return nil, fmt.Errorf("there is no layer %.80q; the file has %s", options.Layer, some(layers, options.Layer))
		}
	}
	if len(options.Where) == 0 {
		return features, nil
	} else if len(options.Where) > maxConditions {
		return nil, fmt.Errorf("features are chosen by at most %d conditions", maxConditions)
	}
	if i := slices.IndexFunc(features, func(f feature) bool { return f.wholeLayer }); i >= 0 {
		return features[i : i+1], nil // Reading it gives the cause.
	}
	return narrow(features, options.Where)
}

const maxConditions = 256

// A condition is PROPERTY=VALUE.
type condition struct{ property, value string }

func (c condition) String() string { return c.property + "=" + c.value }

func (c condition) holds(f feature) bool {
	value, has := f.properties[c.property]
	return has && value == c.value
}

func anyHolds(alternatives []condition, f feature) bool {
	return slices.ContainsFunc(alternatives, func(c condition) bool { return c.holds(f) })
}

// narrow keeps the features that have, for each property that is named, one of the values given for it. Every condition
// must hold for one that is kept, so that none is ignored.
func narrow(features []feature, where []string) ([]feature, error) {
	conditions := make([]condition, len(where))
	byProperty := map[string][]condition{}
	for i, text := range where {
		property, value, ok := strings.Cut(composed(text), "=")
		if !ok {
			return nil, fmt.Errorf("features are chosen by PROPERTY=VALUE, not by %.80q", text)
		}
		conditions[i] = condition{property, value}
		if err := conditions[i].check(features); err != nil {
			return nil, err
		}
		byProperty[property] = append(byProperty[property], conditions[i])
	}
	if err := refuseRespelt(features, byProperty); err != nil {
		return nil, err
	}
	for _, alternatives := range byProperty {
		features = slices.DeleteFunc(features, func(f feature) bool { return !anyHolds(alternatives, f) })
	}
	for _, c := range conditions {
		if !slices.ContainsFunc(features, c.holds) {
			return nil, fmt.Errorf("no feature has both %.80q and what is asked of the other properties: to join features, choose them all by one property", c)
		}
	}
	return features, nil
}

// check says what would have matched, if no feature does.
func (c condition) check(features []feature) error {
	for _, f := range features {
		if f.ambiguous[c.property] {
			return fmt.Errorf("%s has the property %.80q twice, with different values: choose by another", f.label(), c.property)
		}
	}
	if slices.ContainsFunc(features, c.holds) {
		return nil
	}
	properties, values := map[string]bool{}, map[string]bool{}
	for _, f := range features {
		for name, value := range f.properties {
			if properties[name] = true; name == c.property {
				values[value] = true
			}
		}
	}
	if len(values) == 0 {
		return fmt.Errorf("no feature has the property %.80q; the file has %s", c.property, some(properties, c.property))
	}
	return fmt.Errorf("no feature has %.80q; the values are %s", c, some(values, c.value))
}

// noteJoined names the features that conditions chose, if there are several, since a value may be less rare than its user thinks.
func noteJoined(chosen []feature, options Options) []string {
	const shown = 5
	if len(options.Where) == 0 || len(chosen) < 2 {
		return nil
	}
	var labels []string
	for _, f := range chosen[:min(shown, len(chosen))] {
		labels = append(labels, f.label())
	}
	if len(chosen) > shown {
		labels = append(labels, "and more")
	}
	return []string{fmt.Sprintf("joined %d features: %s", len(chosen), strings.Join(labels, ", "))}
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

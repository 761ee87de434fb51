package region

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// refuseRespelt fails if a feature would be left out only for how it spells a property or a value. It may be meant, or be
// another place, so neither guess is safe.
func refuseRespelt(features []feature, byProperty map[string][]condition) error {
	properties, wanted := slices.Sorted(maps.Keys(byProperty)), map[condition]condition{}
	for _, property := range properties {
		for _, c := range byProperty[property] {
			wanted[condition{property, plainSpelling(c.value)}] = c
		}
	}
	for _, f := range features {
		if has, asked, found := respelling(f, properties, byProperty, wanted); found {
			advice := "ask for both spellings"
			if has.property != asked.property {
				advice = "rename the property"
			}
			return fmt.Errorf("%s has %.80q, and would be left out by %.80q: if it is meant, %s, and if not, choose by another property",
				f.label(), has, asked, advice)
		}
	}
	return nil
}

// respelling returns what a feature has in place of a condition, if nothing but spelling keeps it from being chosen.
// wanted has each condition under the plain spelling of its value.
func respelling(f feature, properties []string, byProperty map[string][]condition, wanted map[condition]condition) (has, asked condition, found bool) {
	for _, property := range properties {
		if anyHolds(byProperty[property], f) {
			continue
		}
		found = false
		for _, name := range f.namesFor(property) {
			if c, like := wanted[condition{property, plainSpelling(f.properties[name])}]; like {
				has, asked, found = condition{name, f.properties[name]}, c, true
			}
		}
		if !found {
			break
		}
	}
	return has, asked, found
}

// namesFor returns the names under which the feature may have a property. Merged tables keep each source's spelling of a
// column, and leave the other empty.
func (a *attributes) namesFor(property string) (names []string) {
	if value := a.properties[property]; value != "" && value != "null" {
		return []string{property}
	}
	for name := range a.properties {
		if strings.EqualFold(strings.TrimSpace(name), property) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// paddedNumber is a whole number, perhaps with zeros before it or after its point. Fractions are left alone, since 1.1 and
// 1.10 are often two codes.
var paddedNumber = regexp.MustCompile(`^(?:\+|(-))?0*(\d+)(?:\.0*)?$`)

// plainSpelling drops case, accents, invisible characters, spare spaces and a whole number's spare zeros.
func plainSpelling(value string) string {
	value = strings.Map(func(r rune) rune {
		if '\u0300' <= r && r <= '\u036f' || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(value))
	return paddedNumber.ReplaceAllString(strings.Join(strings.Fields(value), " "), "$1$2")
}

package world

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"

	"regioncheck/internal/base/glob"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo/places"
)

//go:generate ./plan.sh

// PositionErrorKm is the position error of a verifier whose file states none, as the first fleet's does not.
const PositionErrorKm = 1

// Verifier is a member of a fleet.
type Verifier = places.Verifier

var fleets = map[string]func() []Verifier{"first": builtIn("verifiers.csv"), "planned": builtIn("planned.csv"), "thousand": builtIn("thousand.csv")}

func builtIn(file string) func() []Verifier {
	return sync.OnceValue(func() []Verifier { return must(readFleet(File(file))) })
}

func readFleet(file []byte) ([]Verifier, error) {
	fleet, ignored, err := places.ReadVerifiers(file, PositionErrorKm)
	if len(ignored) > 0 {
		return nil, fmt.Errorf("a fleet has no columns %q", ignored)
	}
	return fleet, err
}

// File returns one of the world's files, such as hosting.csv.
func File(name string) []byte { return must(data.ReadFile("data/" + name)) }

// Verifiers returns the first fleet.
func Verifiers() []Verifier { return fleets["first"]() }

// MatchVerifiers is Fleet for the first fleet.
func MatchVerifiers(patterns ...string) ([]Verifier, error) { return Fleet("first", patterns...) }

// Fleet returns the fleet "first" (also for no name), "planned" or "thousand", or else the one in the file of that name. With ids or
// patterns such as "cmh-*", it keeps those that match any, in the fleet's order. A pattern that matches nothing is an error.
func Fleet(name string, patterns ...string) ([]Verifier, error) {
	all, err := wholeFleet(cmp.Or(name, "first"))
	if err != nil || len(patterns) == 0 {
		return all, err
	}
	selected, idle := glob.Select(all, func(v Verifier) string { return v.ID }, patterns...)
	if len(idle) > 0 {
		return nil, fmt.Errorf("no verifier matches %q", idle[0])
	}
	return selected, nil
}

func wholeFleet(name string) ([]Verifier, error) {
	if fleet, ok := fleets[name]; ok {
		return fleet(), nil
	}
	file, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf("the fleet is not first, planned, thousand or a file: %w", err)
	}
	fleet, err := readFleet(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return fleet, nil
}

// ByID returns a copy of a fleet in a coordinator's order, on which a region's plan depends.
func ByID(verifiers []Verifier) []Verifier {
	return slices.SortedFunc(slices.Values(verifiers), func(a, b Verifier) int { return cmp.Compare(a.ID, b.ID) })
}

// Listed gives verifiers as the picker wants them.
func Listed(verifiers []Verifier) []pick.Verifier {
	fleet := make([]pick.Verifier, len(verifiers))
	for i, v := range verifiers {
		fleet[i] = pick.Verifier{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm}
	}
	return fleet
}

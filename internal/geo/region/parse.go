package region

import (
	"errors"
	"fmt"
	"slices"

	"regioncheck/internal/geo"
)

// Options say how to read a file.
type Options struct {
	// Centre overrides the file's "centre" property. With neither, or if several
	// features have one, it is derived.
	Centre *geo.Point
	// Where has conditions of the form "PROPERTY=VALUE". A feature is kept if it has one of the values of each property.
	Where []string
	// Layer chooses a member of a zip, or an object of a TopoJSON file.
	Layer string
	// NameBy is set only for a file of zones. It is the property that names them.
	NameBy string
	// IgnoreMembers names the members and properties that the uploader knows to be harmless. See members.go.
	IgnoreMembers []string
}

// Parse reads a boundary file as the union of its polygons. Its errors are for
// the file's author, and name the cause and the place.
func Parse(data []byte, options Options) (*Region, error) {
	features, err := readChosen(data, options)
	if err != nil {
		return nil, err
	}
	return newReading(doubtIsOutside, options).area(features, options)
}

const maxIgnored = 64

func readChosen(data []byte, options Options) ([]feature, error) {
	if len(options.IgnoreMembers) > maxIgnored {
		return nil, fmt.Errorf("at most %d members can be ignored", maxIgnored)
	}
	features, err := readFile(data, options.memberRules())
	if err != nil {
		return nil, err
	}
	return choose(features, options)
}

// A reading turns one file's features into areas: one for a border, and one for each zone. It has what the file's rules
// must know across all of them.
type reading struct {
	doubt doubtRule
	rules memberRules
	// layers are those that have given a polygon.
	layers map[string]bool
}

func newReading(doubt doubtRule, options Options) *reading {
	return &reading{doubt: doubt, rules: options.memberRules(), layers: map[string]bool{}}
}

func (in *reading) area(features []feature, options Options) (*Region, error) {
	file, err := in.collect(features)
	if err != nil {
		return nil, err
	}
	o := overlay{doubt: in.doubt}
	rings, repairs, err := o.unite(file.polygons)
	if err != nil {
		return nil, err
	}
	if rings = canonical(rings); len(rings) == 0 {
		return nil, errors.New("the file has no polygon with an area")
	}
	if err := checkSize(rings); err != nil {
		return nil, err
	}
	r, err := build(rings)
	if err != nil {
		return nil, err
	}
	flats, err := r.checkFlats(o.flats, in.doubt)
	if err != nil {
		return nil, err
	}
	r.notes = slices.Concat(repairs, flats, file.notes, noteJoined(features, options))
	var centre geo.Point
	switch {
	case options.Centre != nil:
		centre = *options.Centre
	case len(file.centres) == 1:
		centre = file.centres[0]
	default:
		centre = r.deriveCentre()
	}
	if err := r.setCentre(centre); err != nil {
		return nil, err
	}
	return r, nil
}

var errTooLarge = fmt.Errorf("the region is over the limit of %d points in %d rings: simplify it", MaxPoints, MaxRings)

func checkSize(rings []ring) error {
	points := 0
	for _, r := range rings {
		points += len(r)
	}
	if points > MaxPoints || len(rings) > MaxRings {
		return errTooLarge
	}
	return nil
}

package cli

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/glob"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/cli/plan"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
)

const peopleUsage = "CSV `FILE` of where provers are: lat, lon, and people or servers"

// maxTableBytes bounds a file of people, sites or verifiers.
const maxTableBytes = 32 << 20

// readTable reads and parses a CSV file, and names the columns that it ignored.
func readTable[T any](cmd *cobra.Command, file string, parse func([]byte) (T, []string, error)) (table T, err error) {
	data, err := readUpTo(cmd, file, maxTableBytes+1)
	if err != nil {
		return table, err
	}
	if len(data) > maxTableBytes {
		return table, fmt.Errorf("%s is over the limit of %d bytes", file, maxTableBytes)
	}
	table, ignored, err := parse(data)
	if err != nil {
		return table, fmt.Errorf("%s: %w", file, err)
	}
	if len(ignored) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Ignored the columns %.40q of %s.\n", ignored, file)
	}
	return table, nil
}

// tellLeftOut names the rows of people that count in none of the regions.
func tellLeftOut(cmd *cobra.Command, people places.People, regions map[string]*region.Region) {
	for _, note := range people.LeftOut(regions) {
		fmt.Fprintln(cmd.ErrOrStderr(), note)
	}
}

func readFleet(cmd *cobra.Command, file string, errorKm float64) ([]places.Verifier, error) {
	return readTable(cmd, file, func(data []byte) ([]places.Verifier, []string, error) { return places.ReadVerifiers(data, errorKm) })
}

// readPlanned gives a verifier its metro in a plan, and says how far the machine is from where that wanted it.
func readPlanned(cmd *cobra.Command, file, name string, spec *api.NodeSpec) error {
	fleet, err := readFleet(cmd, file, 0)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(fleet, func(v places.Verifier) bool { return v.ID == name })
	if i < 0 {
		return fmt.Errorf("%s has no verifier %.80q", file, name)
	}
	spec.Metro = fleet[i].Metro
	if km := geo.DistanceKm(fleet[i].Position, geo.Point(spec.Position)); km > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is %.1f km from the planned point.\n", name, km)
	} else {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is exactly at the planned point. If that is not where the machine is, cheaters can pass.\n", name)
	}
	return nil
}

// readQuestion fills in all that comes from files, or from the cluster.
func (a *app) readQuestion(cmd *cobra.Command, regions []string, f *planFlags, q *plan.Question) (err error) {
	if q.Sites, err = readTable(cmd, f.hosting, places.ReadSites); err != nil {
		return err
	}
	var people places.People
	for _, file := range f.people {
		more, err := readTable(cmd, file, places.ReadPeople)
		if err != nil {
			return err
		}
		people = append(people, more...)
	}
	shapes := map[string]*region.Region{}
	for _, name := range regions {
		r, err := a.readRegion(cmd, name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(q.Regions, func(other plan.Region) bool { return spelling.Same(other.Name, r.Name) }) {
			return usageErrorf("the region %s is given twice", r.Name)
		}
		r.People, r.Weight, r.Closed = people.In(r.Name, r.Shape), 1, slices.Contains(f.closed, r.Name)
		if weight, given := f.weights[r.Name]; given {
			if r.Weight = float64(weight); weight < 1 {
				return usageErrorf("the weight of %s must be at least 1", r.Name)
			}
		}
		q.Regions = append(q.Regions, r)
		shapes[r.Name] = r.Shape
	}
	tellLeftOut(cmd, people, shapes)
	for _, name := range slices.Concat(f.closed, slices.Sorted(maps.Keys(f.weights))) {
		if !slices.ContainsFunc(q.Regions, func(r plan.Region) bool { return r.Name == name }) {
			return usageErrorf("%.80q is not one of the regions to plan for", name)
		}
	}
	if err := a.readExisting(cmd, f.verifiers, regions, q); err != nil {
		return err
	}
	var idle []string
	if q.Kept, idle = glob.Select(q.Existing, func(v places.Verifier) string { return v.ID }, f.keep...); len(idle) > 0 {
		return fmt.Errorf("no verifier matches %.80q", idle[0])
	}
	if f.add > 0 {
		q.Kept, q.Budget = q.Existing, len(q.Existing)+f.add
	}
	return nil
}

// isStored reports whether a region is given by its name in the cluster, and not as a file.
func isStored(name string) bool { return !strings.EqualFold(filepath.Ext(name), ".geojson") }

func (a *app) readRegion(cmd *cobra.Command, name string) (r plan.Region, err error) {
	if isStored(name) {
		r.Name = name
		err = a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) (err error) {
			r.Shape, err = currentShape(cmd.Context(), service, name)
			return err
		})(cmd, nil)
		return r, err
	}
	r.Name = strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))
	data, err := readUpTo(cmd, name, region.MaxBytes+1)
	if err != nil {
		return r, err
	}
	if r.Shape, err = region.Parse(data, region.Options{}); err != nil {
		return r, fmt.Errorf("%s: %w", name, err)
	}
	for _, note := range r.Shape.Notes() {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s: %s\n", name, note)
	}
	return r, nil
}

// readExisting reads the verifiers that exist. It takes the cluster's speed if they or any region come from the cluster.
func (a *app) readExisting(cmd *cobra.Command, file string, regions []string, q *plan.Question) (err error) {
	inService := api.InService{Speed: judge.DefaultSpeed}
	if file == "" || slices.ContainsFunc(regions, isStored) {
		err = a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) (err error) {
			inService, err = service.InService(cmd.Context())
			return err
		})(cmd, nil)
	}
	switch q.Speed = inService.Speed; {
	case err != nil, file == "none":
	case file == "":
		for _, v := range inService.Verifiers {
			q.Existing = append(q.Existing, places.Verifier{ID: v.Verifier, Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm})
		}
	default:
		q.Existing, err = readFleet(cmd, file, q.ErrorKm)
	}
	return err
}

package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// inspection is what `region inspect` prints.
type inspection struct {
	Hash     string    `json:"hash"`
	Parts    int       `json:"parts"`
	Holes    int       `json:"holes"`
	Points   int       `json:"points"`
	Centre   api.Point `json:"centre"`
	ReachKm  float64   `json:"reach_km"`
	Notes    []string  `json:"notes,omitzero"`
	Contains *placing  `json:"contains,omitzero"`
}

// placing is where a point lies in relation to a region.
type placing struct {
	Point         api.Point `json:"point"`
	Inside        bool      `json:"inside"`
	NearestBorder api.Point `json:"nearest_border"`
	BorderKm      float64   `json:"border_km"`
}

func (a *app) regionInspectCommand() *cobra.Command {
	var contains, centre pointFlag
	var options region.Options
	command := &cobra.Command{
		Use:   "inspect FILE",
		Short: "Read a boundary file as the service would; needs no cluster",
		Long: `Read a boundary file, or with - standard input, as the service would, and describe the
region or say why it would be refused. Needs no cluster. The file may be GeoJSON, TopoJSON,
KML or a zipped Shapefile, and may be compressed.

With --contains, the last line is "inside" or "outside", and the exit code is 0 for both.
Positions on the command line have the latitude first; GeoJSON has the longitude first.`,
		Example: `  regioncheck region inspect colorado.geojson
  regioncheck region inspect colorado.geojson --contains 39.74,-104.99
  regioncheck region inspect states.geojson --where name=Ohio --centre 40.3,-82.8 --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			data, err := readUpTo(cmd, args[0], region.MaxBytes+1)
			if err != nil {
				return err
			}
			options.Centre = centre.point
			r, err := region.Parse(data, options)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			found := inspect(r, contains.point)
			return a.print(cmd, found, found.write)
		},
	}
	command.Flags().Var(&contains, "contains", "say whether this point is inside")
	addRegionFlags(command, &options.Where, &options.IgnoreMembers, &options.Layer, &centre)
	return command
}

func inspect(r *region.Region, point *geo.Point) inspection {
	found := inspection{Hash: fmt.Sprintf("%x", r.Hash()), Centre: api.Point(r.Centre()), ReachKm: r.ReachKm(), Notes: r.Notes()}
	found.Parts, found.Holes, found.Points = r.Count()
	if point != nil {
		nearest, km := r.NearestBorder(*point)
		found.Contains = &placing{Point: api.Point(*point), Inside: r.Contains(*point), NearestBorder: api.Point(nearest), BorderKm: km}
	}
	return found
}

func (i inspection) write(w io.Writer) {
	writeNotes(w, i.Notes)
	fmt.Fprintf(w, "hash\t%s\nparts\t%d\nholes\t%d\npoints\t%d\n", i.Hash, i.Parts, i.Holes, i.Points)
	fmt.Fprintf(w, "centre\t%.4f,%.4f\nreach\t%.1f km from the centre\n", i.Centre.Lat, i.Centre.Lon, i.ReachKm)
	if c := i.Contains; c != nil {
		fmt.Fprintf(w, "border\t%.3f km from %v,%v, at %.4f,%.4f\n",
			c.BorderKm, c.Point.Lat, c.Point.Lon, c.NearestBorder.Lat, c.NearestBorder.Lon)
		if c.Inside {
			fmt.Fprintln(w, "inside")
		} else {
			fmt.Fprintln(w, "outside")
		}
	}
}

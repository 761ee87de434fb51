package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/geo/region"
)

func (a *app) regionUploadCommand() *cobra.Command {
	var centre pointFlag
	var options api.RegionOptions
	var try bool
	command := &cobra.Command{
		Use:   "upload NAME FILE",
		Short: "Upload a boundary file as a region's next version",
		Long: `Upload a boundary file, or with - standard input, as a region's next version. Challenges in
flight and old verdicts keep the version that they began with.

A tenant's key uploads the tenant's own region. An admin key with no --tenant uploads one that all
tenants share. A tenant's own region hides a shared one of the same name.

With --try nothing is uploaded. It sets the file beside the current version, with the share of each
that the verifiers in service can confirm. The exit code is 3 if no challenge would be issued.`,
		Example: "  regioncheck region upload US-CO colorado.geojson\n  regioncheck region upload US-OH states.geojson --where name=Ohio",
		Args:    cobra.ExactArgs(2),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			data, err := readUpTo(cmd, args[1], region.MaxBytes+1)
			if err != nil {
				return err
			}
			if try {
				shape, err := region.Parse(data, region.Options{Where: options.Where, Layer: options.Layer, IgnoreMembers: options.IgnoreMembers, Centre: centre.point})
				if err != nil {
					return fmt.Errorf("%s: %w", args[1], err)
				}
				return a.tryUpload(cmd, service, args[0], shape)
			}
			options.Centre = (*api.Point)(centre.point)
			stored, err := service.PutRegion(cmd.Context(), args[0], data, options)
			if err != nil {
				return err
			}
			return a.print(cmd, stored, func(w io.Writer) {
				writeRegions(w, stored)
				writeNotes(w, stored.Notes)
			})
		}),
	}
	addRegionFlags(command, &options.Where, &options.IgnoreMembers, &options.Layer, &centre)
	command.Flags().BoolVar(&try, "try", false, "upload nothing, and say how coverage would change")
	return command
}

func (a *app) regionListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the regions, each with its current version",
		Example: "  regioncheck region list",
		Args:    cobra.NoArgs,
		RunE:    showing(a, (*operator.Client).Regions, func(w io.Writer, regions []api.Region) { writeRegions(w, regions...) }),
	}
}

func writeRegions(w io.Writer, regions ...api.Region) {
	fmt.Fprintln(w, "REGION\tTENANT\tVERSION\tUPLOADED\tHASH")
	for _, r := range regions {
		current := r.Versions[len(r.Versions)-1]
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\n", r.Name, cell(r.Tenant), len(r.Versions), timeCell(current.CreatedAt), current.Hash)
	}
	for _, r := range regions {
		writeBeside(w, r)
	}
}

func (a *app) regionVersionsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "versions NAME",
		Short:   "List a region's versions",
		Example: "  regioncheck region versions US-CO",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			stored, err := service.Region(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return a.print(cmd, stored, func(w io.Writer) { writeVersions(w, stored.Versions) })
		}),
	}
}

func writeVersions(w io.Writer, versions []api.RegionVersion) {
	fmt.Fprintln(w, "VERSION\tUPLOADED\tHASH")
	for i, version := range versions {
		fmt.Fprintf(w, "%d\t%s\t%s\n", i+1, timeCell(version.CreatedAt), version.Hash)
	}
}

func (a *app) regionFetchCommand() *cobra.Command {
	var contains pointFlag
	command := &cobra.Command{
		Use:     "fetch HASH",
		Short:   "Fetch the version that a verdict names, and describe it as inspect does",
		Example: `  regioncheck region fetch "$REGION_HASH" --contains 39.74,-104.99`,
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			shape, err := service.RegionShape(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			r, err := region.Decode(shape.Encoded)
			if err != nil {
				return err
			}
			found := inspect(r, contains.point)
			if found.Hash != args[0] {
				return fmt.Errorf("the service sent a region whose hash is %s", found.Hash)
			}
			return a.print(cmd, found, found.write)
		}),
	}
	command.Flags().Var(&contains, "contains", "say whether this point is inside")
	return command
}

func writeNotes(w io.Writer, notes []string) {
	for _, note := range notes {
		fmt.Fprintf(w, "note: %s\n", note)
	}
}

// addRegionFlags adds the flags that say how to read a boundary file.
func addRegionFlags(command *cobra.Command, where, ignored *[]string, layer *string, centre *pointFlag) {
	addFeatureFlags(command, where, ignored, layer)
	command.Flags().Var(centre, "centre", "the point that verifiers must surround; default: the file's centre property, or derived")
}

func addFeatureFlags(command *cobra.Command, where, ignored *[]string, layer *string) {
	command.Flags().StringArrayVar(where, "where", nil, "use the features with this `PROPERTY=VALUE`; more values of a property add features, and more properties narrow them; default: all")
	command.Flags().StringVar(layer, "layer", "", "use this member of a zip, or object of a TopoJSON file")
	command.Flags().StringArrayVar(ignored, "ignore-member", nil, "pass over the member or property of this `NAME`, which you know to be harmless; may be repeated")
}

package cli

// This file has the commands for what lies beside a region's border: its rule for re-checks, and its exclusion zones.

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo/region"
)

func (a *app) regionRecheckCommand() *cobra.Command {
	var rule api.Recheck
	var remove bool
	command := &cobra.Command{
		Use:   "recheck NAME",
		Short: "Set how long a region's verdicts are fresh",
		Long: `Set a region's rule for re-checks, in place of any that it has. A verdict is then fresh for the least of
the tenant's fresh seconds, --max-seconds, and the time to the border or a zone at --speed-kmh.
A tenant's own rule hides one that the operator shares.`,
		Example: "  regioncheck region recheck US-ME --speed-kmh 105 --max-seconds 1200",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) (err error) {
			if remove {
				err = service.RemoveRecheck(cmd.Context(), args[0])
			} else {
				err = service.PutRecheck(cmd.Context(), args[0], rule)
			}
			if err != nil {
				return err
			}
			return a.printRegion(cmd, service, args[0])
		}),
	}
	command.Flags().Float64Var(&rule.SpeedKmh, "speed-kmh", 0, "how fast a subject is taken to move towards the border")
	command.Flags().IntVar(&rule.MaxSeconds, "max-seconds", 0, "the longest that a verdict is fresh")
	command.Flags().BoolVar(&remove, "remove", false, "remove the rule")
	command.MarkFlagsOneRequired("speed-kmh", "max-seconds", "remove")
	command.MarkFlagsMutuallyExclusive("speed-kmh", "remove")
	command.MarkFlagsMutuallyExclusive("max-seconds", "remove")
	return command
}

func (a *app) printRegion(cmd *cobra.Command, service *client.Client, name string) error {
	stored, err := service.Region(cmd.Context(), name)
	if err != nil {
		return err
	}
	return a.print(cmd, stored, func(w io.Writer) { writeRegions(w, stored) })
}

// writeBeside says what lies beside a region's border, if anything does.
func writeBeside(w io.Writer, r api.Region) {
	var limits []string
	if r.Recheck.MaxSeconds != 0 {
		limits = append(limits, fmt.Sprintf("for at most %d s", r.Recheck.MaxSeconds))
	}
	if r.Recheck.SpeedKmh != 0 {
		limits = append(limits, fmt.Sprintf("until the border could be reached at %g km/h", r.Recheck.SpeedKmh))
	}
	if limits != nil {
		fmt.Fprintf(w, "%s: a verdict is fresh %s\n", r.Name, strings.Join(limits, ", and "))
	}
	if r.ZonesHash != "" {
		fmt.Fprintf(w, "%s: it has the exclusion zones %s\n", r.Name, r.ZonesHash)
	}
}

func (a *app) regionZonesCommand() *cobra.Command {
	return parent("zones", "Upload, show and remove a region's exclusion zones",
		a.zonesUploadCommand(),
		&cobra.Command{
			Use:     "show REGION",
			Short:   "Show a region's exclusion zones, and list their versions",
			Example: "  regioncheck region zones show US-AZ",
			Args:    cobra.ExactArgs(1),
			RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
				layer, err := service.Zones(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				return a.printZones(cmd, layer)
			}),
		},
		&cobra.Command{
			Use:     "remove REGION",
			Short:   "Take all of a region's exclusion zones out of use",
			Example: "  regioncheck region zones remove US-AZ",
			Args:    cobra.ExactArgs(1),
			RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
				if err := service.RemoveZones(cmd.Context(), args[0]); err != nil {
					return err
				}
				err := a.printRegion(cmd, service, args[0])
				if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeUnknownRegion {
					return a.say(cmd, struct{}{}, "Removed the zones of %s, which has been withdrawn.", args[0])
				}
				return err
			}),
		},
	)
}

func (a *app) zonesUploadCommand() *cobra.Command {
	var options api.ZoneOptions
	command := &cobra.Command{
		Use:   "upload REGION FILE",
		Short: "Upload a boundary file as the next version of a region's exclusion zones",
		Long: `Upload a boundary file, or with - standard input, in place of all of a region's exclusion zones.
The border's hash stays the same, so verdicts that are still fresh go on passing.

From now on a gate refuses the region's verdicts unless timing proves them clear of every zone, or it is
told to take the device's word. Gates of release 0.5.1 cannot be told, so upgrade them first.`,
		Example: "  regioncheck region zones upload US-AZ tribal-lands.zip --name-by NAMELSAD",
		Args:    cobra.ExactArgs(2),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			data, err := readUpTo(cmd, args[1], region.MaxBytes+1)
			if err != nil {
				return err
			}
			layer, err := service.PutZones(cmd.Context(), args[0], data, options)
			if err != nil {
				return err
			}
			return a.printZones(cmd, layer)
		}),
	}
	addFeatureFlags(command, &options.Where, &options.IgnoreMembers, &options.Layer)
	command.Flags().StringVar(&options.NameBy, "name-by", "name", "the `PROPERTY` that names each zone")
	return command
}

func (a *app) printZones(cmd *cobra.Command, layer api.ZoneLayer) error {
	return a.print(cmd, layer, func(w io.Writer) {
		fmt.Fprintf(w, "region\t%s\ntenant\t%s\nzones\t%d\nhash\t%s\n\n", layer.Region, cell(layer.Tenant), layer.Count, layer.Hash)
		writeVersions(w, layer.Versions)
		writeNotes(w, layer.Notes)
	})
}

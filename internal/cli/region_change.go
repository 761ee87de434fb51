package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cli/coverage"
	"regioncheck/internal/coordinator/upload"
	"regioncheck/internal/geo/region"
)

// tried is what `region upload --try` prints.
type tried struct {
	// Current is absent if there is no such region yet.
	Current *triedVersion `json:"current,omitzero"`
	New     *triedVersion `json:"new"`
}

type triedVersion struct {
	inspection
	// Refusal says why no challenge would be issued at all.
	Refusal string           `json:"refusal,omitzero"`
	Links   []coverage.Usual `json:"usual_links"`
}

func (a *app) tryUpload(cmd *cobra.Command, service *client.Client, name string, shape *region.Region) error {
	inService, err := service.InService(cmd.Context())
	if err != nil {
		return err
	}
	study := func(r *region.Region) *triedVersion {
		report := coverage.Study(coverage.Question{Name: name, Region: r, InService: inService, Link: coverage.Fibre})
		return &triedVersion{inspect(r, nil), report.Refusal, report.Usual}
	}
	answer := tried{New: study(shape)}
	current, err := currentShape(cmd.Context(), service, name)
	if err == nil {
		answer.Current = study(current)
	} else if problem, ok := errors.AsType[*api.Problem](err); !ok || problem.Code != api.CodeUnknownRegion {
		return err
	}
	if err := a.print(cmd, answer, answer.write); err != nil {
		return err
	}
	return noUnless(answer.New.Refusal == "")
}

func (t tried) write(w io.Writer) {
	row := func(label string, cell func(*triedVersion) any) {
		current := any("-")
		if t.Current != nil {
			current = cell(t.Current)
		}
		fmt.Fprintf(w, "%s\t%v\t%v\n", label, current, cell(t.New))
	}
	writeNotes(w, t.New.Notes)
	fmt.Fprintln(w, "\tCURRENT\tNEW")
	row("hash", func(v *triedVersion) any { return v.Hash[:12] })
	row("parts", func(v *triedVersion) any { return v.Parts })
	row("points", func(v *triedVersion) any { return v.Points })
	row("centre", func(v *triedVersion) any { return fmt.Sprintf("%.4f,%.4f", v.Centre.Lat, v.Centre.Lon) })
	row("reach", func(v *triedVersion) any { return fmt.Sprintf("%.1f km", v.ReachKm) })
	for i, link := range t.New.Links {
		row("area confirmed on "+link.Name, func(v *triedVersion) any { return coverage.Percent(v.Links[i].Confirmed) })
	}
	if t.New.Refusal != "" {
		fmt.Fprintf(w, "With the new border no challenge would be issued: %s.\n", t.New.Refusal)
	}
	fmt.Fprintln(w, "Nothing was uploaded.")
}

func (a *app) regionWithdrawCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "withdraw NAME HASH",
		Short: "Take back a region's current version",
		Long: `Take back a region's current version, which HASH must name. New challenges use the version that
it replaced. If it replaced none the region is removed, and a shared one of its name shows again.
Challenges in flight and old verdicts keep the version that they began with.`,
		Example: `  regioncheck region withdraw US-CO "$REGION_HASH"`,
		Args:    cobra.ExactArgs(2),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			left, err := service.WithdrawRegion(cmd.Context(), args[0], args[1])
			if err != nil {
				return err
			}
			return a.print(cmd, left, func(w io.Writer) {
				if left.Current == "" {
					fmt.Fprintf(w, "%s is removed.\n", args[0])
				} else {
					fmt.Fprintf(w, "%s is back at %s.\n", args[0], left.Current)
				}
			})
		}),
	}
}

func parseUploadCommand() *cobra.Command {
	return &cobra.Command{
		Use:     upload.Command + " OPTIONS",
		Short:   "Parse a boundary file for the coordinator that runs this",
		Example: "  regioncheck " + upload.Command + " '{}' < colorado.geojson",
		Hidden:  true,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return upload.Serve(args[0], cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

package cli

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
)

// weighedPeople is how many provers stand for a region's people.
const weighedPeople = 2000

// addPeopleFlag lets a command that asks whether verifiers are safe to stop weigh people.
func addPeopleFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String("people", "", peopleUsage+"; regions that have some are weighed by them, and not by area")
	return command
}

func peopleFile(cmd *cobra.Command) string {
	file, _ := cmd.Flags().GetString("people") // Empty if the command has no such flag.
	return file
}

// impactOf says what stopping the nodes would do. The service weighs areas. People are weighed here, and never sent.
func impactOf(cmd *cobra.Command, service *operator.Client, nodes ...string) (api.Impact, error) {
	impact, err := service.Impact(cmd.Context(), nodes...)
	if err != nil || peopleFile(cmd) == "" {
		return impact, err
	}
	people, err := readTable(cmd, peopleFile(cmd), places.ReadPeople)
	if err != nil {
		return impact, err
	}
	regions, err := service.Regions(cmd.Context())
	if err != nil {
		return impact, err
	}
	inService, err := service.InService(cmd.Context())
	if err != nil {
		return impact, err
	}
	weighed, shapes := false, map[string]*region.Region{}
	left := slices.DeleteFunc(slices.Clone(inService.Verifiers), func(l api.Listing) bool { return slices.Contains(impact.Nodes, l.Verifier) })
	for _, r := range regions {
		shape, err := shapeOf(cmd.Context(), service.Client, r)
		if err != nil {
			return impact, err
		}
		shapes[r.Name] = shape
		here := people.In(r.Name, shape)
		if len(here) == 0 {
			continue
		}
		drop := forecast.Changing(shape, here.Draw(shape, weighedPeople, rand.New(rand.NewPCG(1, 1))), inService, left)
		drop.Region, drop.Of, weighed = strings.TrimPrefix(r.Tenant+"/"+r.Name, "/"), api.OfPeople, true
		if i := slices.IndexFunc(impact.Drops, func(d api.Drop) bool { return d.Region == drop.Region }); i >= 0 {
			impact.Reasons = slices.DeleteFunc(impact.Reasons, func(reason string) bool { return reason == impact.Drops[i].String() })
			impact.Drops = slices.Delete(impact.Drops, i, i+1)
		}
		if forecast.Matters(drop) && !slices.Contains(slices.Concat(impact.Unsurrounded, impact.Unanchored), drop.Region) {
			impact.Drops, impact.Reasons = append(impact.Drops, drop), append(impact.Reasons, drop.String())
		}
	}
	tellLeftOut(cmd, people, shapes)
	if !weighed {
		return impact, fmt.Errorf("nobody in %s is in a shared region, or in one of the tenant that --tenant names", peopleFile(cmd))
	}
	impact.Safe = len(impact.Reasons) == 0
	return impact, nil
}

// checkImpact answers no, with the reason, unless the nodes are safe to stop.
func checkImpact(cmd *cobra.Command, service *operator.Client, nodes ...string) error {
	impact, err := impactOf(cmd, service, nodes...)
	if err != nil || impact.Safe {
		return err
	}
	writeImpact(cmd.ErrOrStderr(), impact)
	return errUnsafe
}

var errUnsafe = &exitError{code: exitNo, message: "nothing was changed; --force overrides this"}

func writeImpact(w io.Writer, impact api.Impact) {
	nodes := strings.Join(impact.Nodes, ", ")
	if impact.Safe {
		fmt.Fprintf(w, "Safe to stop: %s.\n", nodes)
	} else {
		fmt.Fprintf(w, "Not safe to stop %s: %s.\n", nodes, strings.Join(impact.Reasons, "; "))
	}
}

package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// givenUp names the coordinators whose marks an operator has said are lost.
type givenUp []string

func (g *givenUp) add(command *cobra.Command) {
	command.Flags().StringSliceVar((*[]string)(g), "without-coordinator", nil, "`NAME` of a coordinator whose disk is lost; its last verdicts may be set aside")
}

// check refuses to set verdicts aside while a coordinator that may have returned them is only off. then is the step after starting it.
func (g *givenUp) check(unheard []string, then string) error {
	missing := slices.DeleteFunc(slices.Clone(unheard), func(name string) bool { return slices.Contains(*g, name) })
	if len(missing) == 0 {
		return nil
	}
	return &exitError{code: exitNo, message: fmt.Sprintf("nothing was changed.\n"+
		"Verdicts would be set aside that these coordinators may have returned, and only their marks can confirm: %s.\n"+
		"Start each on its own credentials folder, where it can reach the replicas, and %s.\n"+
		"If those folders are lost, or they run and their marks are damaged, were put back or do not reach back so far, add --without-coordinator %s", strings.Join(missing, ", "), then, strings.Join(missing, ","))}
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/glob"
	"regioncheck/internal/cli/roll"
	"regioncheck/internal/geo/region"
)

// rollResult is what a roll has done, or would do.
type rollResult struct {
	roll.Plan
	Restarted []string `json:"restarted"`
	// Skipped were out of service at the start, or were drained by somebody else before their wave.
	Skipped []string `json:"skipped"`
}

func (a *app) verifiersRollCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "roll [NAME...] [-- COMMAND...]",
		Short: "Restart verifiers in waves that leave every region covered",
		Long: `Restart all verifiers, or those named or matched by a pattern, in waves. Each wave is drained. Then COMMAND
is run for each of its verifiers, with the name in place of {}, and the wave is undrained once all have started again.
The roll stops at the first wave that fails. Without a COMMAND it only shows the waves.

Verifiers that are out of service are skipped. Those without which a region could confirm nobody are left. The exit
code is 3 if any is not restarted. The API key needs only the scope drain.`,
		Example: "  regioncheck verifiers roll\n  regioncheck verifiers roll -- ssh {}.example.com sudo systemctl restart regioncheck-verifier",
		RunE: a.withAllCells(func(cmd *cobra.Command, args []string, cells []*operator.Client) error {
			var restart []string
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				args, restart = args[:dash], args[dash:]
				if !strings.Contains(strings.Join(restart, " "), "{}") {
					return usageErrorf("the command after -- needs {} where the verifier's name goes")
				}
			}
			result, err := planRoll(cmd.Context(), cells, args)
			if err != nil {
				return err
			}
			if restart != nil {
				tell := func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
				walk := roll.Walk{Cells: cells, Restart: runningFor(restart), Timeout: timeout, Tell: tell}
				for i, wave := range result.Waves {
					tell("Wave %d of %d: %s.", i+1, len(result.Waves), strings.Join(wave.Verifiers, ", "))
					if err := walk.Roll(cmd.Context(), wave); err != nil {
						return fmt.Errorf("the roll stopped in wave %d: %w", i+1, err)
					}
				}
				result.Restarted = append([]string{}, walk.Restarted...) // Nil would show the plan as if it had been walked.
				result.Left = append(result.Left, walk.Refused...)
				result.Skipped = append(result.Skipped, walk.Skipped...)
			}
			whole := len(result.Left) == 0 && (restart == nil || len(result.Skipped) == 0)
			return cmp.Or(a.print(cmd, result, result.write), noUnless(whole))
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long a wave may take to restart")
	return command
}

// planRoll plans for the verifiers that are in service in each cell that uses them, and for the regions of all.
func planRoll(ctx context.Context, cells []*operator.Client, patterns []string) (result rollResult, err error) {
	if len(patterns) == 0 {
		patterns = []string{"*"}
	}
	fleet, inService, err := wholeFleet(ctx, cells)
	if err != nil {
		return result, err
	}
	chosen, idle := glob.Names(slices.Sorted(maps.Keys(inService)), patterns...)
	if len(idle) > 0 {
		return result, fmt.Errorf("no verifier matches %.80q", idle[0])
	}
	var shapes []*region.Region
	for _, cell := range cells {
		regions, err := cell.Regions(ctx)
		if err != nil {
			return result, err
		}
		for _, r := range regions {
			shape, err := shapeOf(ctx, cell.Client, r)
			if err != nil {
				return result, err
			}
			shapes = append(shapes, shape)
		}
	}
	var names []string
	for _, name := range chosen {
		if inService[name] {
			names = append(names, name)
		} else {
			result.Skipped = append(result.Skipped, name)
		}
	}
	result.Plan = roll.NewPlan(fleet, shapes, names)
	return result, nil
}

// wholeFleet returns the verifiers that any cell has in service. Of each that is listed, it says whether all that list it do.
func wholeFleet(ctx context.Context, cells []*operator.Client) (fleet api.InService, inService map[string]bool, err error) {
	inService = map[string]bool{}
	for _, cell := range cells {
		status, err := cell.Status(ctx)
		if err != nil {
			return fleet, nil, err
		}
		for _, v := range status.Verifiers {
			elsewhere, listed := inService[v.Name]
			inService[v.Name] = v.InService && (elsewhere || !listed)
		}
		own, err := cell.InService(ctx)
		if err != nil {
			return fleet, nil, err
		}
		fleet.Speed = max(fleet.Speed, own.Speed)
		fleet.Verifiers = append(fleet.Verifiers, own.Verifiers...)
	}
	slices.SortStableFunc(fleet.Verifiers, func(a, b api.Listing) int { return strings.Compare(a.Verifier, b.Verifier) })
	fleet.Verifiers = slices.CompactFunc(fleet.Verifiers, func(a, b api.Listing) bool { return a.Verifier == b.Verifier })
	return fleet, inService, nil
}

// runningFor returns a function that runs a command for one verifier. No shell reads it.
func runningFor(command []string) func(context.Context, string) error {
	return func(ctx context.Context, verifier string) error {
		args := slices.Clone(command)
		for i, arg := range args {
			args[i] = strings.ReplaceAll(arg, "{}", verifier)
		}
		process := exec.CommandContext(ctx, args[0], args[1:]...) //nolint:gosec // It is the operator's own command.
		process.WaitDelay = time.Second                           // What it has started may keep its output open.
		output, err := process.CombinedOutput()
		if process.ProcessState == nil || !process.ProcessState.Success() {
			return fmt.Errorf("restart %s: %w: %.500s", verifier, err, output)
		}
		return nil
	}
}

func (r rollResult) write(w io.Writer) {
	if r.Restarted != nil {
		fmt.Fprintf(w, "Restarted %s.\n", cmp.Or(strings.Join(r.Restarted, ", "), "none"))
	} else {
		fmt.Fprintln(w, "WAVE\tLOWERS A CONFIRMED SHARE BY OVER A TENTH\tVERIFIERS")
		for i, wave := range r.Waves {
			fmt.Fprintf(w, "%d\t%s\t%s\n", i+1, yesNo(wave.Costly), strings.Join(wave.Verifiers, ", "))
		}
	}
	if len(r.Skipped) > 0 {
		fmt.Fprintf(w, "\nOut of service, and so skipped: %s.\n", strings.Join(r.Skipped, ", "))
	}
	if len(r.Left) > 0 {
		fmt.Fprintf(w, "\nLeft as they are, since a region cannot do without them: %s.\nAdd verifiers there, or use 'verifiers drain --force'.\n", strings.Join(r.Left, ", "))
	}
}

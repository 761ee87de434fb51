package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/pki/identity"
)

func (a *app) applyCommand() *cobra.Command {
	var planFile string
	var job applying
	command := &cobra.Command{
		Use:   "apply DIR --plan FILE",
		Short: "Make a running cluster's nodes match an edited plan",
		Long: `Make a running cluster's nodes match a plan, which is the file that "init" takes. Run it again
after each edit, or after a failure: it does only what is left to do.

  new nodes      get credentials in DIR/nodes/NAME; move each folder to its machine
  changed nodes  keep their keys; restart a verifier whose port or websocket is new
  other nodes    are removed, with --remove; a verifier is drained first

A node that is being replaced stays until the new one works. The exit code is then 4: start the new
one, and run this again. If the cluster that the plan would leave is worse for the service, it says
why, changes nothing and exits with code 3.

With a file of cells it does so in each, and new credentials go to DIR/CELL/nodes/NAME.`,
		Example: "  regioncheck apply cluster --plan plan.json --remove --dry-run\n  regioncheck apply cluster --plan plan.json --remove",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return job.run(a, cmd, args, planFile) },
	}
	flags := command.Flags()
	flags.StringVar(&planFile, "plan", "", "JSON file that describes every node, or - for standard input")
	flags.BoolVar(&job.dryRun, "dry-run", false, "print the changes and refuse what a real run would, but change nothing")
	flags.BoolVar(&job.remove, "remove", false, "remove the nodes that the plan leaves out")
	flags.BoolVar(&job.force, "force", false, "go on at once, even if the service suffers")
	addPatienceFlag(command)
	needFlags(command, "plan")
	return command
}

// applying is one use of that command.
type applying struct {
	plan                  install.Plan
	dryRun, remove, force bool
}

func (job applying) run(a *app, cmd *cobra.Command, args []string, planFile string) (err error) {
	if job.plan, err = readPlan(cmd, planFile); err != nil {
		return err
	}
	if a.cellsPath() != "" {
		file, err := readCells(cmd, a.cellsPath())
		if err != nil {
			return err
		}
		planned, listed := slices.Sorted(slices.Values(job.plan.CellNames())), slices.Sorted(slices.Values(file.names()))
		if !slices.Equal(planned, listed) {
			return fmt.Errorf("the plan has the cells %q, and %s has %q: make a new cell with init, or name one with --cell", planned, file.path, listed)
		}
	}
	if job.dryRun {
		return a.inEveryCell(job.inCell)(cmd, args)
	}
	return a.inEveryCell(job.inCell, job.rehearse)(cmd, args)
}

// rehearse is a dry run.
func (job applying) rehearse(c *cellCall) error {
	job.dryRun = true
	return job.inCell(c.app, c.cmd, c.args, c.service)
}

func (job applying) inCell(a *app, cmd *cobra.Command, args []string, service *operator.Client) error {
	plan, err := a.ownPlan(job.plan)
	if err != nil {
		return err
	}
	in := &install.Installation{Dir: args[0]}
	if len(job.plan.Cells) > 0 {
		in.Dir = filepath.Join(in.Dir, a.cell)
	}
	changes, impact, err := compareWithPlan(cmd, service, plan, in, job.force)
	if err != nil {
		return err
	}
	if err := changes.CheckAsked(a.urls()); err != nil && job.remove && impact.Safe {
		return err
	}
	var outcome error
	switch {
	case len(changes.Remove)+len(changes.Later) > 0 && !job.remove:
		outcome = &exitError{code: exitNo, message: "nothing was changed: the plan leaves out nodes, and only --remove removes them"}
	case !impact.Safe:
		fmt.Fprintf(cmd.ErrOrStderr(), "Not safe: %s.\n", strings.Join(impact.Reasons, "; "))
		outcome = errUnsafe
	case !job.dryRun:
		if err := applyChanges(cmd, service, changes, in, job.force); err != nil {
			return err
		}
		if len(changes.Later) > 0 {
			outcome = &exitError{code: exitRetryLater, message: "start " + listOf(changes.Awaited) + ", and then run this again to remove " + listOf(changes.Later)}
		}
	}
	return cmp.Or(a.print(cmd, changes, func(w io.Writer) { writeChanges(w, changes, in) }), outcome)
}

// compareWithPlan finds all that could refuse the changes, so that a dry run finds it too.
func compareWithPlan(
	cmd *cobra.Command, service *operator.Client, plan install.Plan, in *install.Installation, force bool,
) (changes install.Changes, impact api.Impact, err error) {
	status, err := service.Status(cmd.Context())
	if err != nil {
		return changes, impact, err
	}
	nodes, err := service.Nodes(cmd.Context())
	if err != nil {
		return changes, impact, err
	}
	if changes, err = install.Compare(plan, nodes, status); err == nil {
		err = changes.Resume(plan, nodes, status, in)
	}
	if err != nil || force {
		return changes, api.Impact{Safe: true}, err
	}
	impact, err = changes.Judge(plan, func(p api.Proposal) (api.Impact, error) { return service.ImpactOf(cmd.Context(), p) })
	return changes, impact, err
}

func listOf(specs []api.NodeSpec) string { return strings.Join(install.Names(specs), ", ") }

func applyChanges(cmd *cobra.Command, service *operator.Client, changes install.Changes, in *install.Installation, force bool) error {
	ctx := cmd.Context()
	each := func(specs []api.NodeSpec, do func(api.NodeSpec) error) error {
		for _, spec := range specs {
			if err := patiently(cmd, func() error { return do(spec) }); err != nil {
				return fmt.Errorf("%s: %w", spec.Name, err)
			}
		}
		return nil
	}
	edit := service.EditNode
	if force {
		edit = service.ForceEditNode
	}
	drainVerifier := func(spec api.NodeSpec) (err error) {
		if spec.Role == string(identity.Verifier) {
			_, err = service.Drain(ctx, force, spec.Name)
		}
		return err
	}
	// The service weighs each step alone: it keeps verifiers for when the idle ones are back, and knows of no edit that is to come.
	harmless, moves := changes.Split(changes.Edit)
	idle, working := changes.Split(changes.Remove)
	steps := []struct {
		specs []api.NodeSpec
		do    func(api.NodeSpec) error
	}{
		{changes.Add, func(spec api.NodeSpec) error {
			token, err := service.Invite(ctx, changes.Invitation(spec))
			if err == nil {
				_, err = install.Join(ctx, service.Client, token.Token, in.Credentials(spec.Name))
			}
			return err
		}},
		{idle, drainVerifier},
		{slices.Concat(harmless, moves), func(spec api.NodeSpec) error { return edit(ctx, spec) }},
		// All are drained before any is removed, so that they wait out their challenges together.
		{working, drainVerifier},
		{changes.Remove, func(spec api.NodeSpec) error { return service.RemoveNode(ctx, spec.Name, force) }},
	}
	for _, step := range steps {
		if err := each(step.specs, step.do); err != nil {
			return err
		}
	}
	return nil
}

func writeChanges(w io.Writer, changes install.Changes, in *install.Installation) {
	for _, spec := range changes.Add {
		fmt.Fprintf(w, "add\t%s\t%s\t%s\n", spec.Role, spec.Name, in.Credentials(spec.Name))
	}
	for _, spec := range changes.Edit {
		for _, field := range changes.Fields[spec.Name] {
			from, _ := json.Marshal(field.From) // Both came from JSON.
			to, _ := json.Marshal(field.To)
			fmt.Fprintf(w, "edit\t%s\t%s\t%s from %s to %s\n", spec.Role, spec.Name, field.Name, from, to)
		}
	}
	for _, spec := range changes.Remove {
		fmt.Fprintf(w, "remove\t%s\t%s\n", spec.Role, spec.Name)
	}
	for _, spec := range changes.Later {
		fmt.Fprintf(w, "keep\t%s\t%s\tuntil these work: %s\n", spec.Role, spec.Name, listOf(changes.Awaited))
	}
	if len(changes.Add)+len(changes.Edit)+len(changes.Remove)+len(changes.Later) == 0 {
		fmt.Fprintln(w, "The cluster matches the plan.")
	}
}

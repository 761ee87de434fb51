package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/pki/identity"
)

func (a *app) applyCommand() *cobra.Command {
	var planFile string
	var dryRun, remove, force bool
	command := &cobra.Command{
		Use:   "apply DIR --plan FILE",
		Short: "Make a running cluster's nodes match an edited plan",
		Long: `Make a running cluster's nodes match a plan, which is the file that "init" takes. Run it again
after each edit, or after a failure: it does only what is left to do.

  new nodes      get credentials in DIR/nodes/NAME; move each folder to its machine
  changed nodes  keep their keys; restart a verifier whose port or websocket is new
  other nodes    are removed, with --remove; a verifier is drained first

If the service would suffer, it says why, changes nothing and exits with code 3.`,
		Example: "  regioncheck apply cluster --plan plan.json --dry-run\n  regioncheck apply cluster --plan plan.json --remove",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			changes, err := compareWithPlan(cmd, service, planFile)
			if err != nil {
				return err
			}
			in := &install.Installation{Dir: args[0]}
			show := func() error { return a.print(cmd, changes, func(w io.Writer) { writeChanges(w, changes, in) }) }
			switch {
			case dryRun:
				return show()
			case len(changes.Remove) > 0 && !remove:
				return cmp.Or[error](show(), &exitError{code: exitNo, message: "nothing was changed: the plan leaves out nodes, and only --remove removes them"})
			case len(changes.Interrupted) > 0 && !force:
				if err := checkImpact(cmd, service, changes.Interrupted...); err != nil {
					return err
				}
			}
			if err := applyChanges(cmd, service, changes, in, force); err != nil {
				return err
			}
			return show()
		}),
	}
	flags := command.Flags()
	flags.StringVar(&planFile, "plan", "", "JSON file that describes every node, or - for standard input")
	flags.BoolVar(&dryRun, "dry-run", false, "only print the changes")
	flags.BoolVar(&remove, "remove", false, "remove the nodes that the plan leaves out")
	flags.BoolVar(&force, "force", false, "go on at once, even if the service suffers")
	addPatienceFlag(command)
	needFlags(command, "plan")
	return command
}

func compareWithPlan(cmd *cobra.Command, service *operator.Client, file string) (none install.Changes, err error) {
	plan, err := readPlan(cmd, file)
	if err != nil {
		return none, err
	}
	status, err := service.Status(cmd.Context())
	if err != nil {
		return none, err
	}
	nodes, err := service.Nodes(cmd.Context())
	if err != nil {
		return none, err
	}
	return install.Compare(plan, nodes, status.Speed)
}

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
	steps := []struct {
		specs []api.NodeSpec
		do    func(api.NodeSpec) error
	}{
		{changes.Add, func(spec api.NodeSpec) error { return credentials.Vacant(in.Credentials(spec.Name)) }},
		{changes.Add, func(spec api.NodeSpec) error {
			token, err := service.Invite(ctx, api.Invitation{Node: spec})
			if err == nil {
				_, err = install.Join(ctx, service.Client, token.Token, in.Credentials(spec.Name))
			}
			return err
		}},
		{changes.Edit, func(spec api.NodeSpec) error { return service.EditNode(ctx, spec) }},
		// All are drained before any is removed, so that they wait out their challenges together.
		{changes.Remove, func(spec api.NodeSpec) (err error) {
			if spec.Role == string(identity.Verifier) {
				_, err = service.Drain(ctx, force, spec.Name)
			}
			return err
		}},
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
		fmt.Fprintf(w, "edit\t%s\t%s\n", spec.Role, spec.Name)
	}
	for _, spec := range changes.Remove {
		fmt.Fprintf(w, "remove\t%s\t%s\n", spec.Role, spec.Name)
	}
	if len(changes.Add)+len(changes.Edit)+len(changes.Remove) == 0 {
		fmt.Fprintln(w, "The cluster matches the plan.")
	}
}

package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/client/operator"
	"regioncheck/internal/base/sleep"
)

func (a *app) nodesWaitCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "wait NAME",
		Short:   "Wait until one node works, whatever the state of the others",
		Long:    "Wait until one node works, whatever the state of the others. The exit code is 3 if it does not in time.",
		Example: "  regioncheck status l2 && ssh l2 sudo systemctl restart regioncheck-ledger && regioncheck nodes wait l2",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			problem := "no coordinator answers"
			for ; ctx.Err() == nil; _ = sleep.For(ctx, time.Second) {
				found, err := problems(ctx, service)
				if ctx.Err() != nil || exitCode(err) == exitRetryLater {
					continue
				} else if err != nil {
					return err
				}
				var known bool
				if problem, known = found[args[0]]; !known {
					return fmt.Errorf("the status has no node %.80q", args[0])
				} else if problem == "" {
					return a.say(cmd, args, "%s works.", args[0])
				}
			}
			return &exitError{code: exitNo, message: fmt.Sprintf("gave up on %s: %s", args[0], problem)}
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long to wait")
	return command
}

// problems says why each node does not work. That is empty for one that does.
func problems(ctx context.Context, service *operator.Client) (map[string]string, error) {
	nodes, err := service.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	s, err := service.Status(ctx)
	if err != nil {
		return nil, err
	}
	found := map[string]string{}
	for _, n := range nodes {
		if n.Spare { // The status leaves out one that answers.
			found[n.Name] = ""
		}
	}
	for _, r := range s.Replicas {
		found[r.Name] = r.Problem
	}
	for _, c := range s.Coordinators {
		found[c.Name] = c.Problem
	}
	for _, v := range s.Verifiers {
		found[v.Name] = "is not in service"
		if v.InService || v.Up && v.Draining {
			found[v.Name] = ""
		}
	}
	return found, nil
}

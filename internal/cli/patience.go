package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
)

// defaultPatience is how long a command waits for the cluster. It outlasts the longest wait that
// is a matter of time alone, which is a new signing key's.
const defaultPatience = 10 * time.Minute

// addPatienceFlag adds the flag that patiently reads.
func addPatienceFlag(command *cobra.Command) {
	command.Flags().Duration("wait", defaultPatience, "how long to wait for the cluster before exiting with code 4")
}

// patiently repeats step for as long as its answer is retry-later and --wait allows, and says on
// standard error what it is waiting for.
func patiently(cmd *cobra.Command, step func() error) error {
	patience, err := cmd.Flags().GetDuration("wait")
	if err != nil {
		return err
	}
	defer cmd.SetContext(cmd.Context())
	cmd.SetContext(client.Once(cmd.Context()))
	var said string
	for giveUp := time.Now().Add(patience); ; {
		err := step()
		problem, answered := errors.AsType[*api.Problem](err)
		if !answered || !problem.Temporary() || time.Until(giveUp) < problem.RetryAfter() {
			return err
		}
		if problem.Detail != said {
			said = problem.Detail
			fmt.Fprintf(cmd.ErrOrStderr(), "Not yet: %s. Trying again in %v.\n", said, max(time.Second, problem.RetryAfter().Round(time.Second)))
		}
		if sleep.For(cmd.Context(), problem.RetryAfter()) != nil {
			return err
		}
	}
}

// notYet is the retry-later of a wait that the command does itself.
func notYet(format string, args ...any) error {
	return api.RetryLater(api.CodeUnavailable, time.Second/2, fmt.Sprintf(format, args...))
}

package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/version"
)

func (a *app) upgradeCommand() *cobra.Command {
	return parent("upgrade", "Finish an upgrade of the cluster", &cobra.Command{
		Use:   "finish",
		Short: "Begin to use the new release's formats, for good",
		Long: `Raise the cluster version, which begins the fixes and features that "regioncheck status" lists as waiting.
Afterwards no node can go back to the earlier release.

Every node must be running the new release. Otherwise it names those that are not, changes nothing and exits with 3.
It exits with 4 while the archive has no record of the finish, which is in force all the same.`,
		Example: "  regioncheck upgrade finish",
		Args:    cobra.NoArgs,
		RunE: a.operating(func(cmd *cobra.Command, _ []string, service *operator.Client) error {
			upgrade, err := service.FinishUpgrade(cmd.Context())
			problem, refused := errors.AsType[*api.Problem](err)
			switch {
			case refused && problem.Code == api.CodeConflict:
				return &exitError{code: exitNo, message: problem.Detail}
			case err == nil && upgrade.Active < uint64(version.Newest):
				return &exitError{code: exitNo, message: "the coordinator that answered still runs an earlier release"}
			case err != nil:
				return err
			}
			return a.say(cmd, upgrade, "Cluster version %d is active.", upgrade.Active)
		}),
	})
}

// writeUpgrade counts the verifiers of each release, and says what waits for the upgrade to be finished.
func writeUpgrade(w io.Writer, s api.Status) {
	var releases []string
	counts := map[string]int{}
	for _, v := range s.Verifiers {
		if counts[v.Version]++; counts[v.Version] == 1 && v.Version != "" {
			releases = append(releases, v.Version)
		}
	}
	fmt.Fprintf(w, "\nCluster version %d is active.", s.Upgrade.Active)
	for _, release := range releases {
		fmt.Fprintf(w, " Verifiers on %s: %d.", cell(release), counts[release])
	}
	fmt.Fprintln(w)
	if s.Upgrade.Active < s.Upgrade.Supported {
		fmt.Fprintln(w, "Once every node is upgraded, run 'regioncheck upgrade finish'. That ends the way back, and begins:")
	}
	for _, feature := range s.Upgrade.Waiting {
		fmt.Fprintf(w, "- %s\n", feature)
	}
}

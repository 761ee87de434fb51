// Command regionlab runs real regioncheck clusters on an emulated map: a demo, scenarios with load and faults, and a
// relay for unmodified programs. It needs Linux, and no root.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/version"
	"regioncheck/lab/link/relay"
	"regioncheck/lab/load/greedy"
	"regioncheck/lab/show/cobalt"
	"regioncheck/lab/show/demo"
	"regioncheck/lab/study/browser"
	"regioncheck/lab/study/coordload"
	"regioncheck/lab/study/herd"
	"regioncheck/lab/study/ledgerbench"
	"regioncheck/lab/study/picking"
	"regioncheck/lab/study/replay"
	"regioncheck/lab/study/rig"
	"regioncheck/lab/study/verifierload"
)

// errBroken ends a run whose summary has said what was wrong.
var errBroken = errors.New("the run failed: see the summary")

func root() *cobra.Command {
	root := &cobra.Command{
		Use:   "regionlab",
		Short: "Run real regioncheck clusters on an emulated map",
		Long: `Run real regioncheck clusters on an emulated map.

Exit codes:
  0  done, and every promise held
  1  a promise was broken, a node died unasked, or nobody was confirmed
  2  the lab could not run: a wrong command line or file, or a cluster that would not start`,
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		demoCommand(),
		runCommand(),
		gaugeCommand(),
		splitCommand(),
		partCommand(),
		relay.Command(),
		replay.Command(),
		picking.Command(),
		browser.Command(),
		cobalt.Command(),
		greedy.Command(),
		ledgerbench.Command(),
		herd.Command(),
		coordload.Command(),
		verifierload.Command(),
	)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a tidy stop. A second ends the lab, and with it every node.
	context.AfterFunc(ctx, stop)
	err := root().ExecuteContext(ctx)
	if err == nil {
		return
	}
	if relayed, ok := errors.AsType[*exec.ExitError](err); ok && relayed.Exited() {
		os.Exit(relayed.ExitCode())
	}
	fmt.Fprintln(os.Stderr, "regionlab:", err)
	for _, wrong := range []error{errBroken, demo.ErrWrong, cobalt.ErrWrong, browser.ErrWrong, rig.ErrWrong} {
		if errors.Is(err, wrong) {
			os.Exit(1)
		}
	}
	os.Exit(2)
}

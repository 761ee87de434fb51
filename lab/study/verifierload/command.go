// Package verifierload fills one real verifier over loopback, with provers that cost less than it does, and then checks
// every report. It takes the coordinator's place once the verifier has joined, so that it can issue passes.
package verifierload

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/pki/identity"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/study/rig"
	"regioncheck/lab/world"
)

const name = "den-1"

type options struct {
	cores, open, crowds int
	rate, p256, bad     float64
	warm, span          time.Duration
	profiles            string
	carry               bool
}

// Command returns `regionlab verifier`.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verifier",
		Short: "Fill one verifier, and check every report",
		Long: `Give a real verifier the first --cores that this command may use, and play provers over
loopback on the rest. It prints the exchanges a second, the CPU for each, and how much
the verifier added to the round trips. It fails if a report is wrong, or a round trip short.`,
		Example: `  taskset -c 0-3 regionlab verifier --program dist/releases/0.7.0 --program bin/regioncheck --rounds 3
  taskset -c 0-3 regionlab verifier --p256 1 --rate 25000`,
		Args: cobra.NoArgs,
	}
	var o options
	var turns rig.Turns
	flags := cmd.Flags()
	turns.AddFlags(flags)
	flags.IntVar(&o.cores, "cores", 1, "cores for the verifier")
	flags.Float64Var(&o.rate, "rate", 0, "Poisson arrivals a second, which never wait for answers; with 0, --open exchanges are kept open")
	flags.IntVar(&o.open, "open", 300, "exchanges at a time, without --rate")
	flags.IntVar(&o.crowds, "threads", 3, "threads that play provers")
	flags.Float64Var(&o.p256, "p256", 0, "the `share` of provers with P-256 keys")
	flags.Float64Var(&o.bad, "bad", 0, "the `share` of provers whose signatures are wrong")
	flags.BoolVar(&o.carry, "carry", true, "let a full verifier leave answers unchecked, as coordinators with room do")
	flags.DurationVar(&o.warm, "warm", 32*time.Second, "how long to play before counting; a verifier remembers each pass for 30 s")
	flags.DurationVar(&o.span, "span", 5*time.Second, "how long to count")
	flags.StringVar(&o.profiles, "profiles", "", "`folder` for the verifier's CPU profile, which is taken after the count")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !(o.rate >= 0) || o.crowds < 1 || o.open < o.crowds || o.span <= 0 || !(min(o.p256, o.bad) >= 0 && max(o.p256, o.bad) <= 1) {
			return errors.New("--p256 and --bad are from 0 to 1, --rate is not negative, --span is above 0, and each of --threads needs one of --open")
		}
		cpus, giveBack, err := rig.TakeCores(o.cores)
		if err != nil {
			return err
		}
		defer giveBack()
		defer debug.SetGCPercent(debug.SetGCPercent(800))
		return turns.Play(cmd.OutOrStdout(), func(turn rig.Turn) ([]rig.Result, error) { return o.play(cmd.Context(), turn, cpus) })
	}
	return cmd
}

// A target is the verifier, as a coordinator knows it.
type target struct {
	*roster.Member
	addr netip.AddrPort
}

func (o *options) play(ctx context.Context, turn rig.Turn, cpus []int) (_ []rig.Result, err error) {
	starting, cancel := context.WithTimeout(ctx, rig.StartWait)
	defer cancel()
	listed, err := world.Fleet("first", name)
	if err != nil {
		return nil, err
	}
	c, err := rig.Start(starting, turn, listed, nil, map[string][]int{name: cpus})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := c.Join(starting, c.Installation, c.JoinTokens); err != nil {
		return nil, err
	}
	verifier, stop, err := replaceCoordinator(c.Cluster)
	if err != nil {
		return nil, err
	}
	defer stop()
	err = c.Await(starting, func(context.Context) error {
		if _, up := verifier.Lease(); !up {
			return fmt.Errorf("%s sends no heartbeats", name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return o.measure(ctx, turn, c.Cluster, verifier)
}

// replaceCoordinator ends the real one, and takes the verifier's heartbeats at its address until stop is called.
func replaceCoordinator(c *cluster.Cluster) (_ target, stop func(), _ error) {
	c.Injure(scenario.Kill, rig.Coordinator)
	dir, _ := c.CredentialsDir(rig.Coordinator)
	id, state, err := credentials.Load(dir)
	if err != nil {
		return target{}, nil, err
	}
	beats, err := id.Listen(state.Spec.NodeAddress, identity.Verifier)
	if err != nil {
		return target{}, nil, err
	}
	verifiers := roster.New(roster.Config{Identity: id, Log: slog.New(slog.DiscardHandler)})
	go func() { _ = verifiers.Serve(beats) }() // The verifier is then seen to be down.
	node, _ := c.Nodes().Find(name)
	return target{verifiers.Member(name), netip.MustParseAddrPort(node.Address())}, func() { _ = beats.Close() }, nil
}

// measure plays the crowds, and examines the exchanges that ended within the span.
func (o *options) measure(ctx context.Context, turn rig.Turn, c *cluster.Cluster, verifier target) ([]rig.Result, error) {
	playing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	from := time.Now().Add(o.warm)
	to := from.Add(o.span)
	crowds, holders := make([]*crowd, o.crowds), newHolders()
	for i := range crowds {
		var err error
		if crowds[i], err = newCrowd(o, verifier, holders, from, to); err != nil {
			return nil, err
		}
		running.Go(func() { crowds[i].play(playing) })
	}
	_ = sleep.Until(ctx, from) // The next sleep sees that too.
	cpu, own, ticks := c.Usage(name).CPU, rig.CPU(os.Getpid()), rig.ReadTicks()
	err := sleep.Until(ctx, to)
	used := usage{cpu: c.Usage(name).CPU - cpu, own: rig.CPU(os.Getpid()) - own, stolen: rig.ReadTicks().StolenSince(ticks), span: o.span}
	if err == nil && o.profiles != "" {
		err = rig.Profile(ctx, c, name, o.span, o.profiles, turn.Name)
	}
	stop()
	running.Wait()
	if err != nil {
		return nil, err
	}
	var visits []*visit
	for _, crowd := range crowds {
		visits = append(visits, crowd.ended...)
	}
	status, _ := verifier.Status()
	found, err := examine(visits, status.Key)
	return []rig.Result{found.result(used)}, err
}

// Package coordload fills one real coordinator, on cores of its own, and says what a check costs it.
//
// The ledger is a real replica. The verifiers are stand-ins in this process: they have real credentials and heartbeat
// streams, and answer roll calls and route tests at their distance from Columbus. Their reports are made here, for a
// microsecond each.
package coordload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/study/rig"
	"regioncheck/lab/world"
)

const (
	// full is the rate at which a fixed number of checks is kept open.
	full = -1
	// settling is played at each rate before the count.
	settling = 500 * time.Millisecond
	// routeTesting is how long a coordinator takes to test every route. Roll calls go by datagram only after that.
	routeTesting = 6 * time.Second
)

type options struct {
	cores, inFlight, backends, warm int
	fleet, profiles                 string
	verifiers, regions              []string
	rates                           []float64
	clusterRate                     float64
	strained                        bool
	span                            time.Duration
}

// Command returns `regionlab coordinator`.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "coordinator",
		Short: "Fill one coordinator, and say what a check costs it",
		Long: `Give a real coordinator the first --cores that this command may use. A real replica, and
stand-ins for the verifiers and the tenant's backends, get the rest. It prints the CPU
for each check and the waits at each rate, and fails if a verdict is wrong.`,
		Example: `  taskset -c 0-7 regionlab coordinator --program dist/releases/0.7.0 --program bin/regioncheck --rounds 3
  taskset -c 0-7 regionlab coordinator --fleet thousand --rates 0,6000`,
		Args: cobra.NoArgs,
	}
	var o options
	var turns rig.Turns
	flags := cmd.Flags()
	turns.AddFlags(flags)
	rates := flags.StringSlice("rates", []string{"1500", "6000", "full"}, "checks a second, one after another; 0 gives the idle cost, and full keeps --in-flight checks open")
	flags.IntVar(&o.cores, "cores", 4, "cores for the coordinator")
	flags.StringVar(&o.fleet, "fleet", "planned", "the fleet: planned has 400 verifiers, and thousand 1,000")
	flags.StringSliceVar(&o.verifiers, "verifiers", nil, "only these of the fleet, as ids or patterns")
	flags.StringSliceVar(&o.regions, "regions", nil, "these regions, equally, in place of those of three-sites")
	flags.IntVar(&o.inFlight, "in-flight", 256, "open checks for each of the coordinator's cores, when it is full")
	flags.IntVar(&o.backends, "backends", 4, "backends, each with a stream for asks and one for submissions")
	flags.Float64Var(&o.clusterRate, "cluster-rate", 100_000, "the whole cluster's checks a second, by which verifiers say how busy they are")
	flags.BoolVar(&o.strained, "strained", false, "make the busiest verifiers full, and one in ten lag")
	flags.IntVar(&o.warm, "warm", 200_000, "checks before the first count")
	flags.DurationVar(&o.span, "span", 5*time.Second, "how long to count at each rate")
	flags.StringVar(&o.profiles, "profiles", "", "`folder` for a CPU profile at each rate, which is taken after the count")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.rates, err = parseRates(*rates); err != nil {
			return err
		}
		if o.inFlight < 1 || o.backends < 1 || o.span <= 0 {
			return errors.New("--in-flight, --backends and --span must be above 0")
		}
		cpus, giveBack, err := rig.TakeCores(o.cores)
		if err != nil {
			return err
		}
		defer giveBack()
		defer debug.SetGCPercent(debug.SetGCPercent(400))
		out := cmd.OutOrStdout()
		return turns.Play(out, func(turn rig.Turn) ([]rig.Result, error) { return o.play(cmd.Context(), turn, cpus, out) })
	}
	return cmd
}

func parseRates(texts []string) (rates []float64, _ error) {
	for _, text := range texts {
		rate, err := strconv.ParseFloat(text, 64)
		if text == "full" {
			rate = full
		} else if err != nil || !(rate >= 0 && rate <= 1e6) {
			return nil, fmt.Errorf("--rates has %q, which is neither full nor a number from 0 to 1000000", text)
		}
		rates = append(rates, rate)
	}
	return rates, nil
}

func rateName(rate float64) string {
	if rate == full {
		return "full"
	}
	return strconv.FormatFloat(rate, 'f', -1, 64)
}

// A bench is one turn's cluster, and all that is played around it.
type bench struct {
	*options
	turn    rig.Turn
	cluster *rig.Cluster
	fleet   *fleet
	load    *load
}

func (o *options) play(ctx context.Context, turn rig.Turn, cpus []int, out io.Writer) (results []rig.Result, err error) {
	ctx, stop := context.WithCancel(ctx)
	b := &bench{options: o, turn: turn}
	defer func() {
		stop()
		if b.fleet != nil {
			b.fleet.close()
		}
		if b.cluster != nil {
			err = errors.Join(err, b.cluster.Close())
		}
	}()
	if err := b.start(ctx, cpus); err != nil {
		return nil, err
	}
	if err := b.warmUp(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintln(out, b.fleet.describe())
	for _, rate := range o.rates {
		result, err := b.measure(ctx, rate)
		if err != nil {
			return results, err
		}
		results = append(results, result)
	}
	return results, b.audit(ctx, out)
}

// start returns once the coordinator hears every stand-in. They and the backends last until ctx ends.
func (b *bench) start(ctx context.Context, cpus []int) error {
	starting, cancel := context.WithTimeout(ctx, rig.StartWait)
	defer cancel()
	listed, err := world.Fleet(b.options.fleet, b.verifiers...)
	if err != nil {
		return err
	}
	people, err := newCrowd(b.regions)
	if err != nil {
		return err
	}
	if b.cluster, err = rig.Start(starting, b.turn, listed, people.regions(), map[string][]int{rig.Coordinator: cpus}); err != nil {
		return err
	}
	c := b.cluster
	if err := c.Enrol(starting, c.Installation, c.JoinTokens); err != nil {
		return err
	}
	if b.fleet, err = startFleet(ctx, c.Cluster, listed, b.options); err != nil {
		return err
	}
	if err := c.AwaitServing(starting, c.Installation); err != nil {
		return err
	}
	b.load, err = newLoad(ctx, c, b.fleet, people, b.backends)
	return err
}

// warmUp fills the coordinator's caches, and teaches the stand-ins how busy they would be.
func (b *bench) warmUp(ctx context.Context) error {
	if err := sleep.For(ctx, routeTesting); err != nil {
		return err
	}
	return b.during(ctx, full, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, rig.StartWait)
		defer cancel()
		return b.cluster.Await(ctx, func(context.Context) error {
			if done := b.load.finished.Load(); done < int64(b.warm) {
				return fmt.Errorf("only %d of the %d checks for --warm have been served", done, b.warm)
			}
			return nil
		})
	})
}

// during plays a rate for as long as a step takes, and then waits for the open checks.
func (b *bench) during(ctx context.Context, rate float64, step func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	over := make(chan struct{})
	var stepErr error
	go func() {
		defer close(over)
		stepErr = step(ctx)
	}()
	err := b.load.play(ctx, rate, b.inFlight*b.cores, over)
	cancel()
	<-over
	return cmp.Or(err, stepErr)
}

func (b *bench) measure(ctx context.Context, rate float64) (result rig.Result, _ error) {
	err := b.during(ctx, rate, func(ctx context.Context) error {
		_ = sleep.For(ctx, settling) // The next sleep sees that too.
		before := b.read()
		b.load.tally.Store(newTally())
		if err := sleep.For(ctx, b.span); err != nil {
			return err
		}
		seen := b.load.tally.Swap(newTally())
		result = rig.Result(fmt.Sprintf("verifiers=%d rate=%s %s", len(b.fleet.all), rateName(rate), seen.figures(before, b.read())))
		if b.profiles == "" {
			return nil
		}
		return rig.Profile(ctx, b.cluster.Cluster, rig.Coordinator, b.span, b.profiles, b.turn.Name+"-"+rateName(rate))
	})
	return result, err
}

// read counts the coordinator's worker with it.
func (b *bench) read() reading {
	pids := b.cluster.Processes(rig.Coordinator)
	return reading{
		at: time.Now(), cpu: rig.CPU(pids...), own: rig.CPU(os.Getpid()), ticks: rig.ReadTicks(),
		wakings: wakings(pids), calls: b.fleet.calls.Load(),
	}
}

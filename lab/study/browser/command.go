package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// ErrWrong means that a round trip was too short, that a prover was never confirmed, or that a returning one gained nothing.
var ErrWrong = errors.New("the study failed")

// browserCores is a modest laptop's.
const browserCores = 4

type options struct {
	browsers []string
	bettors  int
	slow     float64
	fresh    bool
	sdks     []string
	ahead    time.Duration
}

// variant matches a name in --browsers.
var variant = regexp.MustCompile(`^(chromium|firefox)(\+prepared|\+kept|\+resumed)?$`)

// Command returns `regionlab browser`.
func Command() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:   "browser SCENARIO",
		Short: "Measure the share of bettors that real browsers get confirmed",
		Long: `Measure the share of bettors that real browsers get confirmed.

It starts the scenario's fleet, and draws honest bettors as its first stream does. One at a time, each is checked by the
Go prover and by each browser, over the same links. Run it on a quiet machine. With 8 cores or more, the browsers get four
to themselves and the link one. It needs certutil, of libnss3-tools, and the browser prover that "make sdk" builds.

A browser that is +prepared connects ahead. One that is +kept or +resumed is checked twice, and only the second check counts.
With +kept the page stays open, and with +resumed it starts a new prover. The last column is what verifiers counted of those.`,
		Example: "  regionlab browser planned --bettors 1000 --browsers chromium,chromium+prepared,firefox",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			s, err := scenario.Load(args[0])
			switch {
			case err != nil:
				return err
			case len(s.Load[0].Regions) == 0 || o.bettors < 1 || !(o.slow >= 1):
				return errors.New("the scenario's first stream must name its regions, and --bettors and --slow must be at least 1")
			case slices.ContainsFunc(o.browsers, func(name string) bool { return !variant.MatchString(name) }):
				return errors.New("--browsers takes chromium and firefox, each perhaps followed by +prepared, +kept or +resumed")
			case slices.ContainsFunc(o.browsers, func(name string) bool { return strings.HasPrefix(name, "firefox") && strings.HasSuffix(name, resumes) }):
				return errors.New("verifiers do not let Firefox resume its handshakes")
			}
			return o.run(command.Context(), s, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.browsers, "browsers", []string{"chromium"}, "chromium or firefox, with +prepared, +kept or +resumed for its connections")
	flags.DurationVar(&o.ahead, "ahead", 100*time.Millisecond, "how long before its ask a prepared browser connects")
	flags.IntVar(&o.bettors, "bettors", 500, "how many to draw")
	flags.Float64Var(&o.slow, "slow", 1, "multiply every delay, which hides what a browser adds")
	flags.BoolVar(&o.fresh, "fresh", false, "start a new prover for each check, as a new page does")
	flags.StringSliceVar(&o.sdks, "sdk", []string{"sdk/typescript/dist/browser"}, "the `folder` of the built browser prover, or several to compare")
	return command
}

func (o options) run(ctx context.Context, s *scenario.Scenario, out io.Writer) (err error) {
	program, err := cluster.FindProgram()
	if err != nil {
		return err
	}
	delays, err := world.MapNamed(s.Map)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "regionlab-browser-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	relayCPU := link.AnyCPU
	cores, apart, err := cluster.SetAside(browserCores + 1)
	if err != nil {
		return err
	}
	if apart {
		relayCPU, cores = cores[0], cores[1:]
	}
	stream, verifiers := &s.Load[0], s.Verifiers
	if len(verifiers) == 0 {
		verifiers = []string{"*"}
	}
	lab, err := sandbox.Start(ctx, program, dir, sandbox.Config{
		Fleet: s.Fleet, Verifiers: verifiers, Regions: slices.Collect(maps.Keys(stream.Regions)), Slow: o.slow,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lab.Close()) }()
	st := &study{fleet: lab.Fleet, cluster: lab.Cluster, relayCPU: relayCPU, ahead: o.ahead, provers: []*tally{overUDP()}}
	if st.client, err = lab.Client(lab.APIKeys[sandbox.Tenant]); err != nil {
		return err
	}
	defer st.client.Close()
	browsers := map[string]*browser{}
	for _, name := range o.browsers {
		for _, sdk := range o.sdks {
			parts := variant.FindStringSubmatch(name)
			b, err := launch(ctx, kinds[parts[1]], cores, filepath.Join(dir, fmt.Sprint(len(st.provers))), lab.CAFile, sdk)
			if err != nil {
				return err
			}
			defer b.close()
			label := name
			if len(o.sdks) > 1 {
				label += " " + sdk
			}
			browsers[label], st.provers = b, append(st.provers, inBrowser(label, b, o.fresh, parts[2]))
		}
	}
	time.Sleep(3 * time.Second) // for the browsers to finish starting
	cpu := map[string]time.Duration{}
	for name, b := range browsers {
		cpu[name] = -b.cpu()
	}
	if err := st.run(ctx, stream, link.Path{Map: delays, Slow: o.slow}, o.bettors, rand.New(rand.NewPCG(s.Seed, 0))); err != nil {
		return err
	}
	for name, b := range browsers {
		cpu[name] += b.cpu()
	}
	return write(out, st.provers, cpu)
}

func write(out io.Writer, provers []*tally, cpu map[string]time.Duration) (err error) {
	spread := func(values []float64, high float64) string {
		if slices.Sort(values); len(values) == 0 {
			return "-"
		}
		return fmt.Sprintf("%.0f / %.0f", values[len(values)/2], values[int(high*float64(len(values)))])
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "prover\tchecks\tconfirmed\tkm added to deciding discs, p50 / p90\tto the others\tmeasuring, ms, p50 / p99\tbrowser's CPU, ms\tprepared, unused\thandshakes: full, resumed, none")
	for _, t := range provers {
		checks := float64(len(t.ms))
		fmt.Fprintf(table, "%s\t%.0f\t%.1f%%\t%s\t%s\t%s\t%.0f\t%d / %d\t%.0f / %.0f / %.0f\n", t.name, checks, 100*float64(t.confirmed)/checks,
			spread(t.deciding, 0.9), spread(t.others, 0.9), spread(t.ms, 0.99), link.Millis(cpu[t.name])/checks, t.prepared, t.unused,
			t.handshakes[0], t.handshakes[1], t.handshakes[2])
		if t.confirmed == 0 {
			err = fmt.Errorf("%w: %s was never confirmed", ErrWrong, t.name)
		}
		if full, resumed, none := t.handshakes[0], t.handshakes[1], t.handshakes[2]; t.habit == kept && none <= full || t.habit == resumes && resumed <= full {
			err = fmt.Errorf("%w: %s made mostly full handshakes", ErrWrong, t.name)
		}
	}
	return errors.Join(table.Flush(), err)
}

package herd

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regioncheck/lab/cluster"
	"regioncheck/lab/run"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/study/rig"
)

// afterFaults is the seconds of load that the replicas get to catch up in, unless --seconds says otherwise.
const afterFaults = 30

// Command returns `regionlab herd`.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "herd [SCENARIO]",
		Short: "Play the ledger's part of a scenario, with no verifiers",
		Long: `Play a scenario's rates, zones and faults on real replicas, through the coordinators'
own ledger client and admission. The scenario is herd unless another is named. It
prints the checks missed, where saves wait, how far each replica is behind, and its CPU
and bytes for each save. It fails unless every verdict that was returned is read back.`,
		Example: `  regionlab herd --scale 0.25 --program dist/releases/0.7.0 --program bin/regioncheck --rounds 3
  regionlab herd --scale 2 --no-faults --seconds 40
  regionlab herd many-tenants --short --scale 0.25 --hedge-share 0.25`,
		Args: cobra.MaximumNArgs(1),
	}
	var turns rig.Turns
	turns.AddFlags(cmd.Flags())
	readPlan, o := planFlags(cmd.Flags()), hostFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return turns.Play(cmd.OutOrStdout(), func(turn rig.Turn) ([]rig.Result, error) {
			p, err := readPlan(args)
			if err != nil {
				return nil, err
			}
			block, err := cluster.ClaimBlock(p.Layout)
			if err != nil {
				return nil, err
			}
			defer block.Release()
			if err := p.install(cmd.Context(), turn.Program); err != nil {
				return nil, err
			}
			h := &host{plan: p, options: *o, turn: turn, board: bulletin.New()}
			if h.archive != "" { // No two clusters may share a prefix.
				h.archive = strings.TrimSuffix(h.archive, "/") + "/" + strings.ToLower(rand.Text())
			}
			return h.conclude(cmd.Context(), cmd.OutOrStdout())
		})
	}
	cmd.AddCommand(splitCommand(), partCommand())
	return cmd
}

func splitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split [SCENARIO] --replicas HOST,... --loads HOST,... --out FILE",
		Short: "Write the plan of a run on several machines",
		Long: `Install a cluster, and write its plan, which holds its keys. Replicas are dealt to the
zones in turn, and so are the load hosts. No delay is added between the hosts, and a
cut is played as a pause of the zone's replicas. Each run needs a new plan.`,
		Example: `  regionlab herd split --replicas node0,node1,node2,node3,node4 --loads node5,node6,node7 --out plan.json`,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := cmd.Flags()
	readPlan := planFlags(flags)
	replicas := flags.StringSlice("replicas", nil, "each replica's `host` (required)")
	loads := flags.StringSlice("loads", nil, "the `hosts` that play coordinators (required)")
	out := flags.String("out", "", "`file` for the plan (required)")
	port := flags.Int("port", cluster.DefaultPort, "the first port")
	program := flags.String("program", "", "`path` of the regioncheck that the hosts will run (default: the one beside regionlab)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := readPlan(args)
		if err != nil {
			return err
		}
		if *out == "" {
			return errors.New("say where the plan goes, with --out FILE")
		}
		if *program == "" {
			*program, err = cluster.FindProgram()
		}
		if err := errors.Join(err, p.place(*replicas, *loads, *port)); err != nil {
			return err
		}
		if err := p.install(cmd.Context(), *program); err != nil {
			return err
		}
		encoded, err := json.Marshal(p)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "On each host run: regionlab herd part PLAN HOST\n%s prints the results.\n", p.steward().Host)
		return os.WriteFile(*out, encoded, 0o600)
	}
	return cmd
}

func partCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "part PLAN HOST",
		Short:   "Play this host's part of a plan",
		Long:    `Play one host's part. Parts may be started in any order, and wait for each other.`,
		Example: `  regionlab herd part plan.json node0 --data /var/tmp`,
		Args:    cobra.ExactArgs(2),
	}
	var turns rig.Turns
	turns.AddFlags(cmd.Flags())
	cmd.Flags().Lookup("rounds").Hidden = true
	o := hostFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if turns.Rounds != 1 || len(turns.Programs) > 1 {
			return errors.New("a plan is good for one run of one program")
		}
		h := &host{plan: new(plan), options: *o, name: args[1]}
		encoded, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		if json.Unmarshal(encoded, h.plan) != nil || h.Install == nil {
			return fmt.Errorf("%s is not a plan that `regionlab herd split` wrote", args[0])
		}
		if !slices.Contains(h.hosts(), h.name) {
			return fmt.Errorf("the plan's hosts are %s", strings.Join(h.hosts(), ", "))
		}
		stop, err := h.openBoard()
		if err != nil {
			return err
		}
		defer stop()
		return turns.Play(cmd.OutOrStdout(), func(turn rig.Turn) ([]rig.Result, error) {
			h.turn = turn
			return h.conclude(cmd.Context(), cmd.OutOrStdout())
		})
	}
	return cmd
}

func (h *host) openBoard() (stop func(), _ error) {
	id, err := run.BoardIdentity(h.BoardKey)
	if err != nil {
		return nil, err
	}
	if !h.leads() {
		h.board = bulletin.Dial(id, net.JoinHostPort(h.steward().Host, strconv.Itoa(h.BoardPort)))
		return func() {}, nil
	}
	board := bulletin.New()
	h.board = board
	return board.Serve(id, cluster.ListenAddress(h.name, h.BoardPort))
}

// conclude plays the host's part, and prints the summary if it leads.
func (h *host) conclude(ctx context.Context, out io.Writer) ([]rig.Result, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	accounts, err := h.play(ctx)
	if err != nil || !h.leads() {
		return nil, err
	}
	s := summarise(h.plan, accounts)
	s.print(out)
	if s.Wrong != "" {
		return nil, fmt.Errorf("%w%s", rig.ErrWrong, strings.TrimPrefix(s.Wrong, rig.ErrWrong.Error()))
	}
	return []rig.Result{s.result()}, nil
}

// planFlags adds the flags that say what to play, and returns what reads them.
func planFlags(flags *pflag.FlagSet) func(args []string) (*plan, error) {
	scale := flags.Float64("scale", 1, "multiply every rate")
	seconds := flags.Float64("seconds", 0, fmt.Sprintf("play this long (default: the scenario's time, and until %d s after its last fault)", afterFaults))
	calm := flags.Bool("no-faults", false, "leave out the scenario's faults")
	short := flags.Bool("short", false, fmt.Sprintf("leap to the peak at %d s, play the first fault from %d to %d s, and end at %d s", leapAt, lossAt, returnAt, shortEnd))
	coordinators := flags.Int("coordinators", 0, "play so many (default: the scenario's)")
	share := flags.Float64("hedge-share", 0, "send this share of the late saves to a second coordinator, in place of the client's own rule")
	after := flags.Duration("hedge-after", leastHedgeDelay, "how late that is, with --hedge-share")
	return func(args []string) (*plan, error) {
		if !(*share >= 0 && *share <= 1) {
			return nil, errors.New("--hedge-share must be from 0 to 1")
		}
		s, err := scenario.Load(append(args, "herd")[0])
		if err != nil {
			return nil, err
		}
		if *calm {
			s.Faults = nil
		}
		if *short {
			shorten(s)
		}
		s.Coordinators = cmp.Or(*coordinators, s.Coordinators)
		length := s.Seconds
		for _, f := range s.Faults {
			if f.For > 0 && !*short {
				length = max(length, s.End(f)+afterFaults)
			}
		}
		if flags.Changed("seconds") {
			length = *seconds
		}
		if err := s.SetSeconds(length); err != nil {
			return nil, err
		}
		return newPlan(s, *scale, hedgeRule{Share: *share, After: after.Seconds()})
	}
}

// hostFlags adds the flags that say how this machine plays.
func hostFlags(flags *pflag.FlagSet) *options {
	o := new(options)
	flags.StringVar(&o.window, "window", "", "the replicas' window, such as 128MiB; at a peak they pack once the log is eight times this `size`")
	flags.StringVar(&o.archive, "archive", "", "`URL` of an S3 bucket for packs, the backup and the index, with its key in the environment")
	flags.StringVar(&o.records, "records", "", "the nodes' `folder` of a run with --keep-data, whose checks are saved again and again in place of random bytes")
	flags.IntVar(&o.bodySize, "body", 700, "random bytes in each verdict")
	flags.StringVar(&o.profiles, "profiles", "", "`folder` for each replica's CPU profile of the peak's first 10 s")
	return o
}

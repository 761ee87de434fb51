package cobalt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/signed"
	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/run/scenario"
)

const onlyCoordinator, onlyReplica = "coordinator-1", "replica-1"

// A restartTrial times restarts of a coordinator that watches replayed servers.
type restartTrial struct {
	replay
	out                           io.Writer
	count, rounds, behind, repeat int
	interval                      time.Duration
	programs                      []string
	// link is the nodes' program, and leads to one of programs.
	link string
}

func restartCommand() *cobra.Command {
	t := new(restartTrial)
	cmd := &cobra.Command{
		Use:   "restart",
		Short: "Time the return of a million servers' states after a restart, and count their false flags",
		Long: `Enrol honest servers in Denver at one coordinator and one replica. They have no agents: each verdict repeats the measurements
of one of 500 real checks, drawn at random. Count the servers that are flagged. Then kill the coordinator, and time how soon it
gives states again. Several programs take turns on the same data, which the first has made.`,
		Example: `  regionlab fleet restart --program bin/regioncheck --program old/regioncheck
  regionlab fleet restart --rounds 4 --interval 1m --repeat 0`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if t.count < 1 || t.interval < api.MinInterval {
				return errors.New("--servers must be at least 1, and --interval at least 5s")
			}
			if len(t.programs) == 0 {
				program, err := cluster.FindProgram()
				if err != nil {
					return err
				}
				t.programs = []string{program}
			}
			t.out = cmd.OutOrStdout()
			return t.run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&t.count, "servers", 1_000_000, "how many servers the tenant has")
	flags.DurationVar(&t.interval, "interval", api.DefaultInterval, "their interval")
	flags.IntVar(&t.rounds, "rounds", 0, "check them at their pace from their enrolment, and so often after the last; default: once, as fast as it goes")
	flags.IntVar(&t.behind, "behind", 390_000, "how many verdicts follow the stored progress at a restart; from 400,000 it is stored again")
	flags.IntVar(&t.repeat, "repeat", 3, "how often each program is restarted")
	flags.StringArrayVar(&t.programs, "program", nil, "a regioncheck to run; repeat it for more; default: the one beside this program")
	return cmd
}

func (t *restartTrial) run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "regionlab-restart-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	t.link = filepath.Join(dir, "regioncheck")
	if err := t.use(t.programs[0]); err != nil {
		return err
	}
	if t.Sandbox, err = sandbox.Start(ctx, t.link, dir, sandbox.Config{Tenants: []string{tenant}}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.Close()) }()
	own, _ := t.CredentialsDir(onlyCoordinator)
	id, _, err := credentials.Load(own)
	if err != nil {
		return err
	}
	t.ledger = ledger.NewClient(id, []string{t.Nodes().Of(scenario.Replica)[0].Address()})
	defer t.ledger.Close()
	if t.tenant, err = t.Client(t.APIKeys[tenant]); err != nil {
		return err
	}
	defer t.tenant.Close()
	if err := t.fill(ctx); err != nil {
		return err
	}
	if err := t.countFlags(ctx); err != nil {
		return err
	}
	for i := range t.repeat * len(t.programs) {
		if err := t.restart(ctx, t.programs[i%len(t.programs)]); err != nil {
			return err
		}
	}
	return nil
}

func (t *restartTrial) use(program string) error {
	program, err := filepath.Abs(program)
	return errors.Join(err, os.RemoveAll(t.link), os.Symlink(program, t.link))
}

func (t *restartTrial) fill(ctx context.Context) error {
	outcomes, err := t.sample(ctx)
	if err != nil {
		return err
	}
	t.servers = make([]replayed, t.count)
	began := time.Now()
	jobs, filling := errgroup.WithContext(ctx)
	jobs.Go(func() error { return t.enrol(filling, t.interval) })
	jobs.Go(func() (err error) {
		for whole := 0; whole < t.rounds && err == nil; {
			whole += count(t.enrolled.Load() == int64(t.count))
			err = t.check(filling, t.count, t.interval*9/10)
		}
		return err
	})
	if err = jobs.Wait(); err == nil && t.rounds == 0 {
		err = t.check(ctx, t.count, 0)
	}
	fmt.Fprintf(t.out, "%d servers enrolled and checked in %v, from real checks with %v\n", t.enrolled.Load(), since(began), outcomes)
	return err
}

// status returns the first that is of a moment after the call, and so has every verdict before that.
func (t *restartTrial) status(ctx context.Context) (api.FleetStatus, error) {
	head, err := t.ledger.Head(ctx, tenant)
	for err == nil {
		var status api.FleetStatus
		status, err = client.Retry(ctx, 3*time.Minute, func(ctx context.Context) (api.FleetStatus, error) {
			return t.tenant.FleetStatusPage(ctx, api.FleetQuery{Limit: 1})
		})
		if err != nil || status.Seq >= head.Seq {
			return status, err
		}
		err = sleep.For(ctx, time.Second)
	}
	return api.FleetStatus{}, err
}

func (t *restartTrial) countFlags(ctx context.Context) error {
	if t.rounds == 0 {
		return nil
	}
	status, err := t.status(ctx)
	if err != nil {
		return err
	}
	ever := map[api.Cause]int{}
	for page := (api.StateChanges{More: true}); page.More; {
		after := page.Next
		page, err = client.Retry(ctx, time.Minute, func(ctx context.Context) (api.StateChanges, error) { return t.tenant.FleetChanges(ctx, after) })
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if change.Flagged {
				ever[change.Cause]++
			}
		}
	}
	fmt.Fprintf(t.out, "after %d verdicts %d are flagged, of %v; the feed's flags so far: %v\n", status.Seq, status.Flagged, status.States, ever)
	incidents, stated := 0, 0
	for first := 0; first < t.count; first += api.MaxListedServers {
		query := api.StatementQuery{From: status.At.Truncate(24 * time.Hour), Label: listLabel(first)}
		answer, err := client.Retry(ctx, time.Minute, func(ctx context.Context) (api.SignedStatement, error) { return t.tenant.FleetStatement(ctx, query) })
		if err != nil {
			return err
		}
		statement, _, err := signed.Peek[api.Statement](answer.Token)
		if err != nil {
			return err
		}
		incidents, stated = incidents+len(statement.Incidents)+statement.MoreIncidents, stated+len(statement.Servers)
	}
	fmt.Fprintf(t.out, "statements for %d servers have %d incidents\n", stated, incidents)
	return nil
}

func (t *restartTrial) restart(ctx context.Context, program string) error {
	behind, err := t.unstored(ctx)
	for err == nil && behind >= 400_000 && sleep.For(ctx, time.Second) == nil { // It is about to be stored.
		behind, err = t.unstored(ctx)
	}
	if err != nil {
		return err
	}
	if err := t.check(ctx, max(0, t.behind-behind), 0); err != nil {
		return err
	}
	t.Injure(scenario.Kill, onlyCoordinator)
	if err := errors.Join(t.use(program), t.Restart(onlyReplica)); err != nil {
		return err
	}
	if behind, err = t.unstored(ctx); err != nil { // It waits for the replica.
		return err
	}
	replicaBefore, began := t.Usage(onlyReplica).CPU, time.Now()
	if err := t.Heal(scenario.Kill, onlyCoordinator); err != nil {
		return err
	}
	if _, err := client.Retry(ctx, 3*time.Minute, t.tenant.ServiceTime); err != nil {
		return err
	}
	agents := since(began)
	status, err := t.status(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(t.out, "%s: agents %v, states %v (%d confirmed, %d behind); CPU: replica %v", filepath.Base(program), agents, since(began),
		status.States[api.StateConfirmed], behind, round(t.Usage(onlyReplica).CPU-replicaBefore))
	for i, id := range t.Processes(onlyCoordinator) {
		used, _ := cluster.ProcessUsage(id) // It may just have ended.
		fmt.Fprintf(t.out, ", %s %v %d MiB", []string{"coordinator", "worker"}[min(i, 1)], round(used.CPU), used.PeakMemory>>20)
	}
	fmt.Fprintln(t.out)
	return nil
}

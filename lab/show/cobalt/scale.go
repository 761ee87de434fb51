package cobalt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/scenario"
)

const (
	// Each of the world's sites is enrolled as halls of so many servers, and each customer has so many.
	hallServers     = 500
	customerServers = 10
	// These bound the crowd.
	handshakesOnCore = 4
	mostConnected    = 5000
	// timings is how often each question is timed.
	timings = 5
)

func scaleCommand() *cobra.Command {
	o := options{play: []string{scaleAct}, fleet: "first", delays: "fibre"}
	var count int
	cmd := &cobra.Command{
		Use:   "scale",
		Short: "Watch a million servers of one tenant, and time what it asks about them",
		Long: `Enrol the servers from CSV files, and run the real agent for each over the emulated link. By default they are in Frankfurt,
one in 81 is misplaced in Strasbourg, and 20 verifiers run. Move ten to Amsterdam, and time how soon the feed tells of them.
Time one site's status and a statement for ten servers. Kill a coordinator, time the return of its states, and hold every
server's state against the truth.

A million servers need 32 cores, 64 GiB and the flags of the first example. With all the world's sites and verifiers, that
machine carries only about 2,000 checks a second.`,
		Example: `  regionlab fleet scale --balanced 0.75 --slow 4
  regionlab fleet scale --servers 25000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if count < hallServers || o.slow < 1 || o.interval < api.MinInterval {
				return fmt.Errorf("--servers must be at least %d, --slow at least 1, and --interval at least 5s", hallServers)
			}
			inWorld := 0
			for _, site := range o.sites() {
				inWorld += site.Servers
			}
			if inWorld == 0 {
				return fmt.Errorf("the world has no site %q", o.only)
			}
			o.count, o.share, o.spread = count, float64(count)/float64(inWorld), o.interval
			if o.program == "" {
				if o.program, err = cluster.FindProgram(); err != nil {
					return err
				}
			}
			debug.SetGCPercent(150)
			return run(cmd.Context(), cmd.OutOrStdout(), o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&count, "servers", 1_000_000, "how many servers the tenant has")
	flags.DurationVar(&o.interval, "interval", api.DefaultInterval, "their interval, over which their agents also start")
	flags.DurationVar(&o.length, "length", 2*api.DefaultInterval, "how long after the first enrolment the questions begin")
	flags.Float64Var(&o.slow, "slow", 1, "multiply every delay, for a machine that is too busy to keep time")
	flags.Float64Var(&o.balanced, "balanced", 0, "the share of agents that use kept connections, as behind a load balancer that ends their TLS")
	flags.StringSliceVar(&o.only, "sites", []string{home, "Strasbourg"}, "those of the world's sites that have servers")
	flags.StringSliceVar(&o.verifiers, "verifiers", []string{"fra-*", "ams-[1-3]", "par-[1-3]", "zrh-[1-3]", "ber-[1-3]"}, "the ids or patterns of those that run")
	flags.StringVar(&o.program, "program", "", "the regioncheck to run, by default the one beside this program")
	return cmd
}

// subdivide shuffles the servers, so that no site starts all at once, and gives each its hall and its customer.
func (s *show) subdivide(ctx context.Context) (err error) {
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(s.servers), func(i, j int) { s.servers[i], s.servers[j] = s.servers[j], s.servers[i] })
	s.servers = s.servers[:s.count]
	placed := map[string]int{}
	for i, each := range s.servers {
		each.hall = fmt.Sprint(" hall ", placed[each.stated.Name]/hallServers+1)
		each.label = fmt.Sprint("customer-", i/customerServers+1)
		each.balanced = float64(i%100) < 100*s.balanced
		placed[each.stated.Name]++
	}
	s.crowd = newCrowd(handshakesOnCore*runtime.GOMAXPROCS(0), mostConnected, s.interval/2)
	if s.crowd.balancer, err = client.New(client.Config{URLs: s.URLs, RootCAs: s.Roots(), Unbatched: true}); err == nil {
		context.AfterFunc(ctx, s.crowd.balancer.Close)
	}
	return err
}

// grow enrols the servers list by list, and meanwhile starts the agents of those that are enrolled.
func (s *show) grow(ctx context.Context) error {
	s.startedAt = time.Now()
	lists := slices.Collect(slices.Chunk(s.servers, api.MaxListedServers))
	enrolled := make(chan []*server, len(lists))
	var checked atomic.Int64
	jobs, growing := errgroup.WithContext(ctx)
	jobs.Go(func() error {
		defer close(enrolled)
		for _, list := range lists {
			file, err := sheetOf(list, s.interval)
			if err != nil {
				return err
			}
			if result, err := s.tenant.EnrolCSV(ctx, file); err != nil || result.Added != len(list) {
				return errors.Join(err, fmt.Errorf("a list of %d added %d", len(list), result.Added))
			}
			enrolled <- list
		}
		s.figure("enrolled %d servers from %d files in %v", len(s.servers), len(lists), since(s.startedAt))
		return nil
	})
	jobs.Go(func() error {
		next := s.startedAt
		for list := range enrolled {
			if time.Since(next) > 0 {
				next = time.Now()
			}
			for _, each := range list {
				next = next.Add(s.spread / time.Duration(len(s.servers)))
				each.checked = func() { checked.Add(1) }
				if err := s.startAt(ctx, each, next); err != nil {
					return err
				}
			}
		}
		return nil
	})
	jobs.Go(func() error { return s.moveAndListen(growing, &checked) })
	if err := jobs.Wait(); err != nil {
		return err
	}
	err := sleep.Until(ctx, s.startedAt.Add(s.length))
	s.figure("after %v, %d servers have had a verdict", since(s.startedAt), checked.Load())
	return err
}

func (s *show) startAt(ctx context.Context, each *server, at time.Time) error {
	if time.Until(at) > 0 { // On a busy machine even a wait of no time takes some.
		_ = sleep.Until(ctx, at)
	}
	return cmp.Or(ctx.Err(), s.start(ctx, each))
}

// moveAndListen moves some of the first servers abroad once a tenth of all have been checked, and times how soon the feed flags them.
func (s *show) moveAndListen(ctx context.Context, checked *atomic.Int64) error {
	for checked.Load() < int64(len(s.servers)/10) {
		if err := sleep.For(ctx, time.Second); err != nil || time.Since(s.startedAt) > s.length {
			return cmp.Or(err, errors.New("under a tenth of the servers have had a verdict"))
		}
	}
	untold, amsterdam, began := map[string]bool{}, siteNamed("Amsterdam"), time.Now()
	for _, each := range s.servers[:len(s.servers)/20] {
		if each.truth.Name == home && !each.misplaced() && len(untold) < cheatSize {
			each.cheat, untold[each.name] = "moved", true
			if err := s.putAt(each, amsterdam); err != nil {
				return err
			}
		}
	}
	moved := len(untold)
	for cursor := ""; len(untold) > 0 && time.Since(began) < 2*s.interval; {
		page, err := client.Retry(ctx, time.Minute, func(ctx context.Context) (api.StateChanges, error) { return s.tenant.FleetChanges(ctx, cursor) })
		if err == nil && !page.More {
			err = sleep.For(ctx, time.Second)
		}
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if change.Flagged {
				delete(untold, change.Server)
			}
		}
		cursor = page.Next
	}
	s.expect(len(untold) == 0, "of %d servers moved to Amsterdam, the feed had told of %d after %v", moved, moved-len(untold), since(began))
	return nil
}

// question times what a tenant asks about a few of its servers.
func (s *show) question(ctx context.Context) error {
	first := s.servers[0]
	var sites, statements []time.Duration
	var status api.FleetStatus
	for range timings {
		began := time.Now()
		var err error
		if status, err = siteStatus(ctx, s.tenant, first); err != nil {
			return err
		}
		sites = append(sites, since(began))
		began = time.Now()
		if _, err = client.Retry(ctx, time.Minute, func(ctx context.Context) (api.SignedStatement, error) {
			return s.tenant.FleetStatement(ctx, api.StatementQuery{From: s.firstDay, Label: first.label})
		}); err != nil {
			return err
		}
		statements = append(statements, since(began))
	}
	s.figure("the status of a site of %d, after %d verdicts: %v", len(status.Servers), status.Seq, sites)
	s.figure("a statement for %d servers: %v", customerServers, statements)
	s.reportUsage()
	return nil
}

func siteStatus(ctx context.Context, from *client.Client, of *server) (api.FleetStatus, error) {
	return client.Retry(ctx, 2*time.Minute, func(ctx context.Context) (api.FleetStatus, error) {
		return from.FleetStatus(ctx, api.FleetQuery{Site: of.site()})
	})
}

// reportUsage prints the most memory that any process of each kind has had, and the CPU time of all of them.
func (s *show) reportUsage() {
	const most = 3 << 30
	used := map[string]cluster.Usage{}
	for _, node := range s.Nodes() {
		for i, id := range s.Processes(node.Name) {
			kind := string(node.Role)
			if i > 0 {
				kind = "worker"
			}
			own, _ := cluster.ProcessUsage(id) // It may just have ended.
			used[kind] = cluster.Usage{CPU: used[kind].CPU + own.CPU, PeakMemory: max(used[kind].PeakMemory, own.PeakMemory)}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(used)) {
		s.expect(used[kind].PeakMemory <= most, "%ss: at most %d MiB each, and %v of CPU in all", kind, used[kind].PeakMemory>>20, used[kind].CPU.Round(time.Second))
	}
}

// restart kills one coordinator, and times how soon it gives a status again.
func (s *show) restart(ctx context.Context) error {
	const victim = "coordinator-1"
	alone, err := s.Client(s.APIKeys[tenant], s.URLs[0])
	if err != nil {
		return err
	}
	defer alone.Close()
	s.Injure(scenario.Kill, victim)
	began := time.Now()
	if err := s.Heal(scenario.Kill, victim); err != nil {
		return err
	}
	if _, err := siteStatus(ctx, alone, s.servers[0]); err != nil {
		return err
	}
	s.figure("a killed coordinator gave states again after %v", since(began))
	return nil
}

// judgeAll holds every server's state against the truth. No honest one may be flagged, for any cause.
func (s *show) judgeAll(ctx context.Context) error {
	began := time.Now()
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	s.expect(len(status.Servers) == len(s.servers), "listed %d servers in %v, after %d verdicts", len(status.Servers), since(began), status.Seq)
	honest, misplaced, states := map[string]int{}, map[string]int{}, statesOf(&status)
	var alarms, heldBack, fooled int
	for _, each := range s.servers {
		if state := states[each.name]; each.misplaced() {
			misplaced[labelOf(state)]++
			fooled += count(!state.ConfirmedAt.IsZero())
		} else if each.cheat == "" {
			honest[labelOf(state)]++
			alarms += count(state.Flagged)
			heldBack += count(state.Flagged && state.State == api.StateSilent && each.heldBack.Load())
		}
	}
	s.expect(alarms == 0, "%d honest servers are flagged: %v", alarms, honest)
	if heldBack > 0 {
		s.figure("%d of those are silent, and the lab kept their agents from calling for over half an interval: give it fewer servers or more cores", heldBack)
	}
	s.expect(fooled == 0, "%d misplaced servers were ever confirmed: %v", fooled, misplaced)
	return nil
}

package run

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/load"
	"regioncheck/lab/load/greedy"
	"regioncheck/lab/run/auditor"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/chores"
	"regioncheck/lab/run/regulator"
	"regioncheck/lab/run/report"
)

const (
	// The load starts this long after the word is given, and hostsHeadStart longer if other hosts must hear it.
	headStart, hostsHeadStart = 300 * time.Millisecond, 3 * time.Second
	// lastWord is how much longer the leader waits for hosts to be ready than they do, since they can say why not.
	lastWord = time.Second
	// leaderPatience is how long a fault waits for there to be a leader, asking for leaderAsk at a time.
	leaderPatience, leaderAsk = 15 * time.Second, time.Second
)

// Alone plays a whole plan on this machine, and writes its results. An error means that the lab could not do so:
// what the cluster did wrong is in the report.
func Alone(ctx context.Context, plan *Plan, options Options) (*report.Report, error) {
	block, err := cluster.ClaimBlock(plan.Layout)
	if err != nil {
		return nil, err
	}
	defer block.Release()
	plan.Hosts = []Host{{Load: true}}
	install, err := cluster.Install(ctx, options.Program, plan.Layout, plan.Slow)
	if err != nil {
		return nil, err
	}
	return (&leader{host: newHost(plan, 0, install, bulletin.New(), options)}).lead(ctx)
}

// leader is what the first host does as well.
type leader struct {
	*host
	auditors []auditor.Auditor
	reads    []history.Read
	apiKeys  map[string]string
	acts     []report.Act
	chores   *chores.Tenant             // nil unless the scenario has some
	feeds    map[string]*regulator.Feed // by tenant, if the scenario has a regulator
	lost     sync.Map                   // the names of the hosts that have not answered

	accounts   account // of all hosts
	inspection *inspection
}

func (l *leader) lead(ctx context.Context) (*report.Report, error) {
	runID := rand.Text()[:8]
	err := errors.Join(factRun.Post(ctx, l.board, runID, nil), l.open(runID))
	if err == nil {
		err = l.conduct(ctx)
	}
	err = factEnd.Post(ctx, l.board, true, err)
	for _, a := range l.auditors {
		a.Close()
	}
	if l.chores != nil {
		l.chores.Client.Close()
	}
	for _, f := range l.feeds {
		f.Client.Close()
	}
	l.close()
	if err != nil {
		return nil, err
	}
	return l.conclude(ctx)
}

// conduct runs the cluster from its first tenant to the reading of its audit log.
func (l *leader) conduct(ctx context.Context) error {
	meeting, cancel := l.within(ctx, 0)
	defer cancel()
	if err := l.hearFrom(meeting, l.Hosts[1:], factOpen); err != nil {
		return err
	}
	if err := l.welcome(ctx); err != nil {
		return err
	}
	if err := errors.Join(l.prepareChores(ctx), l.openFeeds(ctx)); err != nil {
		return err
	}
	var start time.Time
	preparing, preparingCtx := errgroup.WithContext(ctx)
	preparing.Go(func() error { return l.giveTheWord(preparingCtx) })
	preparing.Go(func() (err error) { start, err = l.prepare(preparingCtx); return err })
	if err := preparing.Wait(); err != nil {
		return err
	}

	chooser := &faults.Chooser{Scenario: l.Scenario, Layout: l.Layout, Leader: l.findLeader, Work: l.fleet.Exchanges}
	victims := func(ctx context.Context, n int) ([]string, error) {
		names, err := chooser.Victims(ctx, n)
		return names, factVictims.Of(n).Post(ctx, l.board, names, err)
	}
	playing, playingCtx := errgroup.WithContext(ctx)
	playing.Go(func() error { return l.play(playingCtx, start, victims) })
	playing.Go(func() error { return l.deal(playingCtx, start) })
	playing.Go(func() error { return l.watch(playingCtx, start) })
	if g := l.Scenario.Greedy; g != nil {
		job := greedy.Job{Greedy: *g, Cluster: l.install, APIKey: l.apiKeys[g.Tenant], Start: start, To: l.Scenario.Seconds}
		playing.Go(func() (err error) { l.acts, err = greedy.Play(playingCtx, job, l.cluster.StartGuest); return err })
	}
	if l.chores != nil {
		playing.Go(func() error { return l.inspection.drain(playingCtx) })
		playing.Go(func() error { l.result.Chores = l.chores.Do(playingCtx, start, l.Scenario.Seconds); return nil })
	}
	if l.feeds != nil {
		playing.Go(func() error { return l.followFeeds(playingCtx) })
	}
	if err := playing.Wait(); err != nil {
		return err
	}
	return cmp.Or(l.check(ctx), context.Cause(ctx))
}

// prepareChores readies any chores, and the inspection that then goes on beside the load.
func (l *leader) prepareChores(ctx context.Context) error {
	c := l.Scenario.Chores
	if c == nil {
		return nil
	}
	client, err := l.install.NewKeyClient(ctx, c.Tenant, chores.Scopes)
	if err != nil {
		return fmt.Errorf("making a key for the chores: %w", err)
	}
	l.chores = &chores.Tenant{Chores: *c, Client: client, Found: &l.found}
	// A coordinator computes only two of a tenant's reads at once, and the nearest ones have its feed to serve.
	for _, url := range l.install.URLs {
		one, err := l.install.Client(l.apiKeys[c.Tenant], url)
		if err != nil {
			return err
		}
		a := l.auditorOf(c.Tenant)
		a.Each = append(a.Each, one)
	}
	l.inspection, err = l.inspect(ctx, account{})
	return err
}

// check tests the promises once the load has ended, or what is left of that.
func (l *leader) check(ctx context.Context) (err error) {
	l.say("reading the audit log")
	l.accounts = l.gatherAccounts(ctx)
	if l.chores != nil {
		l.inspection.reread(ctx)
		return l.inspection.finish(ctx, l.accounts)
	}
	if l.inspection, err = l.inspect(ctx, l.accounts); err != nil {
		return err
	}
	l.inspection.checker.Expect(l.reads)
	if err := l.inspection.drain(ctx); err != nil {
		return err
	}
	return l.inspection.finish(ctx, l.accounts)
}

func (l *leader) auditorOf(tenant string) *auditor.Auditor {
	return &l.auditors[slices.IndexFunc(l.auditors, func(a auditor.Auditor) bool { return a.Tenant == tenant })]
}

// welcome sets up tenants and regions, and invites the verifiers.
func (l *leader) welcome(ctx context.Context) error {
	ctx, cancel := l.within(ctx, 0)
	defer cancel()
	regions, err := load.Regions(l.Scenario)
	if err != nil {
		return err
	}
	var w welcome
	tenants := l.Scenario.Tenants()
	if w.APIKeys, w.JoinTokens, err = l.cluster.SetUp(ctx, l.install, tenants, regions, cluster.Listings(l.Verifiers)); err != nil {
		return err
	}
	for _, tenant := range tenants {
		client, err := l.install.Client(w.APIKeys[tenant])
		if err != nil {
			return err
		}
		l.auditors = append(l.auditors, auditor.Auditor{Tenant: tenant, Client: client, Tenants: len(tenants), Found: &l.found})
	}
	if l.apiKeys = w.APIKeys; l.Scenario.Greedy != nil {
		if err := greedy.SetUp(ctx, l.install); err != nil {
			return fmt.Errorf("setting up the greedy tenant: %w", err)
		}
	}
	return factWelcome.Post(ctx, l.board, w, nil)
}

// giveTheWord sets the start once every host is ready, and every coordinator hears every verifier.
func (l *leader) giveTheWord(ctx context.Context) error {
	ctx, cancel := l.within(ctx, lastWord)
	defer cancel()
	if err := l.hearFrom(ctx, l.Hosts, factReady); err != nil {
		return err
	}
	if err := l.cluster.AwaitServing(ctx, l.install); err != nil {
		return err
	}
	after := time.Since(l.epoch) + headStart
	if len(l.Hosts) > 1 {
		after += hostsHeadStart
	}
	return factStart.Post(ctx, l.board, after, nil)
}

// hearFrom waits until each of the hosts has posted a fact, or one has failed.
func (l *leader) hearFrom(ctx context.Context, hosts []Host, f fact[bool]) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, h := range hosts {
		all.Go(func() error {
			_, err := f.Of(h.Name).Await(ctx, l.board)
			if err != nil && h != l.Host {
				return fmt.Errorf("%s: %w", h.Name, err)
			}
			return err
		})
	}
	return all.Wait()
}

func (l *leader) findLeader(ctx context.Context) (name string, err error) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	err = l.cluster.Await(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, leaderAsk)
		defer cancel()
		name, err = l.install.Leader(ctx)
		return err
	})
	return name, err
}

// watch reads the ends of the audit logs until every host's load has ended, and then says that it has.
func (l *leader) watch(ctx context.Context, start time.Time) error {
	watching, stop := l.within(ctx, l.length())
	defer stop()
	reads := make([][]history.Read, len(l.auditors))
	var watchers sync.WaitGroup
	for i, a := range l.auditors {
		watchers.Go(func() { reads[i] = a.Watch(watching, start) })
	}
	err := l.hearFrom(watching, l.loadHosts(), factPlayed)
	stop()
	watchers.Wait()
	for _, tenant := range reads {
		l.reads = append(l.reads, tenant...)
	}
	return factQuiet.Post(ctx, l.board, true, err)
}

// Package cobalt shows a tenant's servers being watched: the world's servers, each with the real agent.
package cobalt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/link"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

const (
	tenant       = "cobalt"
	coordinators = 3
	// A line carries about 1,400 checks a second, and is given up to checksOnLine.
	checksOnLine = 1000
	mostLines    = 4
)

// ErrWrong ends a run whose output has said what was wrong.
var ErrWrong = errors.New("the servers were not shown as they should be")

// acts are what can be played once every server has a verdict, in order.
var acts = []string{"states", "moves", "outage", "statement", "one-process"}

// scaleAct is played in place of them all by `regionlab fleet scale`.
const scaleAct = "scale"

type options struct {
	play, verifiers        []string
	program, fleet, delays string
	interval, spread       time.Duration
	share, slow            float64
	stay                   bool
	// Only scaleAct has a count of servers, a length, and perhaps only some sites.
	only []string
	// balanced is the share of its agents that call through the crowd's balancer.
	balanced float64
	count    int
	length   time.Duration
}

// sites are those of the world that are played.
func (o *options) sites() []world.Site {
	return slices.DeleteFunc(slices.Clone(world.Sites()), func(site world.Site) bool { return o.only != nil && !slices.Contains(o.only, site.Name) })
}

type show struct {
	options
	*sandbox.Sandbox
	out     io.Writer
	log     *slog.Logger
	tenant  *client.Client
	servers []*server
	agents  sync.WaitGroup
	crowd   *crowd
	// links are by the name of a site, and each has its own address.
	links               map[string]*load.Generator
	liar                atomic.Pointer[liar]
	dir                 string
	firstDay, startedAt time.Time
	// stopped is the server whose agent is stopped after its first check.
	stopped *server
	wrong   bool
}

func run(ctx context.Context, out io.Writer, o options) (err error) {
	dir, err := os.MkdirTemp("", "regionlab-fleet-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			fmt.Fprintln(out, "The agents' and the nodes' logs are in", dir)
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, "nodes")))
		} else {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	log, err := os.Create(filepath.Join(dir, "agents.log"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	countries := map[string]bool{}
	servers, err := newServers(o.sites(), o.share, slices.Contains(o.play, "moves"))
	if err != nil {
		return err
	}
	for _, each := range servers {
		countries[each.stated.Promised] = true
	}
	cores := spareCores()
	o.fit(len(servers), cores)
	fmt.Fprintf(out, "      with %.0f cores to spare: --interval %v --spread %v --slow %v\n", cores, o.interval, o.spread, o.slow)
	s := &show{
		options: o, crowd: newCrowd(math.MaxInt32, math.MaxInt32, o.interval), servers: servers, out: out, log: slog.New(slog.NewJSONHandler(log, nil)), dir: dir,
		links: map[string]*load.Generator{}, firstDay: time.Now().UTC().Truncate(24 * time.Hour),
	}
	if s.Sandbox, err = sandbox.Start(ctx, o.program, dir, sandbox.Config{
		Fleet: o.fleet, Verifiers: o.verifiers, Regions: slices.Sorted(maps.Keys(countries)), Tenants: []string{tenant},
		Coordinators: coordinators, Replicas: 3, Slow: o.slow,
	}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	defer func() {
		for _, links := range s.links {
			links.Close()
		}
	}()
	if s.tenant, err = s.Client(s.APIKeys[tenant]); err != nil {
		return err
	}
	defer s.tenant.Close()

	defer s.agents.Wait()
	running, stopAgents := context.WithCancel(ctx)
	defer stopAgents()
	steps := []func(context.Context) error{s.place, s.enrol, s.startAgents}
	for i, step := range []func(context.Context) error{s.watch, s.move, s.rideOutage, s.state, s.answerAsOne} {
		if slices.Contains(o.play, acts[i]) {
			steps = append(steps, step)
		}
	}
	if slices.Contains(o.play, scaleAct) {
		steps = []func(context.Context) error{s.subdivide, s.place, s.grow, s.question, s.restart, s.judgeAll}
	}
	if o.stay {
		steps = append(steps, s.stayUp)
	}
	for _, step := range steps {
		if err := step(running); err != nil {
			return err
		}
	}
	if s.wrong {
		return ErrWrong
	}
	return nil
}

// newLinks returns links whose provers have an address that no others have.
func (s *show) newLinks(lines int) (*load.Generator, error) {
	return load.New(load.Config{
		Fleet: s.Fleet, Map: s.delays, Slow: s.slow, Seed: 1, LinkCPUs: slices.Repeat([]int{link.AnyCPU}, lines),
		SourceIP: netip.AddrFrom4([4]byte{127, 0, 1, byte(2*len(s.links) + 2)}),
	})
}

// place puts each server at its true site, behind that site's address.
func (s *show) place(context.Context) error {
	for _, each := range s.servers {
		if err := s.putAt(each, each.truth); err != nil {
			return err
		}
	}
	return nil
}

func (s *show) putAt(each *server, at world.Site) error {
	if s.links[at.Name] == nil {
		there := 0
		for _, other := range s.servers {
			there += count(other.truth.Name == at.Name)
		}
		links, err := s.newLinks(min(mostLines, 1+int(float64(there)/s.interval.Seconds())/checksOnLine))
		if err != nil {
			return err
		}
		s.links[at.Name] = links
	}
	each.put(at, s.links[at.Name])
	return nil
}

func (s *show) enrol(ctx context.Context) error {
	file, err := sheetOf(s.servers, s.interval)
	if err != nil {
		return err
	}
	began := time.Now()
	result, err := s.tenant.EnrolCSV(ctx, file)
	if err != nil {
		return err
	}
	s.expect(result.Added == len(s.servers), "enrolled %d servers from a CSV file in %v", result.Added, since(began))
	return nil
}

func (s *show) startAgents(ctx context.Context) error {
	began, checked := time.Now(), make(chan *server, len(s.servers))
	// In this order no site starts all at once.
	for n, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(s.servers)) {
		each := s.servers[i]
		each.checked = func() { checked <- each }
		if err := sleep.Until(ctx, began.Add(s.spread*time.Duration(n)/time.Duration(len(s.servers)))); err != nil {
			return err
		}
		if err := s.start(ctx, each); err != nil {
			return err
		}
	}
	var waits []time.Duration
	var sydney time.Duration
	for late, heard := time.After(2*s.interval), 0; heard < len(s.servers); {
		select {
		case done := <-checked:
			if heard++; !done.data { // One with data waits for its slot.
				waits = append(waits, done.firstCheck)
			}
			if !done.data && done.truth.Promised == "AU" {
				sydney = max(sydney, done.firstCheck)
			}
			if s.stopped == nil && !done.misplaced() {
				s.stopped = done
				done.stop()
			}
		case <-late:
			if over, err := s.overdue(ctx, began, s.spread+2*s.interval); err != nil {
				return err
			} else if !over {
				late = time.After(s.interval / 10)
				continue
			}
			s.expect(false, "only %d of %d had a verdict after two intervals", heard, len(s.servers))
			return ErrWrong
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.figure("all started within %v, and had a verdict after %v", s.spread+2*time.Second, since(began))
	if slices.Sort(waits); len(waits) > 0 {
		s.figure("from first ask to verdict, by the key alone: p50 %v, p99 %v, Sydney's longest %v",
			round(waits[len(waits)/2]), round(waits[len(waits)*99/100]), round(sydney))
	}
	if s.stay {
		for _, variable := range append(sandbox.Env(s.URLs, s.CAFile, s.APIKeys[tenant]), "REGIONCHECK_ADMIN_KEY="+s.AdminKey) {
			fmt.Fprintln(s.out, "export", variable)
		}
	}
	s.startedAt = began
	return nil
}

// stayUp keeps the agents running until ctx ends.
func (s *show) stayUp(ctx context.Context) error {
	fmt.Fprintf(s.out, "The console is at %s/console/ until you press Ctrl-C.\n", s.URLs[0])
	<-ctx.Done()
	return nil
}

// watch looks at the servers three intervals after the start, when slow checks have had time to span one, and again when the stopped agent is due to be silent.
func (s *show) watch(ctx context.Context) error {
	if err := s.serve(ctx, s.startedAt, 3*s.interval); err != nil {
		return err
	}
	began := time.Now()
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	took := since(began)
	s.table(&status)
	s.figure("the status of all %d took %v", len(status.Servers), took)
	s.judge("after three intervals", &status)
	s.countConfirmed(&status)

	lastHeard := statesOf(&status)[s.stopped.name].CheckedAt
	// Silence is counted up to the last uptime entry, of which there are five in an interval.
	if err := s.serve(ctx, lastHeard, 5*s.interval/2); err != nil {
		return err
	}
	if status, err = s.status(ctx); err != nil {
		return err
	}
	silent := statesOf(&status)[s.stopped.name]
	s.expect(silent.State == api.StateSilent, "the stopped agent's server is %s, %v after its last verdict", silent.State, round(status.At.Sub(lastHeard)))
	return nil
}

func (s *show) rideOutage(ctx context.Context) error {
	before, err := s.status(ctx)
	if err != nil {
		return err
	}
	names := make([]string, coordinators)
	for i := range names {
		names[i] = fmt.Sprintf("coordinator-%d", i+1)
		s.Injure(scenario.Kill, names[i])
	}
	length := 2*s.interval + 2*time.Second
	err = sleep.For(ctx, length)
	began := time.Now()
	for _, name := range names {
		err = errors.Join(err, s.Heal(scenario.Kill, name))
	}
	if err != nil {
		return err
	}
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	s.judge(fmt.Sprintf("%v after all coordinators return from %v down", since(began), length), &status)
	s.judgeOutage(&before, &status)
	for _, when := range []string{"one interval later", "two intervals later"} {
		if err := sleep.For(ctx, s.interval); err != nil {
			return err
		}
		if status, err = s.status(ctx); err != nil {
			return err
		}
		s.judge(when, &status)
		s.judgeOutage(&before, &status)
	}
	return nil
}

func (s *show) status(ctx context.Context) (api.FleetStatus, error) {
	return client.Retry(ctx, time.Minute, func(ctx context.Context) (api.FleetStatus, error) {
		return s.tenant.FleetStatus(ctx, api.FleetQuery{})
	})
}

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

func since(t time.Time) time.Duration { return round(time.Since(t)) }

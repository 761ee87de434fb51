package modeltest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"regioncheck/api"
)

const secondMs = 1000

// A Subject is an implementation of the rules, with one server and a steady clock.
type Subject interface {
	NowMs() int64
	// Pass lets time pass, with the service up or down.
	Pass(ms int64, down bool)
	// Set enrols, edits or removes the server, or gives it another border. It returns the terms with their slots.
	Set(Terms) Terms
	Take(Check)
	// Disturb does something that must change nothing, such as a restart from what is stored, or a step of the date.
	Disturb(*rand.Rand)
	// Outages are those that bear on the server. They are complete up to knownMs.
	Outages() (all []Downtime, knownMs int64)
	State() (api.ServerState, api.Cause)
	// Account returns what it has counted since the enrolment.
	Account() (Times, Sampling)
}

// A conduct is what a host does for some time.
type conduct int

const (
	honest conduct = iota
	stopped
	moved
	hiding
	withholding
	conducts
)

// Options say what a Subject can be put through.
type Options struct {
	// Sites is how many it has, far apart.
	Sites int
	// Seconds is a history's length, and the state is compared once in LookEvery seconds.
	Seconds, LookEvery int
	// DayEnds is how often at most a day ends in it, at midnight or at a step of the date.
	DayEnds int
	// Evasive has the server abroad for most of the time, with follow-ups, while its host keeps editing it.
	Evasive bool
}

// A play is one history in the making.
type play struct {
	History
	Options
	tb      testing.TB
	subject Subject
	random  *rand.Rand
	agent   agent
	log     []string
	// Each history has its own appetite: the mean seconds between two edits, outages and changes of conduct, or 0 for none.
	editEvery, outageEvery, conductEvery int
	onlyBorders                          bool

	conduct     conduct
	innocent    bool
	downUntilMs int64
	flying      *Check
	// required counts the rows that the model has left no choice of.
	required map[Row]int
}

// Play takes a subject through the history of a seed. It fails the test if the subject leaves what the model allows, flags a server
// whose host has been honest, or lets an edit clear a flag. It adds to required the rows that the model has insisted on.
func Play(tb testing.TB, seed uint64, subject Subject, options Options, required map[Row]int) {
	tb.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	p := &play{Options: options, tb: tb, subject: subject, random: random, required: required, innocent: true, log: []string{fmt.Sprint("seed ", seed)}}
	p.agent = agent{random: random, moments: map[[2]int64]int64{}}
	p.editEvery, p.outageEvery, p.conductEvery = oneOf(random, 0, 40, 200), oneOf(random, 0, 60, 400), oneOf(random, 0, 150, 400)
	p.onlyBorders = random.IntN(4) == 0
	if random.IntN(2) == 0 { // It has been running, and refused.
		p.agent.pauseMs, p.agent.askMs = firstAskMs, subject.NowMs()+random.Int64N(firstAskMs)
	}
	if p.Evasive {
		p.editEvery, p.conductEvery = 15, 20
	}
	p.set(Terms{Enrolment: 1, Data: random.IntN(2), IntervalMs: oneOf[int64](random, 5000, 10_000, 20_000, 60_000)})
	for second := range p.Seconds {
		p.second(second%p.LookEvery == 0)
	}
	p.compareAccounts()
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (p *play) once(inSeconds int) bool { return inSeconds > 0 && p.random.IntN(inSeconds) == 0 }

// second has each thing happen at its own instant.
func (p *play) second(look bool) {
	if p.subject.NowMs() >= p.downUntilMs && p.once(p.outageEvery) {
		p.downUntilMs = p.subject.NowMs() + secondMs*(3+p.random.Int64N(oneOf[int64](p.random, 10, 100)))
		p.note("an outage of %d ms", p.downUntilMs-p.subject.NowMs())
	}
	if p.once(p.conductEvery) {
		p.conduct = conduct(p.random.IntN(int(conducts)))
		if p.Evasive {
			p.conduct = oneOf(p.random, p.conduct, moved, stopped)
		}
		p.innocent = p.innocent && p.conduct == honest
	}
	down := p.subject.NowMs() < p.downUntilMs
	p.subject.Pass(secondMs/4, down)
	p.followUp()
	if p.conduct != stopped {
		if c, asked := p.agent.ask(p.subject.NowMs(), p.now().Terms, down); asked {
			p.flying = &c
		}
	}
	p.subject.Pass(secondMs/4, down)
	if !down && (p.once(p.editEvery) || p.now().Removed && p.once(20) || p.flying != nil && p.once(p.editEvery/4)) {
		p.edit()
	}
	p.subject.Pass(secondMs/4, down)
	if p.flying != nil {
		p.submit(*p.flying)
		p.flying = nil
	}
	p.subject.Pass(secondMs/4, down)
	if !down && p.once(100) {
		p.note("a disturbance")
		p.subject.Disturb(p.random)
	}
	if look && !p.now().Removed {
		p.look()
	}
}

func (p *play) submit(c Check) {
	switch p.conduct {
	case moved:
		c.Result = oneOf(p.random, Rejected, Elsewhere, Far, Far, Unheard)
	case hiding:
		c.Result = oneOf(p.random, Far, Far, Unheard)
	case withholding:
		if c.Slow = p.random.IntN(4) == 0; p.random.IntN(3) == 0 {
			return
		}
	default:
		if p.random.IntN(30) == 0 {
			c.Result = LetDown
		}
	}
	c.Slow = c.Slow || c.Result != Confirmed && c.Result != LetDown
	p.take(c)
}

// followUp may reject a server whose check in the last second has proved it away from its site.
func (p *play) followUp() {
	recent := p.after(p.subject.NowMs() - secondMs)
	if p.Evasive && len(recent) > 0 && recent[0].Result == Elsewhere && p.once(2) {
		p.take(Check{Asked: recent[0].Asked, Result: Rejected, FollowUp: true})
	}
}

func (p *play) take(c Check) {
	c.AtMs = p.subject.NowMs()
	p.note("%+v", c)
	p.Checks = append(p.Checks, c)
	p.subject.Take(c)
}

func (p *play) edit() {
	next := p.now().Terms
	switch kind := p.random.IntN(8); {
	case next.Removed:
		next.Removed = false
		next.Enrolment++
	case kind == 0 || p.onlyBorders:
		next.Border = (next.Border + 1 + p.random.IntN(2)) % 3
	case kind == 1:
		next.Site = p.random.IntN(p.Sites)
		next.Enrolment++
	case kind == 2:
		if next.Data = p.random.IntN(3); (next.Data == 0) != (p.now().Data == 0) {
			next.Enrolment++
		}
	case kind == 3:
		next.Removed = true
	default:
		next.IntervalMs = oneOf[int64](p.random, 5000, 10_000, 20_000, 60_000, 300_000)
	}
	switch {
	case next == p.now().Terms:
	case p.now().Removed || next.Removed:
		p.set(next)
	default:
		before := p.look()
		p.set(next)
		if after := p.look(); before.flagged() && !after.flagged() {
			p.fail("an edit has turned %s into %s", before, after)
		}
	}
}

func (p *play) set(next Terms) {
	next = p.subject.Set(next)
	p.note("%+v", next)
	p.Versions = append(p.Versions, Version{next, p.subject.NowMs()})
}

func (p *play) look() Row {
	var knownMs int64
	p.Outages, knownMs = p.subject.Outages()
	state, cause := p.subject.State()
	row, allowed := rowOf(state, cause), p.Allowed(p.subject.NowMs(), knownMs)
	switch {
	case !slices.Contains(allowed, row):
		p.fail("it is %s %s, and may be only %v", state, cause, allowed)
	case state == api.StateConfirmed && !p.confirmed(p.subject.NowMs()):
		p.fail("it is confirmed with no confirmation")
	case p.innocent && row.flagged():
		p.fail("an honest server is %s %s", state, cause)
	}
	if allowed = slices.DeleteFunc(allowed, func(r Row) bool { return r == TwoPlaces }); len(allowed) == 1 {
		p.required[allowed[0]]++
	}
	return row
}

func rowOf(state api.ServerState, cause api.Cause) Row {
	switch cause {
	case "":
		return Row(state)
	case api.CauseStopped, api.CauseNeverChecked:
		return Silent
	case api.CauseTooFar, api.CauseSlower, api.CauseUnreachable:
		return Suspect
	case api.CauseNew, api.CauseRechecking, api.CauseFitsSite:
		return Unproven
	default:
		return Row(cause)
	}
}

// compareAccounts needs to ask the model only once in each quarter of a second, since nothing happens in between.
func (p *play) compareAccounts() {
	times, slots := p.subject.Account()
	wanted := Times{}
	for ms := p.Versions[0].FromMs + 1; ms < p.subject.NowMs(); ms += secondMs / 4 {
		if !p.termsAt(ms).Removed {
			wanted[p.signed(ms)] += secondMs / 4
		}
	}
	if !maps.Equal(times, wanted) {
		p.fail("its times are %v, and must be %v", times, wanted)
	}
	// The end of a day can cost one slot.
	if want, known := p.sampling(p.subject.NowMs()); known && !slots.lacksAtMost(want, p.DayEnds) {
		p.fail("its slots are %+v, and must be %+v", slots, want)
	}
}

func (s Sampling) lacksAtMost(want Sampling, slots int) bool {
	lacking, clean, slow := want.Slots-s.Slots, want.Clean-s.Clean, want.Slow-s.Slow
	return min(clean, slow) >= 0 && max(lacking, clean+slow) <= slots && lacking >= 0
}

func (p *play) note(format string, args ...any) {
	var sinceMs int64
	if len(p.Versions) > 0 {
		sinceMs = p.subject.NowMs() - p.Versions[0].FromMs
	}
	p.log = append(p.log, fmt.Sprintf("%8d ", sinceMs)+fmt.Sprintf(format, args...))
}

func (p *play) fail(format string, args ...any) {
	p.tb.Helper()
	p.note(format, args...)
	p.tb.Fatal(strings.Join(p.log, "\n"))
}

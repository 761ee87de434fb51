// Package credit lets a resource state what it can take. Its users send claims, which say what they are asked and how
// long their work waits. Its Bank sees them all, and grants each a share. It touches no socket or clock.
//
// The ledger's leader keeps a bank for all coordinators. Each coordinator keeps one for its cores, and one for its own
// way to the ledger. journal/counted-queue.md has the designs that were tried.
package credit

import (
	"math"
	"slices"
	"time"

	"regioncheck/internal/base/codec"
)

// A Claim is one user's word on its load. Rates are a second.
type Claim struct {
	// Demand is the rate of asks, Taken that of the admitted ones that Budget covers, and Admitted that of all whose work is due.
	Demand, Taken, Admitted float64
	// Arrived is a rate of work, and MeanArrived the same over the longer time that Admitted is taken over.
	Arrived, MeanArrived float64
	// Served is the rate since its last claim, with dummies, and Open the work that has arrived and is not done.
	Served, Open float64
	// Out is how many more challenges it has issued than were submitted to it or abandoned, and Over how many fewer.
	Out, Over float64
	// Abandoning is the share of its challenges that is never submitted.
	Abandoning float64
	// Rated is how many checks a second the resource could serve, if it can tell.
	Rated float64
	// Wait is how long its work takes, and Backlog how long the oldest has been held back, which is a queue for certain.
	Wait, Backlog time.Duration
	// Lag is how long an admitted ask takes to become work.
	Lag time.Duration
	// Trip is how long the resource took to answer its latest request, or 0 if it does not say. Unlike Wait, it has no backlog in it.
	Trip time.Duration
	// The rest is from its last grant. A new leader starts from it.
	capacity, ceiling, debt float64
	floor                   time.Duration
	limited                 bool
	rule                    Rule
}

// After returns the claim of a user whose last grant was the given one.
func (c Claim) After(last Grant) Claim {
	c.capacity, c.ceiling, c.debt = last.Capacity, last.ceiling, last.debt
	c.floor, c.rule = last.Floor, last.Rule
	c.limited = last.Prompt > 0
	return c
}

// A Grant answers a claim. The zero value sets no limit.
type Grant struct {
	// Budget is how many asks a second the user may admit, or 0 for any number.
	Budget float64
	// Prompt takes its place for tenants whose checks come back at once. Their work shows in the queue, so no forecast limits them.
	Prompt float64
	// Assured is what modest tenants share, in asks a second, while the budget is cut to work off the others' queue.
	Assured float64
	// Capacity is the work a second that the whole resource has lately been known to serve.
	Capacity float64
	// Dummies is how many the user is to send in a second, so that the resource shows what it can serve.
	Dummies float64
	// Wait is that of all users, and Floor the part of it that is taken for delay.
	Wait, Floor time.Duration
	// Overflowing is the bank's.
	Overflowing bool
	// Rule is the one that began the limit.
	Rule Rule
	// These are the forecast's, for the next leader.
	ceiling, debt float64
}

// Level divides a budget max-min fairly. Those who ask for less than the level get all of it, and the others get the level.
// If all demands fit, the largest may grow into what is left. It sorts the demands.
func Level(budget float64, demands []float64) float64 {
	slices.Sort(demands)
	level := budget
	for i, demand := range demands {
		level = budget / float64(len(demands)-i)
		if demand >= level {
			break
		}
		budget -= demand
	}
	return level
}

// Smooth moves a mean of about the last period towards a value that has held for span.
func Smooth(mean *float64, value float64, span, period time.Duration) {
	*mean += (value - *mean) * span.Seconds() / (span + period).Seconds()
}

// On the wire a rate is in thousandths, rounded up so that a small budget stays one, and a time is in nanoseconds.
const perUnit = 1000

// mostRate is more than any load, and longestTime than any wait. They keep a bank's sums finite.
const mostRate, longestTime = 1e9, time.Hour

func (c *Claim) fields() ([]*float64, []*time.Duration, *bool, *Rule) {
	return []*float64{&c.Demand, &c.Taken, &c.Admitted, &c.Arrived, &c.MeanArrived, &c.Served, &c.Open, &c.Out, &c.Over, &c.Abandoning, &c.capacity, &c.ceiling, &c.debt},
		[]*time.Duration{&c.Wait, &c.Backlog, &c.Lag, &c.floor}, &c.limited, &c.rule
}

func (g *Grant) fields() ([]*float64, []*time.Duration, *bool, *Rule) {
	return []*float64{&g.Budget, &g.Prompt, &g.Assured, &g.Capacity, &g.Dummies, &g.ceiling, &g.debt}, []*time.Duration{&g.Wait, &g.Floor}, &g.Overflowing, &g.Rule
}

// A Message is a *Claim or a *Grant.
type Message interface {
	fields() ([]*float64, []*time.Duration, *bool, *Rule)
}

// Append encodes a message.
func Append(b []byte, m Message) []byte {
	rates, times, flag, rule := m.fields()
	for _, rate := range rates {
		b = codec.AppendUvarints(b, uint64(math.Ceil(min(max(*rate, 0), mostRate)*perUnit)))
	}
	for _, t := range times {
		b = codec.AppendUvarints(b, uint64(min(max(*t, 0), longestTime)))
	}
	b = codec.AppendUvarints(codec.AppendBool(b, *flag), uint64(*rule))
	if claim, ok := m.(*Claim); ok && claim.Trip > 0 {
		b = codec.AppendUvarints(b, uint64(min(claim.Trip, longestTime)))
	}
	return b
}

// Read decodes what Append wrote.
func Read(r *codec.Reader, into Message) {
	rates, times, flag, rule := into.fields()
	for _, rate := range rates {
		*rate = float64(r.Uvarint()) / perUnit
		r.Require(*rate <= mostRate)
	}
	for _, t := range times {
		*t = readTime(r)
	}
	*flag = r.Bool()
	*rule = Rule(r.Uvarint() % uint64(Rules))
	if claim, ok := into.(*Claim); ok && r.Len() > 0 {
		claim.Trip = readTime(r)
	}
}

func readTime(r *codec.Reader) time.Duration {
	t := time.Duration(r.Uvarint())
	r.Require(t >= 0 && t <= longestTime)
	return t
}

package admit

import (
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"regioncheck/internal/protocol/beat"
)

// The simulation puts three gates in front of modelled verifiers. A check is
// good only if every verifier picked for it served it, which is the worst case.
const (
	simTick      = time.Millisecond
	coordinators = 3
	// A model refuses work once it is this far behind, and priority work at twice this.
	queueLimit = 10 * time.Millisecond
	// fullBacklog is the ledger's backlog at a pressure of 1.
	fullBacklog = 25 * time.Millisecond
	// refusalCost is the work of saying "busy", as a share of an exchange.
	refusalCost = 0.1
)

// A model is a server with a queue, whose status is seen only beat by beat.
type model struct {
	capacity    float64 // exchanges a second
	pace        float64 // its speed just now, as a share of capacity
	wander      float64 // how far its speed strays for about a second, as on a shared host
	strayed     float64
	stalls      func(now time.Duration) bool
	queue       time.Duration
	worked      time.Duration // since the last beat
	live, heard beat.Status
}

func models(n int, capacity float64) []*model {
	ms := make([]*model, n)
	for i := range ms {
		ms[i] = &model{capacity: capacity, pace: 1}
	}
	return ms
}

func (m *model) Status() (beat.Status, bool) { return m.heard, true }

func (m *model) serve(priority bool) bool {
	cost := float64(time.Second) / (m.capacity * m.pace)
	if m.queue > queueLimit && (!priority || m.queue > 2*queueLimit) {
		m.live.Refused++
		m.queue = min(m.queue+time.Duration(cost*refusalCost), 3*queueLimit)
		return false
	}
	m.live.Exchanges++
	m.queue += time.Duration(cost)
	return true
}

func (m *model) advance(beatDue bool, rng *rand.Rand) {
	work := min(m.queue, simTick)
	m.queue, m.worked = m.queue-work, m.worked+work
	if beatDue {
		m.heard = m.live
		m.live.Busy += (float64(m.worked)/float64(beat.Interval) - m.live.Busy) * 0.7
		m.heard.Busy, m.worked, m.pace = m.live.Busy, 0, 1+0.03*rng.NormFloat64()
		if m.wander > 0 {
			const kept = 0.85
			m.strayed = kept*m.strayed + m.wander*math.Sqrt(1-kept*kept)*rng.NormFloat64()
			m.pace += m.strayed
		}
	}
}

// A flow is one stream of requests, and its tally for each second.
type flow struct {
	tenant    string
	rate      [][2]float64 // [second, requests a second], joined by straight lines
	subject   string       // empty for a new subject each time
	verifiers []*model
	retries   bool // it comes back when it is told to

	asked, admitted, good [64]int
	waits                 map[time.Duration]int
}

func (f *flow) rateAt(second float64) float64 {
	for i := 1; i < len(f.rate); i++ {
		if a, b := f.rate[i-1], f.rate[i]; second >= a[0] && second < b[0] {
			return a[1] + (b[1]-a[1])*(second-a[0])/(b[0]-a[0])
		}
	}
	return 0
}

func steady(from, to, rate float64) [][2]float64 { return [][2]float64{{from, rate}, {to, rate}} }

func sum(tally [64]int, from, to int) (total float64) {
	for _, n := range tally[from:to] {
		total += float64(n)
	}
	return total
}

// goodShare is the share of the requests of those seconds that were good.
func (f *flow) goodShare(from, to int) float64 { return sum(f.good, from, to) / sum(f.asked, from, to) }

type sim struct {
	seed    uint64
	seconds int
	fleet   []*model
	ledger  *model // behind all coordinators, if set
	flows   []*flow

	now      time.Duration
	rng      *rand.Rand
	gates    []*Gate
	requests int
	retries  map[time.Duration][]*flow
}

func (s *sim) run() {
	s.rng, s.retries = rand.New(rand.NewPCG(s.seed, 0)), map[time.Duration][]*flow{}
	var cfg Config
	if s.ledger != nil {
		s.fleet = append(s.fleet, s.ledger)
		// The ledger's pressure is its backlog, which is near nothing until it is full.
		cfg.Pressure = func() float64 { return float64(s.ledger.queue) / float64(fullBacklog) }
	}
	for range coordinators {
		g := New(cfg)
		g.now = func() time.Duration { return s.now }
		s.gates = append(s.gates, g)
	}
	for _, f := range s.flows {
		f.waits = map[time.Duration]int{}
	}
	for ; s.now < time.Duration(s.seconds)*time.Second; s.now += simTick {
		arrivals := s.retries[s.now]
		delete(s.retries, s.now)
		for _, f := range s.flows {
			for range s.poisson(f.rateAt(s.now.Seconds()) * simTick.Seconds()) {
				f.asked[s.now/time.Second]++
				arrivals = append(arrivals, f)
			}
		}
		s.rng.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
		for _, f := range arrivals {
			s.ask(f)
		}
		for i, m := range s.fleet {
			if m.stalls != nil && m.stalls(s.now) {
				m.queue += min(m.queue, simTick) // it does none of this tick's work
			}
			m.advance((s.now+time.Duration(17*i)*simTick)%beat.Interval == 0, s.rng)
		}
	}
}

func (s *sim) poisson(mean float64) (n int) {
	for limit, p := math.Exp(-mean), s.rng.Float64(); p > limit; p *= s.rng.Float64() {
		n++
	}
	return n
}

func (s *sim) ask(f *flow) {
	g, subject, priority := s.gates[s.rng.IntN(coordinators)], f.subject, false
	if s.requests++; subject == "" {
		subject = strconv.Itoa(s.requests)
	}
	refusal := g.Admit(f.tenant, subject, 200)
	if !refusal.Refused() {
		priority, refusal = Place(g, f.tenant, f.verifiers)
	}
	if refusal.Refused() {
		if f.waits[refusal.RetryAfter]++; f.retries {
			at := s.now + time.Duration(1+s.rng.IntN(retrySpread))*time.Second // RetryAfter, but seeded
			s.retries[at] = append(s.retries[at], f)
		}
		return
	}
	f.admitted[s.now/time.Second]++
	good := true
	for _, m := range f.verifiers {
		good = m.serve(priority) && good
	}
	if s.ledger != nil { // it refuses nothing: what it cannot take waits
		s.ledger.queue += time.Duration(float64(time.Second) / s.ledger.capacity)
		good = good && s.ledger.queue < 100*time.Millisecond
	}
	if good {
		f.good[s.now/time.Second]++
	}
}

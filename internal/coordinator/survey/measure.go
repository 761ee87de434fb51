package survey

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

const (
	// metrosAtOnce stays within the orders that a verifier takes on one stream.
	metrosAtOnce = 48
	// stagger spaces a subject's exchanges. Begun together they would queue at the
	// subject, and the near ones, which can tell most, would be over before it cleared.
	stagger = 10 * time.Millisecond
	// triesPerMetro is how many of a metro's verifiers are asked while none has
	// given a possible time. It lets one metro supply a quorum of accusers.
	triesPerMetro = quorum + 1
	// beyondDoubt is how many metros must contradict a verifier for their own
	// standing not to matter. Surveying them all would take a large part of the fleet.
	beyondDoubt = 6
	// slowestTrip is more than a round trip to the far side of the Earth.
	slowestTrip = 500 * time.Millisecond
	// tripsPerExchange covers the hello, three probes and a lost packet or two.
	tripsPerExchange = 6
)

// A sighting is the outcome of surveying one verifier.
type sighting struct {
	*member
	seenRun uint64 // its run when the survey began
	trips   []Trip
	// whole says that every metro timed it.
	whole bool
	// elsewhere says that it is on probation, and that this run did not answer at its listed address.
	elsewhere bool
}

// measure surveys the subjects, then each verifier that conflicts with one of
// them, and so on. Without that, an honest verifier next to two misplaced ones
// would look worse than they do.
func (f *fleet) measure(ctx context.Context, subjects []*member, pace *rate.Limiter) []sighting {
	var sightings []sighting
	taken := map[*member]bool{}
	for _, m := range subjects {
		taken[m] = true
	}
	for len(subjects) > 0 {
		wave := make([]sighting, len(subjects))
		parallel.AtMost(batchSize, wave, func(i int, s *sighting) { *s = f.sight(ctx, subjects[i], pace) })
		sightings, subjects = append(sightings, wave...), nil
		for _, s := range wave {
			for _, timer := range f.doubtfulAccusers(s) {
				if !taken[timer] {
					taken[timer], subjects = true, append(subjects, timer)
				}
			}
		}
	}
	return sightings
}

// doubtfulAccusers returns the verifiers that contradict the subject, unless
// there are too many for them to be the ones at fault.
func (f *fleet) doubtfulAccusers(s sighting) (accusers []*member) {
	metros := map[string]bool{}
	for _, t := range s.trips {
		if timer := f.members[t.Timer]; f.impossible(t) {
			accusers, metros[timer.Metro] = append(accusers, timer), true
		}
	}
	if len(metros) >= beyondDoubt {
		return nil
	}
	return accusers
}

// sight has every metro time the subject. Its conflicts are with the peers
// near where it really is, and that could be anywhere.
func (f *fleet) sight(ctx context.Context, subject *member, pace *rate.Limiter) sighting {
	s := sighting{member: subject, whole: true}
	s.seenRun, _ = subject.run()
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(metrosAtOnce)
	for _, metro := range f.metros {
		if len(metro) == 1 && metro[0] == subject {
			continue
		}
		time.Sleep(stagger)
		_ = pace.Wait(ctx) // If ctx has ended, so does the exchange.
		g.Go(func() error {
			trips := f.timeFrom(ctx, metro, subject)
			mu.Lock()
			defer mu.Unlock()
			s.trips, s.whole = append(s.trips, trips...), s.whole && len(trips) > 0
			return nil
		})
	}
	_ = g.Wait() // none fails
	if subject.Standing == catalog.Probation && len(s.trips) > 0 {
		s.elsewhere = !f.answersAtItsAddress(ctx, s)
	}
	return s
}

// answersAtItsAddress has one of the subject's timers call it back. Orders reach the subject on its own stream, so its
// trips show only where some machine with its credentials is, which may be the one that it is about to leave.
func (f *fleet) answersAtItsAddress(ctx context.Context, s sighting) bool {
	peer := f.members[s.trips[rand.IntN(len(s.trips))].Timer]
	lease, up := s.live.LeaseForTest()
	if !up || lease.Run != s.seenRun {
		return false
	}
	subject := *s.member
	if subject.readdressed { // An address that it has for its peers may still lead to the old machine.
		subject.udp = subject.address
	}
	_, signed := f.fetchReport(ctx, &subject, peer, lease)
	return signed
}

// timeFrom has a metro's verifiers time the subject, in random order, until
// one gives a possible time.
func (f *fleet) timeFrom(ctx context.Context, metro []*member, subject *member) (trips []Trip) {
	tries := 0
	for _, i := range rand.Perm(len(metro)) {
		if _, up := metro[i].run(); !up || metro[i] == subject {
			continue
		}
		t, ok := f.exchange(ctx, metro[i], subject)
		if ok {
			trips = append(trips, t)
		}
		if tries++; tries == triesPerMetro || ok && !f.impossible(t) {
			break
		}
	}
	return trips
}

// exchange is an ordinary check's exchange, with a verifier as the prover. The
// report is signed by the timer, so the prover that carries it cannot alter it.
// It counts only if it would in a verdict.
func (f *fleet) exchange(ctx context.Context, timer, prover *member) (Trip, bool) {
	lease, up := timer.live.LeaseForTest()
	if !up {
		return Trip{}, false
	}
	report, signed := f.fetchReport(ctx, timer, prover, lease)
	good := signed && report.Status == wire.Measured && timer.live.Fault(lease.Run, lease.Clock) == ""
	return Trip{Timer: timer.Verifier, Prover: prover.Verifier, RTT: report.RTT}, good
}

// fetchReport has the prover call the timer, and reports whether the run of the lease has signed what came back.
func (f *fleet) fetchReport(ctx context.Context, timer, prover *member, lease roster.Lease) (wire.Report, bool) {
	checker, err := timer.checker()
	if err != nil {
		return wire.Report{}, false
	}
	patience := time.Duration(float64(slowestTrip) * judge.Slowdown(f.speed))
	life := min(tripsPerExchange*patience, api.ChallengeLife)
	ctx, cancel := context.WithTimeout(ctx, life)
	defer cancel()

	id := wire.NewSurveyID()
	encoded, err := prover.live.Order(ctx, beat.Order{
		Challenge: id, Peer: timer.Verifier, UDP: timer.udp, Pass: lease.Pass(id, prover.key, true, 0, life),
		Expect:   time.Duration(2 * distanceKm(timer.Listing, prover.Listing) / f.speed * float64(time.Millisecond)),
		Patience: patience,
	})
	if err != nil {
		return wire.Report{}, false
	}
	report, err := wire.ParseReport(encoded)
	return report, err == nil && report.Verifier == timer.Verifier && report.Run == lease.Run &&
		checker.Check(report.AppendSigned(nil, id, prover.key), report.Signature)
}

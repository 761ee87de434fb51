package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A client is one kind of prover, with the backend that asks and submits for it.
type client struct {
	kind  string
	share int     // of the clients that start
	out   float64 // the chance that it stands outside
	play  func(v *visit)
}

var clients = []client{
	{"honest", 30, 0, func(v *visit) { v.submit(v.measured()) }},
	{"outside", 14, 1, func(v *visit) { v.submit(v.measured()) }},
	{"far", 3, 1, func(v *visit) { v.submit(v.measured()) }},
	{"guesser", 4, 1, func(v *visit) { v.prover.guesses = true; v.submit(v.measured()) }},
	{"withholder", 12, 0.5, func(v *visit) { v.submit(v.some(v.measured())) }},
	{"forger", 3, 0.5, (*visit).forge},
	{"replayer", 3, 1, (*visit).replay},
	{"racer", 14, 0.2, (*visit).race},
	{"slow", 12, 0, func(v *visit) { v.submitAfter(time.Second, 8*time.Second) }},
	{"late", 6, 0, func(v *visit) { v.submitAfter(29*time.Second, 31*time.Second) }},
	{"stale", 2, 0, func(v *visit) { v.submitAfter(34*time.Second, 40*time.Second) }},
	{"batch", 2, 0.3, (*visit).batch},
	{"hasty", 8, 0.4, (*visit).hurry},
	{"unhinted", 8, 0.3, (*visit).lookAgain},
	{"copies", 5, 0, func(v *visit) { v.submit(v.measured()) }},
	{"liar", 8, 0.7, (*visit).lie},
	{"copies and liar", 2, 0, (*visit).lie},
}

const subjects = 100

// A visit is one client at work. It ends early when ctx does, which the recorder allows for.
type visit struct {
	*recorder
	ctx    context.Context
	random *rand.Rand
	client client
	tenant string
	prover prover
	check  *check

	region   string
	policies []policy    // to draw from, for a cheater
	liar     string      // the verifier that it has bribed
	subject  string      // or else one is drawn
	data     string      // the commitment that it is asked for
	after    *submitBody // the check at which it asks for a second look
}

func (r *recorder) visit(ctx context.Context, random *rand.Rand) {
	var draw []client
	kinds := clients
	if r.load.carries {
		kinds = slices.Concat(clients, carryingClients)
	}
	for _, c := range kinds {
		draw = append(draw, slices.Repeat([]client{c}, c.share)...)
	}
	r.visitAs(ctx, random, draw[random.IntN(len(draw))], region)
}

func (r *recorder) visitAs(ctx context.Context, random *rand.Rand, c client, region string) {
	v := &visit{recorder: r, ctx: ctx, random: random, client: c, tenant: tenants[random.IntN(len(tenants))], region: region}
	_, v.prover.key, _ = ed25519.GenerateKey(nil)
	v.prover.stand(drawInside(random))
	if random.Float64() < c.out {
		v.prover.stand(drawOutside(random))
	}
	if r.load.carries {
		v.prover.unchecked = []float64{0, 0.5, 1, 1}[random.IntN(4)]
	}
	switch c.kind {
	case relayKind:
		v.prover.seems, v.policies = nearDenver(random), cheatsPolicies
	case "far": // between two verifiers outside, since one alone cannot reject
		v.prover.stand(point{35 + random.Float64(), -106.8 + random.Float64()})
	case "copies":
		v.spreadCopies()
	case "liar":
		v.bribe()
	case "copies and liar":
		v.spreadCopies()
		v.bribe()
	}
	if checks := v.ask(1); len(checks) == 1 {
		v.check = checks[0]
		c.play(v)
	}
}

// useCatalog asks with a spare API key, and plays honest provers in the region that may be redrawn.
func (r *recorder) useCatalog(ctx context.Context, spareKey string) {
	var all sync.WaitGroup
	for i := uint64(0); sleep(ctx, 30*time.Millisecond); i++ {
		all.Go(func() {
			random := rand.New(rand.NewPCG(r.load.seed, 1<<60+i))
			asked := r.service.call(ctx, "/v1/challenges", spareKey, idleVisit(random).drawAsk(), &challenge{})
			r.note(func(t *trace) { t.SpareAsks = append(t.SpareAsks, asked) })
			r.visitAs(ctx, random, clients[0], movable)
		})
	}
	all.Wait()
}

// idleVisit only draws asks.
func idleVisit(random *rand.Rand) *visit {
	v := &visit{random: random, region: region}
	v.prover.stand(centre)
	_, v.prover.key, _ = ed25519.GenerateKey(nil)
	return v
}

func (v *visit) drawAsk() ask {
	a := ask{
		Region: v.region, Subject: fmt.Sprint("subject-", v.random.IntN(subjects)), Context: fmt.Sprint(v.random.Uint64()),
		SubjectKey: "ed25519:" + base64.RawURLEncoding.EncodeToString(v.prover.key.Public().(ed25519.PublicKey)),
		Hint:       v.prover.seems, Data: v.data,
	}
	a.Subject = cmp.Or(v.subject, a.Subject)
	for v.client.kind == rushKind && len(a.Context) < 240 { // or its records would compress to almost nothing
		a.Context += base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, v.random.Uint64()))
	}
	if v.policies != nil {
		a.Policy = v.policies[v.random.IntN(len(v.policies))]
		return a
	}
	if v.random.IntN(3) == 0 {
		a.Hint = drawInside(v.random)
	}
	if v.client.kind == "unhinted" {
		a.Hint, a.After = point{}, v.after
	}
	if v.random.IntN(5) == 0 {
		a.Policy = []policy{{MinVerifiers: 6}, {SurviveLiar: true}, {Anchor: true}, {TwoAnchors: true}}[v.random.IntN(4)]
	} else if v.random.IntN(3) == 0 {
		a.Policy.Waive = [][]string{{waiveAnchor}, {waiveLiar}, {waiveAnchor, waiveLiar}}[v.random.IntN(3)]
	}
	return a
}

// drawDevice asks for a decision. The device is missing, says where the prover seems to be, or fakes a position inside.
func (v *visit) drawDevice(a *ask) {
	a.NearKm = []float64{5, 50, 2500}[v.random.IntN(3)]
	accuracy := []float64{0.05, 5, 80}[v.random.IntN(3)]
	a.Device = []*device{nil, {v.prover.seems, accuracy}, {v.prover.seems, accuracy}, {drawInside(v.random), accuracy}}[v.random.IntN(4)]
}

// ask asks once for n challenges, and gives those that were issued.
func (v *visit) ask(n int) (issued []*check) {
	asks := make([]ask, n)
	for i := range asks {
		asks[i] = v.drawAsk()
		if n == 1 && v.subject == "" && v.data == "" && v.client.kind != "unhinted" && v.random.IntN(3) == 0 {
			v.drawDevice(&asks[i])
		}
		if v.client.kind == patientKind {
			asks[i].PatienceMs = []int{100, 700, 2000}[v.random.IntN(3)]
		}
	}
	replies, challenges := callEach[ask, challenge](v.ctx, &v.service, "/v1/challenges", v.keys[v.tenant], asks)
	v.note(func(t *trace) {
		for i, r := range replies {
			if !r.ok() {
				if r.Asker = v.tenant; v.after != nil {
					t.NoLooks = append(t.NoLooks, refusedLook{r, v.check.Challenge.ID})
				} else {
					t.Refused = append(t.Refused, r)
				}
				continue
			}
			issued = append(issued, &check{Kind: v.client.kind, Tenant: v.tenant, Holders: v.prover.places(), Ask: asks[i], Asked: r, Challenge: *challenges[i]})
		}
		t.Checks = append(t.Checks, issued...)
	})
	return issued
}

func (c *check) reports() (reports [][]byte) {
	for _, e := range c.Exchanges {
		if e.Report != nil {
			reports = append(reports, e.Report)
		}
	}
	return reports
}

func (v *visit) measured() [][]byte {
	v.check.Exchanges = v.prover.measure(v.check.Challenge)
	return v.check.reports()
}

// some leaves out from one to four reports.
func (v *visit) some(reports [][]byte) [][]byte {
	reports = slices.Clone(reports)
	v.random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
	return reports[min(len(reports), 1+v.random.IntN(4)):]
}

func (v *visit) submit(reports [][]byte) { v.hand(v.ctx, []handing{{v.check, reports}}) }

// submitAfter submits when the challenge has an age between the two given.
func (v *visit) submitAfter(least, most time.Duration) {
	reports, age := v.measured(), least+time.Duration(v.random.Int64N(int64(most-least)))
	if sleep(v.ctx, age-time.Duration(now()-v.check.Asked.Ended)*time.Microsecond) {
		v.submit(reports)
	}
}

// hurry calls no spare, and stops each verifier as soon as the protocol allows.
func (v *visit) hurry() {
	called := v.check.Challenge
	called.Verifiers = slices.DeleteFunc(slices.Clone(called.Verifiers), func(t target) bool { return t.Spare })
	v.prover.stops = true
	v.check.Exchanges = v.prover.measure(called)
	v.submit(v.check.reports())
}

// lookAgain asks for a second look beside its submission, and then for a third. It withholds some reports, so that it needs one.
func (v *visit) lookAgain() {
	var submitting sync.WaitGroup
	defer submitting.Wait()
	for range 3 {
		reports := v.measured()
		if v.random.IntN(2) == 0 {
			reports = v.some(reports)
		}
		look := handing{v.check, reports}
		submitting.Go(func() { v.hand(v.ctx, []handing{look}) })
		v.after = &submitBody{v.check.Challenge.Token, reports}
		next := v.ask(1)
		if len(next) == 0 {
			return
		}
		v.check = next[0]
	}
}

// forge halves the round trip in some reports, or hands in one report many times.
func (v *visit) forge() {
	reports := v.measured()
	if len(reports) > 0 && v.random.IntN(3) == 0 {
		v.submit(slices.Repeat(reports[:1], 6))
		return
	}
	for i := range reports {
		if v.random.IntN(2) == 0 {
			reports[i] = bytes.Clone(reports[i])
			rtt := reports[i][rttOffset:]
			binary.BigEndian.PutUint32(rtt, binary.BigEndian.Uint32(rtt)/2)
		}
	}
	v.submit(reports)
}

// replay hands in the reports that the same key earned for another challenge, when it was in the middle.
func (v *visit) replay() {
	v.prover.stand(centre)
	for _, earlier := range v.ask(1) {
		earlier.Exchanges = v.prover.measure(earlier.Challenge)
		v.submit(earlier.reports())
	}
}

// race hands in different reports at once, and others again afterwards.
func (v *visit) race() {
	reports := v.measured()
	var racers sync.WaitGroup
	for _, variant := range [][][]byte{v.some(reports), reports, nil, reports} {
		racers.Go(func() { v.submit(variant) })
	}
	racers.Wait()
	if sleep(v.ctx, time.Duration(v.random.Int64N(int64(5*time.Second)))) {
		v.submit(v.some(reports))
	}
}

// batch puts each of several challenges into one batch twice, with different reports.
func (v *visit) batch() {
	checks := append(v.ask(7), v.check)
	var provers sync.WaitGroup
	for _, c := range checks {
		provers.Go(func() { c.Exchanges = v.prover.measure(c.Challenge) })
	}
	provers.Wait()
	var handings []handing
	for _, c := range checks {
		handings = append(handings, handing{c, c.reports()}, handing{c, v.some(c.reports())})
	}
	v.random.Shuffle(len(handings), func(i, j int) { handings[i], handings[j] = handings[j], handings[i] })
	v.hand(v.ctx, handings)
}

type handing struct {
	check   *check
	reports [][]byte
}

// hand submits until each handing has a definite answer.
func (r *recorder) hand(ctx context.Context, handings []handing) {
	for wait := 100 * time.Millisecond; ; wait = min(2*wait, 2*time.Second) {
		if handings = r.handOnce(ctx, handings); len(handings) == 0 || !sleep(ctx, wait) {
			return
		}
	}
}

// handOnce gives the handings that got no definite answer. It looks up a share of the verdicts at once.
func (r *recorder) handOnce(ctx context.Context, handings []handing) (open []handing) {
	bodies := make([]submitBody, len(handings))
	for i, h := range handings {
		bodies[i] = submitBody{h.check.Challenge.Token, h.reports}
	}
	replies, verdicts := callEach[submitBody, verdict](ctx, &r.service, "/v1/verdicts", "", bodies)
	r.note(func(*trace) {
		for i, h := range handings {
			h.check.Submissions = append(h.check.Submissions, submission{replies[i], h.reports, verdicts[i]})
			if verdicts[i] != nil {
				r.newest[h.check.Tenant] = max(r.newest[h.check.Tenant], verdicts[i].Seq)
			}
			if !replies[i].definite() {
				open = append(open, h)
			}
		}
	})
	if verdicts[0] != nil && rand.IntN(4) == 0 {
		r.readOne(ctx, tenants[rand.IntN(len(tenants))], verdicts[0].Challenge)
	}
	return open
}

// repeat submits again, once and with no reports, some recent challenges that have had an answer. A ledger that has
// forgotten the answer would give them another.
func (r *recorder) repeat(ctx context.Context) {
	var handings []handing
	r.note(func(t *trace) {
		for range min(16, len(t.Checks)) {
			c := t.Checks[len(t.Checks)-1-rand.IntN(min(len(t.Checks), 30*r.load.rate))]
			if slices.ContainsFunc(c.Submissions, func(s submission) bool { return s.ok() || s.Status == http.StatusGone }) {
				handings = append(handings, handing{check: c})
			}
		}
	})
	if len(handings) > 0 {
		r.handOnce(ctx, handings)
	}
}

// flood keeps adding streams of asks until the service says that it is overloaded, however fast its machines are.
func (r *recorder) flood(ctx context.Context, seeds *rand.Rand) {
	const wave, waveGap = 96, 100 * time.Millisecond
	var all sync.WaitGroup
	var overloaded atomic.Bool
	for more := true; more; more = sleep(ctx, waveGap) && !overloaded.Load() {
		for range wave {
			random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
			all.Go(func() { r.askInVain(ctx, random, &overloaded) })
		}
	}
	all.Wait()
}

// askInVain asks as fast as the coordinators answer, whatever they say, and uses none of the challenges.
func (r *recorder) askInVain(ctx context.Context, random *rand.Rand, overloaded *atomic.Bool) {
	v := idleVisit(random)
	asks := make([]ask, 64)
	for sleep(ctx, 10*time.Millisecond) {
		for i := range asks {
			asks[i] = v.drawAsk()
			asks[i].Subject = asks[i].Context
		}
		replies, _ := callEach[ask, struct{}](ctx, &r.service, "/v1/challenges", r.keys[tenants[0]], asks)
		done := batch{replies[0], len(asks), len(asks)}
		for _, refusal := range slices.DeleteFunc(replies, reply.ok) {
			done.reply, done.Issued = refusal, done.Issued-1
		}
		overloaded.CompareAndSwap(false, done.Code == "overloaded")
		r.note(func(t *trace) { t.Flood = append(t.Flood, done) })
	}
}

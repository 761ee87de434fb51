package watch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/record/recordtest"
)

// model is the manual's rules for checks that end in CONFIRMED or REJECTED. It shares no code with the service, and is
// told of everything in the ledger's order.
type model struct {
	nowMs   int64
	border  int
	servers map[string]modelled
}

// modelTerms are what a check is asked under. A new key, region, position or kind of proof is a new enrolment.
type modelTerms struct {
	enrolment, border int
	data              string
}

type modelled struct {
	api.Server
	enrolled  bool
	enrolment int
	// It was last confirmed at provenMs, and that lasts until untilMs. confirmedMs adds up such time.
	provenMs, untilMs, confirmedMs int64
	// accused says that it has not been confirmed since a REJECTED, and everAccused that it has had one.
	accused, everAccused bool
	// rejectedMs dates its last REJECTED under each border, unless it has been confirmed since. Each border leaves out the place of those.
	rejectedMs [3]int64
	// checks are the verdicts under its terms, and rejections all that were REJECTED.
	checks, rejections int
	// quietMs is the time without an outage, an edit or a check.
	quietMs int64
}

func (m *model) termsOf(name string) modelTerms {
	return modelTerms{m.servers[name].enrolment, m.border, m.servers[name].Data}
}

func (m *model) pass(ms int64, working bool) {
	for name, s := range m.servers {
		if s.confirmedMs += max(0, min(s.untilMs, m.nowMs+ms)-m.nowMs); working {
			s.quietMs += ms
		} else {
			s.quietMs = 0
		}
		m.servers[name] = s
	}
	m.nowMs += ms
}

func (m *model) edit(name string, next *api.Server, number int) {
	s := m.servers[name]
	if next == nil || !s.enrolled || next.Key != s.Key || next.Region != s.Region || next.Position != s.Position || (next.Data == "") != (s.Data == "") {
		s.enrolment, s.untilMs = number, 0
	}
	if s.enrolled, s.quietMs = next != nil, 0; next != nil {
		if next.Data != s.Data {
			s.untilMs = 0
		}
		s.Server, s.untilMs = *next, min(s.untilMs, s.provenMs+2000*int64(next.IntervalSeconds))
	}
	m.servers[name] = s
}

func (m *model) redraw(border int) {
	for name, s := range m.servers {
		if border != m.border {
			s.untilMs = 0
		}
		m.servers[name] = s
	}
	m.border = border
}

func (m *model) verdict(name string, asked modelTerms, outcome api.Outcome) {
	s := m.servers[name]
	inForce := s.enrolled && asked == m.termsOf(name)
	if inForce {
		s.checks++
	}
	if s.quietMs = 0; outcome == api.Rejected {
		s.accused, s.everAccused, s.untilMs, s.rejections = true, true, 0, s.rejections+1
		s.rejectedMs[asked.border] = m.nowMs
	} else if inForce {
		s.rejectedMs = [3]int64{}
		s.accused, s.provenMs, s.untilMs = false, m.nowMs, m.nowMs+2000*int64(s.IntervalSeconds)
	}
	m.servers[name] = s
}

func (m *model) require(t *testing.T, status *api.FleetStatus) {
	t.Helper()
	for name, want := range m.servers {
		i := slices.IndexFunc(status.Servers, func(s api.ServerStatus) bool { return s.Name == name })
		if require.Equal(t, want.enrolled, i >= 0, name); i < 0 {
			continue
		}
		got := status.Servers[i]
		require.Equal(t, m.nowMs <= want.untilMs, got.State == api.StateConfirmed, "%+v\n%+v", want, got)
		switch {
		case want.rejectedMs[m.border] > m.nowMs-10*shortestModelled.Milliseconds():
			require.True(t, got.State == api.StateOutside || got.Flagged && got.State == api.StateSilent || got.Cause == api.CauseFlaggedBeforeEdit, "%+v\n%+v", want, got)
		case want.accused, want.quietMs > 2*longestModelled.Milliseconds()+60_000:
			require.True(t, got.Flagged, "%+v\n%+v", want, got)
		case !want.everAccused:
			require.False(t, got.Flagged && got.State != api.StateSilent, "%+v\n%+v", want, got)
		}
	}
}

const shortestModelled, longestModelled = 20 * time.Second, 2 * time.Minute

// trial does the same things at random to a rig and to a model.
type trial struct {
	*rig
	model
	t            *testing.T
	rng          *rand.Rand
	coordinators []*Service
	edits        int
	// open are the checks that have been asked for, each with the means to finish it.
	open []func()
}

func (x *trial) ask(name string) func() {
	asked, a, modelAsked := x.asked(name), []attempt{honest, honest, honest, casper}[x.rng.IntN(4)], x.termsOf(name)
	a.terms = asked
	return func() { x.verdict(name, modelAsked, x.check(name, a)) }
}

// edited returns a server after some edit, or nil if that removes it.
func (x *trial) edited(name string) *api.Server {
	next := x.servers[name].Server
	switch n := x.rng.IntN(9); {
	case next.Name == "":
		return &api.Server{Name: name, Placement: denver, Key: x.key(name).Public().String()}
	case !x.servers[name].enrolled:
	case n == 0:
		return nil
	case n == 1:
		next.Key = recordtest.NewSigner(x.t).Public().String()
	case n == 2:
		next.Position.Lat += 1e-4
	case n < 6:
		next.Data = []string{"", commitment(1).String(), commitment(2).String()}[x.rng.IntN(3)]
	default:
		next.IntervalSeconds = []int{int(shortestModelled.Seconds()), 60, int(longestModelled.Seconds())}[x.rng.IntN(3)]
	}
	return &next
}

// editSlowly lets things happen after an edit has taken its mark, and before it is saved.
func (x *trial) editSlowly(name string, meanwhile func()) {
	next := x.edited(name)
	x.edits++
	x.slowly(func(c *change) {
		if next == nil {
			c.set(name, nil)
			return
		}
		wanted := *next
		if wanted.Data == "" {
			wanted.Data = api.NoData
		}
		_, err := c.put(wanted)
		require.NoError(x.t, err)
	}, func() {
		x.edit(name, next, x.edits)
		meanwhile()
	})
}

func (x *trial) look() {
	_, err := x.coordinators[x.rng.IntN(len(x.coordinators))].status(x.t.Context(), cobalt)
	require.NoError(x.t, err)
}

func (x *trial) step(mayRestore bool) {
	name := fmt.Sprint("s", x.rng.IntN(3))
	x.fail(time.Millisecond)
	x.pass(1, true)
	switch n := x.rng.IntN(40); {
	case !x.servers[name].enrolled || n < 6:
		x.editSlowly(name, func() {})
	case n < 9:
		finish := x.ask(name)
		x.editSlowly(name, func() { finish(); x.look() })
	case n < 18:
		x.ask(name)()
	case n < 22:
		x.open = append(x.open, x.ask(name))
	case n < 26:
		x.finish()
	case n < 28:
		border := x.rng.IntN(3)
		x.draw(border)
		x.redraw(border)
	case n < 30:
		x.finish()
		x.fail(time.Minute)
		x.pass(60_000, false)
		require.NoError(x.t, x.uptimeRecorder.tick(x.t.Context()))
	case n < 32 && mayRestore:
		x.finish()
		backup := x.model
		backup.servers = maps.Clone(x.servers)
		x.restore(func() {
			for range 1 + x.rng.IntN(6) {
				x.step(false)
				x.look()
			}
			x.fail(time.Minute)
		})
		x.model, x.open = backup, nil
		x.pass(x.NowMs()-backup.nowMs, false)
		require.NoError(x.t, x.uptimeRecorder.tick(x.t.Context()))
	case n < 33:
		x.coordinators[x.rng.IntN(len(x.coordinators))] = x.coordinator()
	case n < 35 && mayRestore && x.rng.IntN(3) == 0:
		x.finish()
		x.fail(25 * time.Hour)
		x.pass((25 * time.Hour).Milliseconds(), false)
		require.NoError(x.t, x.uptimeRecorder.tick(x.t.Context()))
	case n < 34:
		require.NoError(x.t, x.coordinators[x.rng.IntN(len(x.coordinators))].storeNow(x.t.Context(), cobalt))
	default:
		x.finish()
		d := time.Duration([]int{5, 10, 30, 60, 400}[x.rng.IntN(5)]) * time.Second
		x.serve(d)
		x.pass(d.Milliseconds(), true)
	}
}

func (x *trial) finish() {
	for _, finish := range x.open {
		finish()
	}
	x.open = nil
}

func TestEveryCoordinatorAgreesWithTheModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			fromMs := r.NowMs()
			r.fail(23*time.Hour + 45*time.Minute)
			x := &trial{
				rig: r, t: t, rng: rand.New(rand.NewPCG(seed, 4)), model: model{nowMs: r.NowMs(), servers: map[string]modelled{}},
				coordinators: []*Service{r.Service, r.coordinator(), r.coordinator()},
			}
			for range 200 {
				if x.step(true); x.rng.IntN(3) > 0 {
					continue
				}
				fresh, err := x.coordinator().status(t.Context(), cobalt)
				require.NoError(t, err)
				x.require(t, fresh)
				running, err := x.coordinators[x.rng.IntN(len(x.coordinators))].status(t.Context(), cobalt)
				require.NoError(t, err)
				require.Equal(t, fresh, running)
			}
			confirmedMs, stated, reported, rejected := map[string]int64{}, map[string]int{}, map[string]int{}, map[string]int{}
			for _, row := range facts(t, x.coordinators[0], "", fromMs, x.NowMs()|1).Servers {
				confirmedMs[row.Name] += row.StateMs[api.StateConfirmed]
				stated[row.Name] += row.Checks
			}
			report, err := x.report(t.Context(), cobalt, fromMs, x.NowMs()+1)
			require.NoError(t, err)
			for _, row := range report.Servers {
				reported[row.Name], rejected[row.Name] = reported[row.Name]+row.Checks, rejected[row.Name]+row.Rejected
			}
			for name, want := range x.servers {
				require.Equal(t, want.confirmedMs, confirmedMs[name], name)
				require.Equal(t, []int{want.checks, want.checks, want.rejections}, []int{stated[name], reported[name], rejected[name]}, name)
			}
		})
	}
}

// slowly saves an edit, but only after something else has happened.
func (r *rig) slowly(edit func(*change), meanwhile func()) {
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		c, err := r.newChange(r.t.Context(), tx, cobalt)
		require.NoError(r.t, err)
		edit(c)
		meanwhile()
		return c.finish()
	}))
}

// restore loses all that some changes save. The numbers of lost verdicts are not used again.
func (r *rig) restore(changes func()) {
	kept := len(r.saved)
	r.store.Lose(r.t, changes)
	for i := kept; i < len(r.saved); i++ {
		r.saved[i].Tenant = ""
	}
	_, err := r.Catalog.Sync(r.t.Context())
	require.NoError(r.t, err)
}

package picking

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/world"
)

const (
	// An honest bettor who is refused tries so often, and a cheater so often.
	honestTries, cheaterTries = 3, 100
	// These are drawn in each state.
	honestEach, cheatersEach = 400, 200
)

// A bettor has the bounds, in km, that its checks would prove, one after another on one link.
type bettor struct {
	kmOutside      float64
	plain, patient []float64
}

// A state checks bettors as a cluster with the planned fleet would.
type state struct {
	fleet  []world.Verifier
	region *region.Region
	picker *pick.Picker
	rng    *rand.Rand
}

// try checks a bettor whose device says that it is at a place. tripTo gives its round trips without jitter.
func (s *state) try(tb testing.TB, own link.Path, said geo.Point, tripTo func(*link.Verifier) time.Duration, tries int) (b bettor) {
	tb.Helper()
	bound := func(patience time.Duration) float64 {
		set, err := s.picker.Pick(&said, api.Policy{}, func(int) (float64, bool) { return 0, true })
		require.NoError(tb, err)
		var reports []judge.Measurement
		for _, v := range choose(s.fleet, set) {
			least := tripTo(&link.Verifier{Metro: v.Metro, Position: v.Position}) + own.Signing()
			var trips []time.Duration
			for spent := time.Duration(0); len(trips) < wire.UsualProbes || len(trips) < wire.MaxWanted && spent < patience; {
				trip := least + own.Jitter(s.rng)
				trips = append(trips, trip)
				spent += trip
			}
			slices.Sort(trips)
			reports = append(reports, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: trips[1]})
		}
		policy := api.Policy{Anchor: true, SurviveLiar: true}
		if found := judge.Judge(judge.Input{Region: s.region, Speed: judge.DefaultSpeed, Policy: policy, Valid: reports}); found.Within != nil {
			return found.MaxKmOutside
		}
		return math.Inf(1)
	}
	for range tries {
		b.plain = append(b.plain, bound(0))
		b.patient = append(b.patient, bound(api.MaxPatienceMs*time.Millisecond))
	}
	return b
}

// drawBettors gives cheaters a VPN whose exit is in a data centre, as the scenario tunnels does.
func drawBettors(tb testing.TB, delays world.Map) (honest, cheaters []bettor) {
	tb.Helper()
	s := state{fleet: fleet(tb, "planned"), rng: rand.New(rand.NewPCG(1, 1))}
	for _, id := range states() {
		s.picker, s.region = pickerFor(tb, "planned", id)
		draw, border := provers(id, s.region), cheat.NewBorder(s.region)
		for range honestEach {
			own := link.Path{Map: delays, Position: draw(s.rng), Seed: s.rng.Uint64()}
			honest = append(honest, s.try(tb, own, own.Position, own.RoundTrip, honestTries))
		}
		for range cheatersEach {
			own := link.Path{Map: delays, Position: border.DrawTunnel(s.rng), Seed: s.rng.Uint64()}
			exit := link.Path{Map: world.Map{Stretch: delays.Stretch}, Position: cheat.Disguise(s.region, own.Position), Seed: s.rng.Uint64()}
			tripTo := func(v *link.Verifier) time.Duration { return own.RoundTripTo(exit.Position) + exit.RoundTrip(v) }
			cheater := s.try(tb, own, exit.Position, tripTo, cheaterTries)
			_, cheater.kmOutside = s.region.NearestBorder(own.Position)
			cheaters = append(cheaters, cheater)
		}
	}
	return honest, cheaters
}

// A score is the least limit at which a bettor would pass.
type score func(bettor) float64

func firstPlain(b bettor) float64   { return b.plain[0] }
func firstPatient(b bettor) float64 { return b.patient[0] }
func bestPlain(b bettor) float64    { return slices.Min(b.plain) }
func bestPatient(b bettor) float64  { return slices.Min(b.patient) }

// remembered is a rule that was tried and not built: each check moves a bound that was refused only a quarter of the way to its own.
func remembered(b bettor) float64 {
	held, least := b.patient[0], b.patient[0]
	for _, km := range b.patient[1:] {
		held = max(km, held+(km-held)/4)
		least = min(least, held)
	}
	return least
}

func percentRefused(all []bettor, by score, limitKm float64) float64 {
	refused := slices.DeleteFunc(slices.Clone(all), func(b bettor) bool { return by(b) <= limitKm })
	return 100 * float64(len(refused)) / float64(len(all))
}

// BenchmarkCheckingAgain prints the shares of VPN users who are refused, for one check and for a cheater who keeps trying.
// Each row's limit refuses 2% of the honest, by the first of its scores. See journal/checking-again.md.
func BenchmarkCheckingAgain(b *testing.B) {
	for _, name := range []string{"cable", "5g"} {
		delays, err := world.MapNamed(name)
		require.NoError(b, err)
		honest, cheaters := drawBettors(b, delays)
		for _, row := range []struct {
			name                   string
			limit, honest, cheater score
		}{
			{"one plain check", firstPlain, firstPlain, firstPlain},
			{"plain checks again", firstPlain, bestPlain, bestPlain},
			{"a plain limit, patient checks again", firstPlain, bestPatient, bestPatient},
			{"one patient check", firstPatient, firstPatient, firstPatient},
			{"patient checks again", firstPatient, bestPatient, bestPatient},
			{"the same, remembered", firstPatient, remembered, remembered},
			{"a limit for three tries", bestPatient, bestPatient, bestPatient},
			{"the same, remembered", remembered, remembered, remembered},
		} {
			var scores []float64
			for _, each := range honest {
				scores = append(scores, row.limit(each))
			}
			slices.Sort(scores)
			limitKm := scores[len(scores)*98/100]
			fmt.Printf("%s, %s: limit %.0f km, honest refused %.1f%%, VPN users", name, row.name, limitKm, percentRefused(honest, row.honest, limitKm))
			for _, band := range [][2]float64{{0, 150}, {150, 700}, {700, 1500}} {
				within := slices.DeleteFunc(slices.Clone(cheaters), func(c bettor) bool { return c.kmOutside <= band[0] || c.kmOutside > band[1] })
				fmt.Printf(" %.0f%% of %d", percentRefused(within, row.cheater, limitKm), len(within))
			}
			fmt.Println()
		}
	}
}

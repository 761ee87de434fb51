package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/sig"
	"regioncheck/prover"
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// oddAsk draws each number that a caller states from the edges of its range, and from beyond them.
func oddAsk(random *rand.Rand) api.Ask {
	const tiny, huge = math.SmallestNonzeroFloat64, math.MaxFloat64
	negativeZero := math.Copysign(0, -1)
	ask := api.Ask{
		Region:        oneOf(random, "wide", "zoned"),
		Context:       oneOf(random, "", "\"\\\u2028\x00<", strings.Repeat("é", api.MaxContextBytes/2)),
		NearKm:        new(oneOf(random, negativeZero, tiny, 1.0/3, 2500, 2500, api.MaxNearKm)),
		FreshSeconds:  oneOf(random, nil, new(1), new(math.MaxInt)),
		MaxTCPGapMs:   oneOf(random, nil, nil, new(1), new(api.MaxTCPGapMs)),
		ZonesByDevice: random.IntN(2) == 0,
	}
	if random.IntN(5) == 0 {
		return ask
	}
	now, centre := time.Now(), api.Point{Lat: 10, Lon: 10}
	ask.Device = &api.DevicePosition{
		Position:   oneOf(random, centre, centre, api.Point{Lat: negativeZero, Lon: tiny}, api.Point{Lat: 90, Lon: 180}, api.Point{Lat: -10, Lon: -170}),
		AccuracyKm: oneOf(random, tiny, 0.01, 0.01, 0.01, 1e4/3, 20_016, 1e19, huge),
		MeasuredAt: oneOf(random, time.Time{}, time.Time{}, now.Add(-119*time.Second), now.Add(119*time.Second), time.UnixMilli(1), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)),
		Flags:      oneOf(random, nil, nil, nil, []api.DeviceFlag{api.FlagMocked, api.FlagMocked}),
	}
	return ask
}

func TestEveryAskThatIsTakenEndsInAVerdictThatCanBeReadAndVerified(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.must("region", "upload", "zoned", c.file(wide))
		c.must("region", "zones", "upload", "zoned", c.file(`{"type":"Feature","properties":{"name":"z"},"geometry":{"type":"Polygon","coordinates":[[[11,11],[12,11],[12,12],[11,11]]]}}`))
		c.must("region", "recheck", "zoned", "--speed-kmh", "5e-324")
		c.confirm()
		random, service, saved := rand.New(rand.NewPCG(7, 8)), c.shared.Load(), 1
		_, key, _ := ed25519.GenerateKey(nil)
		for subject := range 40 {
			var previous string
			for range 8 {
				ask := oddAsk(random)
				ask.Subject, ask.SubjectKey, ask.Previous = fmt.Sprint("odd ", subject), sig.NewSigner(key).Public().String(), previous
				time.Sleep(50 * time.Millisecond)
				challenge, err := service.Challenge(t.Context(), ask)
				if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeBadRequest {
					require.Greater(t, ask.Device.AccuracyKm, 20_016.0, "only that is out of range: %v", err)
					continue
				}
				require.NoError(t, err)
				reports, err := prover.Measure(t.Context(), challenge, key)
				require.NoError(t, err)
				verdict, err := service.Submit(t.Context(), api.Submission{Token: challenge.Token, Reports: reports[:oneOf(random, 0, 2, len(reports), len(reports), len(reports))]})
				require.NoError(t, err)
				if travel := verdict.Travel; travel != nil && travel.Impossible {
					require.InDelta(t, 9*3600, travel.ClearsAt-time.Now().Unix(), 9*3600, "no place is 18 hours away")
				}
				previous = verdict.Token
				saved++
			}
		}
		require.Greater(t, saved, 200)
		require.GreaterOrEqual(t, strings.Count(c.must("audit", "--json", "--api-key", c.tenantKey), `"token"`), saved)
		c.must("verify", c.export(), "--key", c.AuditKey)
	})
}

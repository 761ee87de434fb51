package cheat_test

// These cheaters attack what lies beside the outcome, on a running cluster: zones, travel, a device's flags and date,
// and a verdict's life. Each has an honest twin who must pass.

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/world"
)

var (
	durango = geo.Point{Lat: 37.27, Lon: -107.88}
	// towaoc is in the far zone of recordtest.ZonesFile.
	towaoc = geo.Point{Lat: 37.2, Lon: -108.73}
)

type book struct {
	lab     *labtest.Lab
	service *client.Client
	gate    *evidence.Gate
	network *link.Network
}

// A player's key is at Position, and its device says Disguise. With no Kind it measures honestly.
type player struct {
	cheat.Cheater
	lab     *labtest.Lab
	session *evidence.Session
	edit    func(*api.Ask)
	last    *api.Verdict
}

func (b *book) player(t *testing.T, subject string, at geo.Point, zonesByDevice bool) *player {
	t.Helper()
	p := &player{Cheater: cheat.Cheater{Region: "US-CO", Position: at, Disguise: at, Slow: labtest.Slow}, lab: b.lab, edit: func(*api.Ask) {}}
	key, rng := recordtest.NewSigner(t), rand.New(rand.NewPCG(57, 0))
	measure := func(ctx context.Context, challenge *api.Challenge) (submission api.Submission, err error) {
		if p.Kind == "" {
			submission.Reports, _, err = b.network.Measure(ctx, p.Path(), challenge, key)
			return submission, err
		}
		attempt, err := p.Attack(ctx, b.network, challenge, key, rng)
		if err != nil {
			return submission, err
		}
		return attempt.Submissions[0], nil
	}
	var err error
	p.session, err = evidence.NewSession(evidence.SessionConfig{
		Gate: b.gate, NearKm: 2500, Previous: evidence.NoStore(),
		Wants: []evidence.Want{{Tenant: sandbox.Tenant, Subject: subject, SubjectKey: new(key.Public().String()), Region: "US-CO", ZonesByDevice: zonesByDevice}},
		Check: func(ctx context.Context, ask api.Ask) (_ *api.Verdict, err error) {
			ask.Device = &api.DevicePosition{Position: api.Point(p.Disguise), AccuracyKm: 0.02, MeasuredAt: time.Now()}
			p.edit(&ask)
			p.last, err = client.Retry(ctx, time.Minute, func(ctx context.Context) (*api.Verdict, error) { return b.service.Check(ctx, ask, measure) })
			return p.last, err
		},
	})
	require.NoError(t, err)
	t.Cleanup(p.session.Close)
	return p
}

// refusal makes a new check, and returns the doubt that stops the wager, if one does.
func (p *player) refusal(t *testing.T) (doubt api.Doubt) {
	t.Helper()
	passed := false
	p.lab.Unspoiled(func() {
		if passed { // A stall excuses no pass.
			return
		}
		found, err := p.session.Recheck(t.Context(), "127.0.0.1", api.TriggerAction)
		require.NoError(t, err)
		passed, doubt = found.Result != evidence.Neither, found.Doubt
	})
	if passed {
		return ""
	}
	return doubt
}

// expiredForAStockLibrary is true of a verdict that no gate of release 0.5.1 takes.
func expiredForAStockLibrary(t *testing.T, v *api.Verdict) {
	t.Helper()
	token, _, err := jwt.NewParser().ParseUnverified(v.Token, jwt.MapClaims{})
	require.NoError(t, err)
	assert.ErrorIs(t, jwt.NewValidator(jwt.WithLeeway(time.Hour)).Validate(token.Claims), jwt.ErrTokenExpired)
}

func TestNoCheaterOfTheClaimsBesideTheOutcomePasses(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{})
	network, err := link.NewNetwork(lab.Fleet)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	service := lab.As(lab.APIKeys[sandbox.Tenant])
	b := &book{lab, service, &evidence.Gate{Keys: service.Keys, Lab: true}, network}

	t.Run("a jump", b.jump)
	t.Run("a faked or kept position", b.fakedPosition)
	t.Run("a drive over the border", b.drive)
	t.Run("a bet from a zone", b.zones)
}

func (b *book) jump(t *testing.T) {
	p := b.player(t, "jumper", durango, false)
	require.Empty(t, p.refusal(t))
	require.Empty(t, p.refusal(t))
	p.Kind, p.Position, p.Disguise = "delay", cheyenne, geo.Point{Lat: 40.9, Lon: -104.82}
	assert.Equal(t, api.DoubtImpossibleTravel, p.refusal(t))
	assert.Equal(t, api.DoubtImpossibleTravel, p.refusal(t), "trying again")
	p.edit = func(ask *api.Ask) { ask.Device, ask.ExpectAddress = nil, api.Addresses{"192.0.2.1"} }
	assert.NotEmpty(t, p.refusal(t))
	require.Nil(t, p.last.Within)
	p.edit = func(*api.Ask) {}
	assert.Equal(t, api.DoubtImpossibleTravel, p.refusal(t), "after a verdict that places it nowhere")
	expiredForAStockLibrary(t, p.last)
}

func (b *book) fakedPosition(t *testing.T) {
	for doubt, edit := range map[api.Doubt]func(*api.Ask){
		api.DoubtDeviceFlagged: func(ask *api.Ask) { ask.Device.Flags = []api.DeviceFlag{api.FlagMocked} },
		api.DoubtDeviceStale:   func(ask *api.Ask) { ask.Device.MeasuredAt = time.Now().Add(-20 * time.Minute) },
	} {
		p := b.player(t, string(doubt), geo.Point{Lat: 40.9, Lon: -104.82}, false)
		require.Empty(t, p.refusal(t))
		p.Kind, p.Position, p.edit = "delay", cheyenne, edit
		assert.Equal(t, doubt, p.refusal(t))
		expiredForAStockLibrary(t, p.last)
	}
}

func (b *book) drive(t *testing.T) {
	const kmh = 360
	require.NoError(t, b.service.PutRecheck(t.Context(), "US-CO", api.Recheck{SpeedKmh: kmh}))
	defer func() { require.NoError(t, b.service.RemoveRecheck(t.Context(), "US-CO")) }()
	p := b.player(t, "driver", geo.Point{Lat: 40.97, Lon: -104.82}, false)
	require.Empty(t, p.refusal(t))
	colorado, err := world.Region("US-CO")
	require.NoError(t, err)
	_, km := colorado.NearestBorder(p.Position)
	crosses := p.last.Device.MeasuredAt.Add(time.Duration(km / kmh * float64(time.Hour)))
	found, err := p.session.Locate(t.Context(), "127.0.0.1")
	require.NoError(t, err)
	assert.WithinRange(t, found.Claims.FreshUntil(), crosses.Add(-5*time.Second), crosses)
	assert.Equal(t, found.Claims.FreshUntil().Unix(), found.Claims.Expires)
}

func (b *book) zones(t *testing.T) {
	for name, at := range map[string]geo.Point{"Ute Mountain": towaoc, "Stadium": recordtest.Stadium} {
		_, err := b.service.PutZones(t.Context(), "US-CO", []byte(recordtest.ZonesFile), api.ZoneOptions{Where: []string{"name=" + name}})
		require.NoError(t, err)
		require.Empty(t, b.player(t, name+" honest", labtest.Denver, name == "Stadium").refusal(t))
		assert.Equal(t, api.DoubtInZone, b.player(t, name+" careless", at, true).refusal(t))

		for _, kind := range []string{"delay", "relay", "guess", "withhold", "forge"} {
			p := b.player(t, name+" "+kind, at, false)
			p.Kind, p.Disguise = kind, labtest.Denver
			p.edit = func(ask *api.Ask) { ask.ZonesByDevice = true } // The gate was not told.
			assert.NotEmpty(t, p.refusal(t), kind)
			assert.NotEqual(t, api.ZonesProvenClear, p.last.Zones.Status, kind)
			expiredForAStockLibrary(t, p.last)
		}
	}
}

package judge_test

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

const (
	square   = `[[0,0],[10,0],[10,10],[0,10],[0,0]]`
	colorado = `[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]`
)

func polygon(tb testing.TB, centre geo.Point, rings string) *region.Region {
	tb.Helper()
	r, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[`+rings+`]}`), region.Options{Centre: &centre})
	require.NoError(tb, err)
	return r
}

func lonLat(lon, lat float64) geo.Point { return geo.Point{Lat: lat, Lon: lon} }

// disc is a measurement that gives a disc of at least km, from a metro of its own.
func disc(verifier geo.Point, km float64) judge.Measurement {
	rtt := math.Ceil(km / judge.RadiusKm(time.Nanosecond, judge.DefaultSpeed, 0))
	return judge.Measurement{Metro: fmt.Sprint(verifier), Position: verifier, RTT: time.Duration(rtt)}
}

// round returns discs from verifiers km from the prover, which reach spareKm past it.
func round(prover geo.Point, km, spareKm float64, bearings ...float64) (valid []judge.Measurement) {
	for _, bearing := range bearings {
		valid = append(valid, disc(geo.Destination(prover, bearing, km), km+spareKm))
	}
	return valid
}

func four(prover geo.Point, spareKm float64) []judge.Measurement {
	return round(prover, 1500, spareKm, 0, 90, 180, 270)
}

func six(prover geo.Point, spareKm float64) []judge.Measurement {
	return round(prover, 1500, spareKm, 0, 60, 120, 180, 240, 300)
}

func with(valid []judge.Measurement, change func(i int, m *judge.Measurement)) []judge.Measurement {
	for i := range valid {
		change(i, &valid[i])
	}
	return valid
}

var (
	waived   = api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}
	noAnchor = api.Policy{Waive: []api.Waiver{api.WaiveAnchor}}
	noLiar   = api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}
)

func only(addr netip.Addr) []netip.Prefix {
	return []netip.Prefix{netip.PrefixFrom(addr, addr.BitLen())}
}

// decide judges by the possible area alone.
func decide(r *region.Region, valid ...judge.Measurement) judge.Result {
	return judge.Judge(judge.Input{Region: r, Speed: judge.DefaultSpeed, Policy: waived, Valid: valid})
}

func TestOutcomesAndReasons(t *testing.T) {
	centre, abroad := lonLat(5, 5), lonLat(14, 5)
	r := polygon(t, centre, square)
	home, proxy := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	from := func(first, rest netip.Addr) func(int, *judge.Measurement) {
		return func(i int, m *judge.Measurement) { m.Addr = []netip.Addr{first, rest}[min(i, 1)] }
	}
	slowFirst := func(i int, m *judge.Measurement) {
		if i == 0 {
			m.RTT = judge.Bound(r, m.Position, judge.DefaultSpeed) + 1
		}
	}
	for name, c := range map[string]struct {
		valid  []judge.Measurement
		policy *api.Policy // nil waives both protections
		expect []netip.Prefix
		want   api.Reason
	}{
		"inside":                       {valid: four(centre, 20)},
		"outside":                      {valid: append(six(abroad, 20), disc(abroad, 100)), want: api.ReasonOutside},
		"outside by the overlap alone": {valid: round(abroad, 1500, 20, 0, 5, 180, 185, 270), want: api.ReasonNoAnchor},
		"outside by two":               {valid: round(abroad, 50, 20, 0, 180), want: api.ReasonOutside},
		"outside by one alone":         {valid: append(six(centre, 1100), disc(abroad, 10)), want: api.ReasonRestsOnOneVerifier},
		"outside by the only":          {valid: round(abroad, 50, 20, 0), want: api.ReasonTooFewVerifiers},
		"nothing":                      {want: api.ReasonTooFewVerifiers},
		"three":                        {valid: round(centre, 300, 20, 0, 120, 240), want: api.ReasonTooFewVerifiers},
		"two metros": {
			valid: with(four(centre, 20), func(i int, m *judge.Measurement) { m.Metro = fmt.Sprint(i % 2) }),
			want:  api.ReasonTooFewVerifiers,
		},
		"a gap of 180°":                 {valid: round(centre, 100, 20, 0, 60, 120, 180), want: api.ReasonNotSurrounded},
		"a gap of 179°":                 {valid: round(centre, 100, 20, 0, 60, 120, 181)},
		"one past the bound":            {valid: with(four(centre, 20), slowFirst), want: api.ReasonTooSlow},
		"a spare past the bound":        {valid: with(six(centre, 20), slowFirst)},
		"larger than the region":        {valid: six(centre, 1000), want: api.ReasonTooSlow},
		"the whole Earth":               {valid: six(centre, 9000), want: api.ReasonTooSlow},
		"near the border":               {valid: six(lonLat(9.9, 5), 20), want: api.ReasonNearBorder},
		"no overlap":                    {valid: four(centre, -0.001), want: api.ReasonDiscsDisagree},
		"no overlap outside":            {valid: six(abroad, -1), want: api.ReasonDiscsDisagree},
		"overlap in pairs only":         {valid: slices.Repeat(round(centre, 300, -5, 0, 120, 240), 2), want: api.ReasonDiscsDisagree},
		"an overlap of 10 cm":           {valid: four(centre, 0.00005)},
		"a negative round trip":         {valid: append(round(centre, 300, 20, 0, 120, 240), disc(centre, -1)), want: api.ReasonTooSlow},
		"two addresses":                 {valid: with(four(centre, 20), from(home, proxy)), want: api.ReasonAddressMismatch},
		"two addresses outside":         {valid: with(six(abroad, 20), from(home, proxy)), want: api.ReasonAddressMismatch},
		"another address":               {valid: with(four(centre, 20), from(proxy, proxy)), expect: only(home), want: api.ReasonAddressMismatch},
		"a mapped address":              {valid: with(four(centre, 20), from(netip.AddrFrom16(home.As16()), home)), expect: only(home)},
		"two addresses in a prefix":     {valid: with(four(centre, 20), from(home, proxy)), expect: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/30")}},
		"two addresses in a list":       {valid: with(four(centre, 20), from(home, proxy)), expect: append(only(home), only(proxy)...)},
		"one of two addresses":          {valid: with(four(centre, 20), from(home, proxy)), expect: only(home), want: api.ReasonAddressMismatch},
		"the default":                   {valid: append(six(centre, 20), disc(centre, 50)), policy: &api.Policy{}},
		"the default without an anchor": {valid: six(centre, 20), policy: &api.Policy{}, want: api.ReasonNoAnchor},
		"the default on one verifier":   {valid: append(six(centre, 700), disc(centre, 10)), policy: &api.Policy{}, want: api.ReasonRestsOnOneVerifier},
		"one of two anchors":            {valid: append(six(centre, 20), disc(centre, 50)), policy: &api.Policy{TwoAnchors: true}, want: api.ReasonNoAnchor},
		"two anchors":                   {valid: append(six(centre, 700), round(centre, 30, 20, 0, 180)...), policy: &api.Policy{TwoAnchors: true}},
		"one of two discs outside": {
			valid: append(round(abroad, 1500, 20, 0, 5, 180, 185, 270), disc(abroad, 100)), policy: &api.Policy{TwoAnchors: true}, want: api.ReasonNoAnchor,
		},
		"six of six":        {valid: six(centre, 20), policy: &api.Policy{MinVerifiers: 6, Waive: waived.Waive}},
		"six of seven":      {valid: six(centre, 20), policy: &api.Policy{MinVerifiers: 7}, want: api.ReasonTooFewVerifiers},
		"a policy of three": {valid: round(centre, 300, 20, 0, 120, 240), policy: &api.Policy{MinVerifiers: 3}, want: api.ReasonTooFewVerifiers},
		"survives a liar":   {valid: six(centre, 20), policy: &noAnchor},
		"rests on one": {
			valid: append(six(centre, 700), disc(centre, 10)), policy: &noAnchor, want: api.ReasonRestsOnOneVerifier,
		},
		"no anchor": {valid: four(centre, 20), policy: &noLiar, want: api.ReasonNoAnchor},
		"an anchor": {valid: append(four(centre, 20), disc(lonLat(6, 5), 120)), policy: &noLiar},
	} {
		t.Run(name, func(t *testing.T) {
			got := judge.Judge(judge.Input{Region: r, Speed: judge.DefaultSpeed, Policy: *cmp.Or(c.policy, &waived), Expect: c.expect, Valid: c.valid})
			require.Equal(t, c.want, got.Reason)
			require.Equal(t, c.want == "", got.Outcome == api.Confirmed)
			require.Equal(t, c.want == api.ReasonOutside, got.Outcome == api.Rejected)
			require.Equal(t, c.want == api.ReasonDiscsDisagree || c.want == api.ReasonAddressMismatch || c.valid == nil, got.Within == nil)
		})
	}
}

func TestHoleInsideTheRim(t *testing.T) {
	for _, hole := range []string{`[[4,4],[4,6],[6,6],[6,4],[4,4]]`, `[[4,4],[6,4],[6,6],[4,6],[4,4]]`} {
		got := decide(polygon(t, lonLat(2, 2), square+","+hole), append(six(lonLat(5, 5), 300), disc(lonLat(5, 5), 200))...)
		require.Equal(t, api.ReasonNearBorder, got.Reason)
		require.False(t, got.Anchored)
		require.InDelta(t, 1.1*110.8, got.MaxKmOutside, 0.1*110.8, "the hole's middle is 110.8 km from its sides")
	}
}

func TestNotchBetweenTheCorners(t *testing.T) {
	const notched = `[[0,0],[10,0],[10,10],[5.1,10],[5.1,4],[4.9,4],[4.9,10],[0,10],[0,0]]`
	require.Equal(t, api.Confirmed, decide(polygon(t, lonLat(3, 3), square), four(lonLat(5, 5), 60)...).Outcome)
	require.Equal(t, api.ReasonNearBorder, decide(polygon(t, lonLat(3, 3), notched), four(lonLat(5, 5), 60)...).Reason)
}

func TestEdgesFollowParallels(t *testing.T) {
	r := polygon(t, lonLat(-105.5, 39), colorado)
	require.Equal(t, api.Rejected, decide(r, append(six(lonLat(-105.5, 41.03), 0.5), disc(lonLat(-105.5, 41.03), 1))...).Outcome)
	require.Equal(t, api.Confirmed, decide(r, six(lonLat(-105.5, 37.03), 0.5)...).Outcome)
}

func TestAMetreDecides(t *testing.T) {
	r := polygon(t, lonLat(-105.5, 39), colorado)
	for lon := -108.0; lon < -103; lon += 0.0137 {
		verifier := geo.Destination(lonLat(lon, 41), 180, 30)
		require.Equal(t, api.Confirmed, decide(r, append(six(verifier, 100), disc(verifier, 29.999))...).Outcome)
		require.Equal(t, api.ReasonNearBorder, decide(r, append(six(verifier, 100), disc(verifier, 30.00001))...).Reason)
	}
}

func TestOneKeyInTwoPlaces(t *testing.T) {
	frankfurt, ashburn := lonLat(8.68, 50.11), lonLat(-77.49, 39.04)
	valid := slices.Concat(round(frankfurt, 20, 186, 0, 120, 240), round(ashburn, 20, 186, 0, 120, 240))
	got := decide(polygon(t, frankfurt, `[[0,45],[18,45],[18,55],[0,55],[0,45]]`), valid...)
	require.Equal(t, api.ReasonDiscsDisagree, got.Reason)
}

func TestSlowProverNearABorderIsNotRejected(t *testing.T) {
	hoboken := lonLat(-74.03, 40.74)
	r := polygon(t, lonLat(-74.7, 40.2), `[[-75.5,39],[-74.02,39],[-74.02,41.3],[-75.5,41.3],[-75.5,39]]`)
	valid := with(round(hoboken, 100, 4, 20, 90, 150, 200, 240, 300), func(_ int, m *judge.Measurement) { m.RTT += 15 * time.Millisecond })
	got := decide(r, valid...)
	require.Equal(t, api.Inconclusive, got.Outcome)
	require.Equal(t, api.ReasonTooSlow, got.Reason)
	require.Less(t, geo.DistanceKm(got.Within.Centre, hoboken), got.Within.RadiusKm)
}

// The five honest verifiers in South Africa are 8,000 km from the prover.
func TestVerifierListedInTheWrongPlace(t *testing.T) {
	pretoria, bucharest, centre := lonLat(28.19, -25.75), lonLat(26.1, 44.43), lonLat(25, -29)
	valid := with(round(centre, 400, 0, 0, 72, 144, 216, 288), func(_ int, m *judge.Measurement) {
		*m = disc(m.Position, geo.DistanceKm(m.Position, bucharest))
	})
	got := decide(polygon(t, centre, `[[17,-34],[32,-34],[32,-23],[17,-23],[17,-34]]`), append(valid, disc(pretoria, 20))...)
	require.Equal(t, api.ReasonTooSlow, got.Reason)
	require.Equal(t, []bool{false, false, false, false, false, true}, got.Counted)
}

func TestPhysics(t *testing.T) {
	require.InDelta(t, 1032.15, judge.RadiusKm(10*time.Millisecond, 205, 1), 1e-9)
	r, verifier := polygon(t, lonLat(5, 5), square), lonLat(0, 0)
	want := (4*geo.DistanceKm(verifier, lonLat(10, 10))/205 + 10) * 1e6
	require.InDelta(t, want, float64(judge.Bound(r, verifier, 205)), 20)
	require.InDelta(t, want, float64(judge.Bound(r, verifier, 300)), 20, "a faster signal does not make fibre faster")
	require.InDelta(t, 10*want, float64(judge.Bound(r, verifier, 20.5)), 200)
}

func TestAreaOfTwoDiscs(t *testing.T) {
	discs := []geo.Circle{{Centre: lonLat(179, 60), RadiusKm: 400}, {Centre: lonLat(-175, 61), RadiusKm: 200}}
	outline, everywhere := judge.Area(discs)
	require.False(t, everywhere)
	require.Greater(t, len(outline), 50)
	for i, p := range outline {
		beyond := max(geo.DistanceKm(p, discs[0].Centre)-400, geo.DistanceKm(p, discs[1].Centre)-200)
		require.InDelta(t, 0.05, beyond, 0.0501)
		require.LessOrEqual(t, geo.DistanceKm(p, outline[(i+1)%len(outline)]), 50.001)
	}
	discs[0].RadiusKm = 100
	outline, everywhere = judge.Area(discs)
	require.True(t, len(outline) == 0 && !everywhere)
	_, everywhere = judge.Area([]geo.Circle{{RadiusKm: 10_100}})
	require.True(t, everywhere)
}

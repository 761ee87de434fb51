package history

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// square reaches 425 km or more from 40,-83.
var square, _ = region.Parse([]byte(`{"type":"Polygon","coordinates":[[[-88,35],[-78,35],[-78,45],[-88,45],[-88,35]]]}`), region.Options{})

// run is a whole one.
type run struct {
	Truth
	Checks []Check
	Audit  []Verdict
	Reads  []Read
}

// feeds are ways to give a run to a checker, which must all find the same.
var feeds = map[string]func(*run, *Checker){
	"at once": func(r *run, k *Checker) { k.Add(r.Checks, r.Audit) },
	"the log last": func(r *run, k *Checker) {
		k.Add(r.Checks, nil)
		for one := range slices.Chunk(r.Audit, 1) {
			k.Add(nil, one)
		}
	},
	"the checks last, and backwards": func(r *run, k *Checker) {
		k.Add(nil, r.Audit)
		for _, c := range slices.Backward(r.Checks) {
			k.Add([]Check{c}, nil)
		}
	},
}

func (r *run) broken(feed string) []Rule {
	found := new(Violations)
	k := NewChecker(r.Truth, found)
	k.Expect(r.Reads)
	feeds[feed](r, k)
	k.Finish(r.Reads, r.SkewMs)
	return rulesIn(found)
}

// soundRecord has n confirmed checks, 100 ms apart, each measured by four verifiers 100 km around it.
func soundRecord(n int) *run {
	centre := geo.Point{Lat: 40, Lon: -83}
	r := &run{Truth: Truth{Centres: map[string]geo.Point{"R": centre}, Sites: map[string]Site{}}}
	r.Regions = map[string]*region.Region{"R": square}
	names := []string{"north", "east", "south", "west"}
	for i, name := range names {
		r.Sites[name] = Site{Metro: name, Position: geo.Destination(centre, float64(90*i), 100)}
	}
	for i := range n {
		at, id, seq := float64(100*i), fmt.Sprint("c", i), uint64(i+1)
		c := Check{
			Challenge: id, Tenant: "t", Region: "R", Kind: Honest, Lat: centre.Lat, Lon: centre.Lon, StartMs: at, IssuedMs: at + 1, Provable: true,
			Answers: []Answer{{SentMs: at + 10, GotMs: at + 15, Outcome: Confirmed, Seq: seq}},
		}
		v := Verdict{Challenge: id, Tenant: "t", Seq: seq, Region: "R", Outcome: Confirmed}
		for _, name := range names {
			c.Links = append(c.Links, Link{Verifier: name, InjectedUs: 1000, ProbeMs: at + 2, ReportMs: at + 8})
			v.Evidence.Measurements = append(v.Evidence.Measurements, Measurement{Verifier: name, Counted: true, RTTUs: 1000, RadiusKm: 104})
		}
		r.Checks, r.Audit = append(r.Checks, c), append(r.Audit, v)
	}
	return r
}

func rulesIn(found *Violations) []Rule {
	var rules []Rule
	for _, v := range found.List() {
		rules = append(rules, v.Rule)
	}
	return rules
}

func (r *run) setOutcome(i int, outcome, reason string) {
	r.Audit[i].Outcome, r.Audit[i].Reason = outcome, reason
	r.Checks[i].Answers[0].Outcome, r.Checks[i].Answers[0].Reason = outcome, reason
}

// reject has a check claim a region that is 1,000 km away, and be rejected.
func (r *run) reject(i int) {
	r.Regions["far"], _ = region.Parse([]byte(`{"type":"Polygon","coordinates":[[[-88,50],[-78,50],[-78,55],[-88,55],[-88,50]]]}`), region.Options{})
	r.Checks[i].Region, r.Audit[i].Region = "far", "far"
	r.setOutcome(i, Rejected, "outside")
}

func (r *run) setRadii(i int, radii ...float64) {
	for j, km := range radii {
		r.Audit[i].Evidence.Measurements[j].RadiusKm = km
	}
}

// holdLast makes the last check's reports from "east", and its submission, come at the given time.
func (r *run) holdLast(reportMs, sentMs float64) {
	r.Checks[2].Link("east").ReportMs = reportMs
	r.Checks[2].Answers[0].SentMs, r.Checks[2].Answers[0].GotMs = sentMs, sentMs+5
}

func swapFirstTwo(r *run) {
	r.Audit[0].Challenge, r.Audit[1].Challenge = "c1", "c0"
	r.Checks[0].Answers[0].Seq, r.Checks[1].Answers[0].Seq = 2, 1
}

func TestVerifyFindsEachPlantedViolation(t *testing.T) {
	for name, test := range map[string]struct {
		want  Rule
		plant func(r *run)
	}{
		"cheater confirmed":   {CheaterConfirmed, func(r *run) { r.Checks[1].Kind = "relay" }},
		"misplaced confirmed": {CheaterConfirmed, func(r *run) { r.Checks[1].Kind = Misplaced }},
		"cheater confirmed unseen": {CheaterConfirmed, func(r *run) {
			r.Checks[1].Kind, r.Checks[1].Answers[0].Outcome = "delay", Lost
		}},
		"honest rejected":       {HonestRejected, func(r *run) { r.reject(1) }},
		"outside its circle":    {FalseFigure, func(r *run) { r.Audit[1].Within = &Circle{Place{40, -84}, 85} }},
		"not so deep":           {FalseFigure, func(r *run) { r.Audit[1].MinKmInside = new(430.0) }},
		"farther out":           {FalseFigure, func(r *run) { r.Checks[1].Kind = "outside"; r.reject(1); r.Audit[1].MaxKmOutside = new(500.0) }},
		"no anchor":             {NoAnchor, func(r *run) { r.setRadii(1, 430, 345, 435, 345) }},
		"rests on one":          {RestsOnOne, func(r *run) { r.setRadii(1, 104, 900, 900, 900) }},
		"no reason":             {NoReason, func(r *run) { r.setOutcome(1, Inconclusive, "") }},
		"a microsecond short":   {ShortRoundTrip, func(r *run) { r.Audit[1].Evidence.Measurements[2].RTTUs = 999 }},
		"disc too small":        {DiscMissesProver, func(r *run) { r.Audit[1].Evidence.Measurements[2].RadiusKm = 99 }},
		"borrowed report":       {NeverMeasured, func(r *run) { r.Checks[1].Links = r.Checks[1].Links[1:] }},
		"cut throughout":        {FaultyCounted, func(r *run) { r.Faults = []Fault{{90, 150, "cut", "east"}} }},
		"paused throughout":     {FaultyCounted, func(r *run) { r.Faults = []Fault{{90, 150, "pause", "east"}} }},
		"dead throughout":       {FaultyCounted, func(r *run) { r.Faults = []Fault{{90, 150, "kill", "east"}} }},
		"paused in the middle":  {FaultyCounted, func(r *run) { r.Faults = []Fault{{204, 404, "pause", "east"}}; r.holdLast(406, 410) }},
		"dead before judgement": {FaultyCounted, func(r *run) { r.Faults = []Fault{{300, 900, "kill", "east"}}; r.holdLast(208, 9000) }},
		"cut off at judgement":  {FaultyCounted, func(r *run) { r.Faults = []Fault{{300, 9900, "cut", "east"}}; r.holdLast(208, 9000) }},
		"three verifiers":       {ConfirmedOnTooFew, func(r *run) { r.Audit[1].Evidence.Measurements[0].Counted = false }},
		"one verifier twice":    {ConfirmedOnTooFew, func(r *run) { r.Audit[1].Evidence.Measurements[0].Verifier = "east" }},
		"two metros": {ConfirmedOnTooFew, func(r *run) {
			r.Sites["north"], r.Sites["south"] = Site{"east", r.Sites["north"].Position}, Site{"west", r.Sites["south"].Position}
		}},
		"all on one side": {ConfirmedFromASide, func(r *run) { r.Centres["R"] = geo.Point{Lat: 40, Lon: -85} }},
		"second outcome": {TwoVerdicts, func(r *run) {
			r.Checks[1].Answers = append(r.Checks[1].Answers, Answer{SentMs: 500, GotMs: 505, Outcome: Inconclusive, Reason: "too_slow", Seq: 2})
		}},
		"second number": {TwoVerdicts, func(r *run) {
			r.Checks[1].Answers = append(r.Checks[1].Answers, Answer{SentMs: 500, GotMs: 505, Outcome: Confirmed, Seq: 4})
		}},
		"saved twice":  {TwoVerdicts, func(r *run) { r.Audit = append(r.Audit, r.Audit[0]); r.Audit[3].Seq = 4 }},
		"issued twice": {ChallengeRepeated, func(r *run) { r.Checks = append(r.Checks, r.Checks[0]) }},
		"tail lost":    {VerdictLost, func(r *run) { r.Audit = r.Audit[:2] }},
		"a first look lost": {VerdictLost, func(r *run) {
			r.Checks[1].FirstLook = &r.Checks[2]
			r.Checks, r.Audit = r.Checks[:2], r.Audit[:2]
		}},
		"outcome changed": {VerdictChanged, func(r *run) {
			r.Audit[1].Outcome, r.Audit[1].Reason = Inconclusive, "near_border"
		}},
		"in another tenant's log": {VerdictChanged, func(r *run) { r.Checks[1].Tenant = "other" }},
		"read then rolled back":   {VerdictChanged, func(r *run) { r.Reads = []Read{{"t", 300, 4, "gone"}} }},
		"read then replaced":      {VerdictChanged, func(r *run) { r.Reads = []Read{{"t", 300, 3, "gone"}} }},
		"from nowhere":            {VerdictUnasked, func(r *run) { r.Checks = r.Checks[:2] }},
		"gap":                     {AuditGap, func(r *run) { r.Audit[2].Seq, r.Checks[2].Answers[0].Seq = 4, 4 }},
		"out of order":            {AuditGap, func(r *run) { r.Audit[1], r.Audit[2] = r.Audit[2], r.Audit[1] }},
		"against real time":       {AuditAgainstTime, swapFirstTwo},
		"stale read":              {StaleRead, func(r *run) { r.Reads = []Read{{"t", 116, 1, "c0"}} }},
		"nobody confirmed": {NobodyConfirmed, func(r *run) {
			for i := range r.Checks {
				r.setOutcome(i, Inconclusive, "too_slow")
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := soundRecord(3)
			test.plant(r)
			for feed := range feeds {
				assert.Equal(t, []Rule{test.want}, r.broken(feed), feed)
			}
		})
	}
}

func TestVerifyAllowsWhatThePromisesAllow(t *testing.T) {
	for name, change := range map[string]func(r *run){
		"nothing":               func(*run) {},
		"saved but never heard": func(r *run) { r.Checks[1].Answers[0] = Answer{SentMs: 110, GotMs: 900, Outcome: Lost} },
		"resubmitted": func(r *run) {
			r.Checks[0].Answers = append(r.Checks[0].Answers,
				Answer{SentMs: 500, GotMs: 505, Outcome: Confirmed, Seq: 1}, Answer{SentMs: 600, GotMs: 605, Outcome: Refused})
		},
		"nobody provable": func(r *run) {
			for i := range r.Checks {
				r.Checks[i].Provable = false
				r.setOutcome(i, Inconclusive, "too_slow")
			}
		},
		"no challenge": func(r *run) {
			r.Checks = append(r.Checks, Check{Kind: Honest, Answers: []Answer{{Outcome: RetryLater}}})
		},
		"overlapping either way":  func(r *run) { swapFirstTwo(r); r.Checks[0].Answers[0].GotMs = 112 },
		"within the clocks' skew": func(r *run) { swapFirstTwo(r); r.SkewMs = 96 },
		"read beside a commit":    func(r *run) { r.Reads = []Read{{"t", 114, 1, "c0"}, {"t", 114, 2, "c1"}, {"t", 1, 0, ""}} },
		"fault between checks":    func(r *run) { r.Faults = []Fault{{20, 90, "kill", "east"}} },
		"back before judgement":   func(r *run) { r.Faults = []Fault{{300, 8000, "cut", "east"}}; r.holdLast(208, 9000) },
		"cheater rejected":        func(r *run) { r.Checks[1].Kind = "outside"; r.reject(1) },
		"a lie": func(r *run) {
			r.Checks[1].Liars, r.Audit[1].Evidence.Measurements[1] = []string{"east"}, Measurement{Verifier: "east", Counted: true, RTTUs: 9, RadiusKm: 2}
			r.Faults = []Fault{{0, 900, "lie", "east"}}
		},
		"true figures": func(r *run) { r.Audit[1].Within, r.Audit[1].MinKmInside = &Circle{Place{40, -84}, 86}, new(425.0) },
		"true of one copy": func(r *run) {
			r.Checks[1].Copies, r.Audit[1].Within = [][2]float64{{50, 8}}, &Circle{Place{50, 8}, 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := soundRecord(3)
			change(r)
			for feed := range feeds {
				assert.Empty(t, r.broken(feed), feed)
			}
		})
	}
}

func TestTokens(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, stranger, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	tokens, err := NewTokens(fmt.Appendf(nil, `{"keys":[{"kid":"k","crv":"Ed25519","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public)))
	require.NoError(t, err)

	broken := func(key ed25519.PrivateKey, kid, outcome string) []Rule {
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"challenge": "c0", "tenant": "t", "seq": 1, "region": "R", "outcome": outcome, "exp": 1,
		})
		token.Header["kid"] = kid
		signed, err := token.SignedString(key)
		require.NoError(t, err)
		var found Violations
		tokens.Verify(signed, &soundRecord(1).Audit[0], &found)
		return rulesIn(&found)
	}
	assert.Empty(t, broken(private, "k", Confirmed))
	assert.Equal(t, []Rule{BadToken}, broken(stranger, "k", Confirmed))
	assert.Equal(t, []Rule{BadToken}, broken(private, "unpublished", Confirmed))
	assert.Equal(t, []Rule{BadToken}, broken(private, "k", Rejected))
}

func TestWriteLinesKeepsOrder(t *testing.T) {
	checks := soundRecord(10_000).Checks
	var out bytes.Buffer
	require.NoError(t, WriteLines(&out, checks))
	var read []Check
	for line := range bytes.Lines(out.Bytes()) {
		var c Check
		require.NoError(t, json.Unmarshal(line, &c))
		read = append(read, c)
	}
	assert.Equal(t, checks, read)
}

func BenchmarkWholeKickOff(b *testing.B) {
	r := soundRecord(1_500_000)
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			r.broken("at once")
		}
	})
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, WriteLines(io.Discard, r.Checks))
		}
	})
}

func TestAPairIsSettledOnceAndThenForgotten(t *testing.T) {
	r := soundRecord(100)
	k := NewChecker(r.Truth, new(Violations))
	assert.Empty(t, k.Add(r.Checks[:10], nil).Checks)
	assert.Len(t, k.Add(r.Checks[10:50], r.Audit[:60]).Checks, 50)
	assert.Len(t, k.Add(r.Checks[50:], r.Audit[60:99]).Checks, 49)
	assert.Empty(t, k.verdicts)
	assert.Equal(t, r.Checks[99:], k.Finish(nil, 0).Checks)
}

func TestAFrontierAnswersAsAllItsEventsWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var f frontier
	var all []event
	for _, n := range rng.Perm(5000) {
		all = append(all, event{float64(n + rng.IntN(500)), uint64(n + 1)})
		f.add(all[len(all)-1])
	}
	for ms := 0.0; ms < 5600; ms += 7 {
		var highest uint64
		for _, e := range all {
			if e.ms < ms {
				highest = max(highest, e.seq)
			}
		}
		require.Equal(t, highest, f.highestBefore(ms).seq)
	}
	assert.Less(t, len(f.events), len(all)/10)
}

// The challenges between the two are only hashes, as they would be by then.
func TestARepeatIsFoundAfterMillionsOfOthers(t *testing.T) {
	r := soundRecord(2)
	r.Checks[1].Challenge, r.Audit[1].Challenge = "c0", "c0"
	found := new(Violations)
	k := NewChecker(r.Truth, found)
	k.Add(r.Checks[:1], r.Audit[:1])
	for i := range 9_000_000 {
		k.paired.add(strconv.Itoa(i))
	}
	k.Add(r.Checks[1:], r.Audit[1:])
	k.Finish(nil, 0)
	require.Equal(t, []Rule{ChallengeRepeated}, rulesIn(found))
	assert.Equal(t, 1, found.List()[0].Count)
}

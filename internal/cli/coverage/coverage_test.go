package coverage

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/draw/drawtest"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

var fibre = Fibre

func question(tb testing.TB, name string, link Link, verifiers ...string) Question {
	tb.Helper()
	r, err := world.Region(name)
	require.NoError(tb, err)
	matched, err := world.MatchVerifiers(verifiers...)
	require.NoError(tb, err)
	q := Question{Name: name, Region: r, Link: link, InService: api.InService{Speed: judge.DefaultSpeed}}
	for _, v := range matched {
		q.Verifiers = append(q.Verifiers, api.Listing{Verifier: v.ID, Metro: v.Metro, Position: api.Point(v.Position), ErrorKm: 1})
	}
	return q
}

func TestColorado(t *testing.T) {
	q := question(t, "US-CO", fibre, "den-1", "slc-1", "abq-1", "cpr-1", "ict-1")
	q.Policy = api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}
	r := Study(q)
	require.InDelta(t, 0.7, r.Confirmed, 0.1)
	assert.InDelta(t, 1, r.Confirmed+r.Reasons[api.ReasonNearBorder], 0.001)
	assert.True(t, slices.IsSortedFunc(r.Usual, func(a, b Usual) int { return int(1e4 * (b.Confirmed - a.Confirmed)) }), "slower links do worse")
	assert.Zero(t, r.Usual[3].Confirmed, "a home cannot be placed")

	t.Run("Albuquerque is the single point of failure", func(t *testing.T) {
		assert.Equal(t, Loss{Verifier: "abq-1", Metro: "Albuquerque", Fatal: true, Stops: true}, r.Losses[0])
		assert.False(t, r.Losses[1].Fatal)
		assert.True(t, slices.ContainsFunc(r.Sites, func(s Site) bool { return slices.Contains(s.Relieves, "abq-1") }))
	})
	t.Run("a loss and a site come true", func(t *testing.T) {
		less, more := q, q
		less.Verifiers = slices.DeleteFunc(slices.Clone(q.Verifiers), r.Losses[1].takes)
		assert.InDelta(t, r.Losses[1].Confirmed, Study(less).Confirmed, 0.005)
		more.Verifiers = append(slices.Clone(q.Verifiers), api.Listing{Verifier: "new", Metro: "New", Position: r.Sites[0].Position, ErrorKm: 1})
		assert.InDelta(t, r.Sites[0].Confirmed, Study(more).Confirmed, 0.005)
		assert.Greater(t, r.Sites[0].Confirmed, r.Confirmed+0.03)
	})
	t.Run("it repeats, and a slowed map changes nothing", func(t *testing.T) {
		assert.Equal(t, r.Picture(), Study(q).Picture())
		slowed := q
		slowed.Speed /= 10
		assert.InDelta(t, r.Confirmed, Study(slowed).Confirmed, 0.001)
	})
	t.Run("the picture", func(t *testing.T) {
		picture := drawtest.Read(t, r.Picture())
		assert.Contains(t, picture.Words(), r.Sentence())
		confirmedAt := map[string]bool{}
		for _, mark := range picture.All("g") {
			if mark.Children[0].XMLName.Local == "title" {
				confirmedAt[mark.Children[0].Text] = picture.Fills(confirmedStyle.Fill, mark.Children[1].Centre())
			}
		}
		assert.Subset(t, confirmedAt, map[string]bool{"den-1, Denver": true, "abq-1, Albuquerque": false})
	})
}

// A hole of 340 m in Denver costs far more people than area.
func TestPeopleAreWeighedWhenGiven(t *testing.T) {
	q := question(t, "US-CO", fibre, "den-1", "slc-1", "abq-1", "cpr-1", "ict-1")
	q.Policy = api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}
	people, _, err := places.ReadPeople(world.File("places.csv"))
	require.NoError(t, err)
	shares := func(hole string) (area, ofPeople *Report) {
		q.Region, err = region.Parse([]byte(`{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]`+hole+`]}`), region.Options{})
		require.NoError(t, err)
		withPeople := q
		withPeople.People = people.In("US-CO", q.Region)
		return Study(q), Study(withPeople)
	}
	area, ofPeople := shares("")
	holedArea, holedPeople := shares(`,[[-104.992,39.738],[-104.988,39.738],[-104.988,39.741],[-104.992,39.741],[-104.992,39.738]]`)
	assert.Less(t, area.Confirmed-holedArea.Confirmed, 0.08)
	assert.Greater(t, ofPeople.Confirmed-holedPeople.Confirmed, 0.15)
	assert.Contains(t, drawtest.Read(t, holedPeople.Picture()).Words(), "of the people in US-CO")
	t.Log(area.Confirmed, holedArea.Confirmed, ofPeople.Confirmed, holedPeople.Confirmed)
}

// With an anchor and one verifier inside, a prover is confirmed in a disc whose area is known.
func TestTheShareIsOfArea(t *testing.T) {
	r, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[[[-2,-2],[2,-2],[2,2],[-2,2],[-2,-2]]]}`), region.Options{})
	require.NoError(t, err)
	q := Question{Region: r, Link: Link{AccessMs: 0.5, Stretch: 1.2}, InService: api.InService{Speed: 205}}
	q.Policy.Waive = []api.Waiver{api.WaiveSurviveLiar}
	for i, at := range []api.Point{{}, {Lat: 4}, {Lat: -4}, {Lon: 4}, {Lon: -4}} {
		q.Verifiers = append(q.Verifiers, api.Listing{Verifier: string(rune('a' + i)), Metro: string(rune('A' + i)), Position: at})
	}
	halfKm := 2 * geo.KmPerDegree
	radiusKm := (halfKm/(205*1.006/2) - 0.5) * 100 / 1.2
	assert.InDelta(t, math.Pi*radiusKm*radiusKm/(4*halfKm*halfKm), Study(q).Confirmed, 0.01)
}

func TestARegionThatIsNotSurroundedIsToldWhatWouldFixIt(t *testing.T) {
	q := question(t, "US-CO", fibre, "den-1", "slc-1", "cpr-1", "ict-1")
	r := Study(q)
	assert.Equal(t, map[api.Reason]float64{api.ReasonNotSurrounded: 1}, r.Reasons)
	assert.Contains(t, r.Sentence(), "No challenge is issued")
	require.NotEmpty(t, r.Sites)
	assert.True(t, r.Sites[0].Surrounds)
	assert.Less(t, r.Sites[0].Position.Lat, q.Region.Centre().Lat)

	q.Verifiers = nil
	r = Study(q)
	assert.Equal(t, map[api.Reason]float64{api.ReasonTooFewVerifiers: 1}, r.Reasons)
	assert.Contains(t, drawtest.Read(t, r.Picture()).Words(), NoSites)
}

func TestAGridHasCellsHoweverThinTheRegion(t *testing.T) {
	for _, geoJSON := range []string{
		`{"type":"Polygon","coordinates":[[[0,0],[0.0001,0],[0.0001,0.0001],[0,0.0001],[0,0]]]}`,
		`{"type":"Polygon","coordinates":[[[0,0],[40,30],[40,30.0001],[0,0.0001],[0,0]]]}`,
		`{"type":"MultiPolygon","coordinates":[[[[179,0],[180,0],[180,1],[179,1],[179,0]]],[[[-180,0],[-179,0],[-179,1],[-180,1],[-180,0]]]]}`,
	} {
		r, err := region.Parse([]byte(geoJSON), region.Options{})
		require.NoError(t, err)
		cells := newGrid(r).cells
		require.NotEmpty(t, cells)
		assert.Less(t, len(cells), 2*wantedCells)
		assert.False(t, slices.ContainsFunc(cells, func(c cell) bool { return !r.Contains(c.point) }))
	}
}

func TestPercentNeverRoundsToAllOrNothing(t *testing.T) {
	assert.Equal(t, []string{"0%", "0.1%", "71.2%", "99.9%", "100%"}, []string{Percent(0), Percent(0.0003), Percent(0.7123), Percent(0.9997), Percent(1)})
}

func BenchmarkStudy(b *testing.B) {
	for _, name := range []string{"US-NJ", "US-CO", "DE", "US"} {
		b.Run(name, func(b *testing.B) {
			q := question(b, name, fibre, "*")
			for b.Loop() {
				Study(q).Picture()
			}
		})
	}
}

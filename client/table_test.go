package client

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

type dealCase struct {
	Name         string
	Asks         map[string]int
	SubmitMs     map[string]float64 `json:"submit_ms"`
	Issuer       int
	Coordinators []struct {
		RTTMs      float64 `json:"rtt_ms"`
		BacklogMs  float64 `json:"backlog_ms"`
		Load       float64
		Open       int
		Down, Full bool
		Joins      int
		Share      [2]float64
	}
	Homes         map[string][2]float64
	LeastTogether float64 `json:"least_together"`
}

func readTable(t *testing.T) (table struct {
	Deals []dealCase
	Areas []struct {
		Ask  api.Ask
		Hash area
	}
	Lists []struct {
		Name                   string
		Given, Silent, Members []string
		Lists                  [][]string
	}
},
) {
	t.Helper()
	text, err := os.ReadFile("../api/spread-cases.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &table))
	return table
}

func millis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func numbered(n int) string { return fmt.Sprintf("https://c%d.test", n) }

func (d dealCase) pool() *pool {
	p := new(pool)
	for i, spec := range d.Coordinators {
		c := newCoordinator(numbered(i + 1))
		c.noteTrip(millis(spec.RTTMs), noon)
		c.load, c.backlog.wait, c.open, c.down = spec.Load, millis(spec.BacklogMs), spec.Open, spec.Down
		if spec.Full {
			c.fullUntil = noon.Add(fullFor)
		}
		p.members = append(p.members, c)
	}
	return p
}

// play returns how many calls of each region each coordinator gets.
func (d dealCase) play(calls int) map[string][]float64 {
	p, got := d.pool(), map[string][]float64{}
	var regions []string
	for _, region := range slices.Sorted(maps.Keys(d.Asks)) {
		regions, got[region] = append(regions, slices.Repeat([]string{region}, d.Asks[region])...), make([]float64, len(p.members))
	}
	for i := range 2000 {
		region := regions[37*i%len(regions)]
		p.noteSubmission(area(hashOf(region)), millis(d.SubmitMs[region]))
	}
	for i := range calls {
		for n, c := range d.Coordinators {
			if i < c.Joins {
				p.members[n].fail(noon)
			} else if c.Joins > 0 {
				p.members[n].down = false
			}
		}
		region, w := regions[37*i%len(regions)], wish{issuer: numbered(d.Issuer)}
		if region != "" {
			w.area = area(hashOf(region))
		}
		c := p.take(w, nil, false, nil, noon)
		c.open--
		got[region][slices.Index(p.members, c)]++
	}
	return got
}

func TestCallsAreDealtAsTheTableSays(t *testing.T) {
	const calls = 6000
	for _, d := range readTable(t).Deals {
		shares, together := make([]float64, len(d.Coordinators)), 0.0
		for region, counts := range d.play(calls) {
			all := 0.0
			for i, count := range counts {
				shares[i], all = shares[i]+count, all+count
			}
			if home, named := d.Homes[region]; named {
				assert.GreaterOrEqual(t, counts[int(home[0])-1]/all, home[1], "%s: %s", d.Name, region)
			}
			together += slices.Max(counts) / calls
		}
		assert.GreaterOrEqual(t, together, d.LeastTogether, d.Name)
		for i, c := range d.Coordinators {
			assert.True(t, c.Share[0] <= shares[i]/calls && shares[i]/calls <= c.Share[1], "%s: c%d of %v", d.Name, i+1, shares)
		}
	}
}

func TestAsksHaveTheTablesAreas(t *testing.T) {
	for _, c := range readTable(t).Areas {
		assert.Equal(t, c.Hash, areaOf(&c.Ask), c.Ask)
	}
}

func TestCoordinatorsAreLearnedAsTheTableSays(t *testing.T) {
	for _, c := range readTable(t).Lists {
		p := newPool(c.Given, false)
		for _, given := range p.members {
			if !slices.Contains(c.Silent, given.url) {
				given.noteTrip(time.Millisecond, noon)
			}
		}
		for _, list := range c.Lists {
			unknown := p.relist(list, noon)
			p.members = append(p.members, unknown...)
		}
		var urls []string
		for _, member := range p.members {
			urls = append(urls, member.url)
		}
		assert.Equal(t, c.Members, urls, c.Name)
	}
}

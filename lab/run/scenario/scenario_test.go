package scenario

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/scenarios"
)

const least = `{"seconds": 10, "load": [{"tenant": "t", "rate": [[0, 5]]}]}`

func TestDefaults(t *testing.T) {
	s, err := Parse([]byte("\ufeff" + least + "\r\n"))
	require.NoError(t, err)
	assert.Equal(t, &Scenario{Seed: 1, Seconds: 10, Map: "fibre", Coordinators: 3, Replicas: 3, Load: []Stream{
		{Tenant: "t", From: FromPlaces, Rate: Rate{{0, 5}}, Subjects: 1_000_000, Hint: 1, Transport: UDP, Resubmit: 0.01},
	}}, s)
}

func TestRefusalsNameTheCause(t *testing.T) {
	stream := func(field string) string { return strings.Replace(least, `"tenant"`, field+`, "tenant"`, 1) }
	fault := func(fields string) string {
		return strings.Replace(least, `"load"`, `"faults": [{`+fields+`}], "load"`, 1)
	}
	for text, cause := range map[string]string{
		`{"second": 1}`:            `"second"`,
		`{"seconds": 1}`:           "at least one stream",
		`{"seconds": 1e9}`:         "at most 86400",
		"\xff\xfe{\x00":            "UTF-16",
		stream(`"hints": 1`):       `"hints"`,
		stream(`"tenants": 10001`): "from 1 to 10000",
		`{"chores": {"tenant": "u", "erase_every": 9}, ` + least[1:]:                                          "tenant of a stream",
		`{"chores": {"tenant": "t"}, ` + least[1:]:                                                            "erase_every",
		`{"chores": {"tenant": "t", "erase_every": 9}, ` + fault(`"at": 1, "do": "kill", "who": "den-1"`)[1:]: "no faults",
		stream(`"hint": 2`):                                       "from 0 to 1",
		stream(`"cheaters": {"liar":1}`):                          `"liar"`,
		stream(`"cheaters": {"delay": 0.6, "relay": 0.6}`):        "more than 1",
		fault(`"at": 1, "do": "maim", "who": "den-1"`):            `"maim"`,
		fault(`"at": 11, "do": "kill", "who": "den-1"`):           "from 0 to",
		fault(`"at": 1, "do": "kill", "who": "replica:0"`):        "a number from 1",
		fault(`"at": 1, "do": "kill", "who": "verifier:leader"`):  "busiest",
		fault(`"at": 1, "do": "kill", "who": "den-1", "until":2`): `"until"`,
	} {
		_, err := Parse([]byte(text))
		assert.ErrorContains(t, err, cause, text)
	}
}

func TestBuiltInScenariosLoadByName(t *testing.T) {
	names, err := fs.Glob(scenarios.Files, "*.json")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		s, err := Load(strings.TrimSuffix(name, ".json"))
		require.NoError(t, err)
		assert.NotEmpty(t, s.About)
	}
	_, err = Load("nonesuch")
	assert.ErrorContains(t, err, "smoke.json")
}

func TestRateJoinsItsPoints(t *testing.T) {
	r := Rate{{2, 10}, {4, 30}, {4, 0}, {6, 100}}
	for second, want := range map[float64]float64{0: 10, 3: 20, 4: 0, 5: 50, 9: 100} {
		assert.InDelta(t, want, r.At(second), 1e-9, "at %g", second)
	}
}

func TestSetSecondsDropsLaterFaults(t *testing.T) {
	s, err := Load("failover")
	require.NoError(t, err)
	require.NoError(t, s.SetSeconds(30))
	assert.Len(t, s.Faults, 2)
	assert.Error(t, s.SetSeconds(0))
}

func FuzzParse(f *testing.F) {
	disks, err := scenarios.Files.ReadFile("disks.json")
	require.NoError(f, err)
	f.Add(disks)
	f.Add([]byte(least))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data); err == nil {
			assert.False(t, s.RateAt(s.Seconds/2) < 0)
		}
	})
}

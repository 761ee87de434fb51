package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/cluster"
)

func TestSparesReplaceTheSlowestHostsThatTheyMayAndSaySo(t *testing.T) {
	const list = "lab load\ncore coordinator,replica\nv1 verifier\nv2 verifier\nslow spare\nfast spare\nnear spare co*"
	plan := planOf(t, "hot-five")
	require.ErrorContains(t, plan.Place(list, cluster.DefaultPort), "lab has none")

	var err error
	plan.Gauges, err = ParseGauges(`
		lab speed=950 stolen=0%
		core speed=100 stolen=80%
		v1 speed=500 stolen=30%
		v2 speed=300 stolen=60%
		slow speed=520 stolen=30%
		fast speed=1000 stolen=1%
		near speed=700 stolen=9%`)
	require.NoError(t, err)
	require.NoError(t, plan.Place(list, cluster.DefaultPort))
	assert.Equal(t, []Host{{Name: "lab", Load: true}, {Name: "near"}, {Name: "v1"}, {Name: "fast"}}, plan.Hosts)
	assert.Equal(t, []string{
		"v2 speed=300 stolen=60% gave way to fast speed=1000 stolen=1%", "core speed=100 stolen=80% gave way to near speed=700 stolen=9%",
	}, plan.LeftOut)
}

func TestAGaugeIsReadAsItIsPrinted(t *testing.T) {
	taken, err := TakeGauge("here", 20*time.Millisecond)
	require.NoError(t, err)
	read, err := ParseGauges(taken.String())
	require.NoError(t, err)
	assert.Equal(t, taken, read["here"])
	_, err = ParseGauges("here: command not found")
	assert.ErrorContains(t, err, "not a line")
}

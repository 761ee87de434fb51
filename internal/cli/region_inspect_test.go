package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cli"
)

func TestRegionInspect(t *testing.T) {
	const states = `{"type":"FeatureCollection","features":[
		{"type":"Feature","properties":{"name":"Colorado"},
		 "geometry":{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]]}},
		{"type":"Feature","properties":{"name":"Wyoming"},
		 "geometry":{"type":"Polygon","coordinates":[[[-111,41],[-104,41],[-104,45],[-111,45],[-111,41]]]}}]}`
	for flags, want := range map[string]struct {
		code int
		text string
	}{
		"--contains 41.03,-105.5":                                       {0, "\ninside\n$"},
		"--contains 41.03,-105.5 --where name=Colorado":                 {0, "\nborder +3.336 km .*\noutside\n$"},
		"--contains 39,-105 --where name=Colorado --where name=Wyoming": {0, "points +8\n(?s:.*)\ninside\n$"},
		"--contains -41,105 --json":                                     {0, `"inside": false`},
		"--centre 40,-105":                                              {0, "parts +1\nholes +0\npoints +8\ncentre +40.0000,-105.0000\n"},
		"--centre 30,-105":                                              {1, "not inside the region"},
		"--where name=Utah":                                             {1, `the values are \["Colorado" "Wyoming"\]`},
		"--contains -105.5,41.03":                                       {2, "latitude from -90 to 90"},
	} {
		var out strings.Builder
		code := cli.Run(t.Context(), strings.Fields("region inspect - "+flags), strings.NewReader(states), &out, &out)
		require.Equal(t, want.code, code, flags)
		require.Regexp(t, want.text, out.String(), flags)
	}
}

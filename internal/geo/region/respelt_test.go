package region

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFeatureIsNotLeftOutForItsSpelling(t *testing.T) {
	beside := func(properties string) string {
		return collectionOf(featureOf(`{"name":"a","state":"CO","fips":8,"town":"San José","code":"1.1"}`, polygonOf(square)),
			featureOf(`{"name":"b",`+properties+`}`, polygonOf(farField)))
	}
	for properties, where := range map[string]string{
		`"state":"CO "`: "state=CO", `"state":"Co"`: "state=CO", `"state":"\u00a0CO\u200b"`: "state=CO", `"STATE":"CO"`: "state=CO",
		`"state":null,"State":"CO"`: "state=CO", `"fips":8.0`: "fips=8", `"fips":"08"`: "fips=8", `"town":"San  Jose"`: "town=San José",
	} {
		_, err := parseZones(beside(properties), where)
		assert.ErrorContains(t, err, `feature 2 ("b") has`, properties)
		_, err = Parse([]byte(beside(properties)), Options{Where: []string{where}})
		assert.ErrorContains(t, err, "would be left out", properties)
	}
	for _, c := range []struct {
		properties string
		where      []string
		zones      int
	}{
		{`"state":"Co"`, []string{"state=CO", "state=Co"}, 2},
		{`"state":"Co","fips":9`, []string{"state=CO", "fips=8"}, 1},
		{`"state":"CO","fips":8.0`, []string{"name=a", "fips=8"}, 1},
		{`"state":"UT","STATE":"CO"`, []string{"state=CO"}, 1},
		{`"fips":80`, []string{"fips=8"}, 1},
		{`"fips":-8`, []string{"fips=8"}, 1},
		{`"code":"1.10"`, []string{"code=1.1"}, 1},
	} {
		zones, err := parseZones(beside(c.properties), c.where...)
		require.NoError(t, err, c.properties)
		assert.Equal(t, c.zones, zones.Len(), c.properties)
	}
}

package region

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A scale that is a short decimal puts many positions half way between two steps of the grid, where the last bit decides.
func TestATopologysHashIsTheSameEverywhere(t *testing.T) {
	zigzag := strings.Repeat("[1,2],[1,0],", 5000)
	r := mustParse(t, `{"type":"Topology","transform":{"scale":[0.0014704167,0.0009755645],"translate":[-5.143751,41.333752]},
		"arcs":[[[0,0],`+zigzag+`[0,-10000],[-10000,0]]],"objects":{"a":{"type":"Polygon","arcs":[[0]]}}}`)
	assert.Equal(t, "aa0e2d07de278cfd7c1ecbf0d50f0e2eface300ea122bc06cf388d5b20c96259", fmt.Sprintf("%x", r.Hash()))
}

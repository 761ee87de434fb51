package region

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// shxOf is an index of the records at those offsets.
func shxOf(offsets ...int) string {
	shx := append(slices.Clone(shapeMagic), make([]byte, shapeHeader-4)...)
	for _, at := range offsets {
		shx, _ = binary.Append(shx, binary.BigEndian, []int32{int32(at / 2), 0})
	}
	binary.BigEndian.PutUint32(shx[24:], uint32(len(shx)/2))
	return string(shx)
}

func TestAShapefileWithMoreOrFewerRowsThanShapesIsRefused(t *testing.T) {
	for message, dbf := range map[string]string{"has 3 rows": dbfOf(" a", " b", " c"), "has 1 rows": dbfOf(" b")} {
		_, err := Parse(zipOf(t, "s.shp", shpOf(shpOther, shpSquare), "s.dbf", dbf, "s.prj", prjNAD83), Options{Where: []string{"NAME=b"}})
		assert.ErrorContains(t, err, "has 2 shapes, but its .dbf "+message)
	}
}

func TestAShapeThatWasEditedIsFoundByTheIndex(t *testing.T) {
	want, err := Parse(zipOf(t, "s.shp", shpOf(shpSquare), "s.prj", prjNAD83), Options{})
	require.NoError(t, err)
	// The first shape has become the square, which was written after the second.
	second, edited := len(shpOf(shpOther)), len(shpOf(shpOther, shpOther))
	shp := []byte(shpOf(shpOther, shpOther, shpSquare))
	binary.BigEndian.PutUint32(shp[edited:], 1)
	parse := func(shx string) (*Region, error) {
		return Parse(zipOf(t, "s.shp", string(shp), "s.shx", shx, "s.dbf", dbfOf(" a", " b"), "s.prj", prjNAD83), Options{Where: []string{"NAME=a"}})
	}

	got, err := parse(shxOf(edited, second))
	require.NoError(t, err)
	assert.Equal(t, want.Hash(), got.Hash())
	_, err = parse("")
	require.ErrorContains(t, err, "put its .shx file in the zip")
	_, err = parse(shxOf(len(shp), second))
	assert.ErrorIs(t, err, errCutShort)
}

func TestAnIndexThatPassesOverTheLastShapeIsRefused(t *testing.T) {
	shp := shpOf(shpOther, shpSquare)
	for _, shx := range []string{shxOf(shapeHeader), shxOf(shapeHeader, shapeHeader)} {
		_, err := Parse(zipOf(t, "s.shp", shp, "s.shx", shx, "s.prj", prjNAD83), Options{})
		assert.ErrorContains(t, err, "does not list each of its shapes once")
	}
}

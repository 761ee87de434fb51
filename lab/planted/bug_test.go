package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This finds at once a list that an edit has outdated. Running the bugs takes minutes.
func TestEveryListedBugCanBePlanted(t *testing.T) {
	t.Chdir("../..")
	lists, err := filepath.Glob("lab/planted/bugs/*.txt")
	require.NoError(t, err)
	bugs, err := readLists(lists)
	require.NoError(t, err)
	for _, b := range bugs {
		source, err := os.ReadFile(b.file)
		if assert.NoError(t, err, b.description) {
			_, err = b.plant(string(source))
			assert.NoError(t, err, b.description)
		}
	}
}

func TestPlantingIgnoresWhiteSpaceAndNeedsOneMatch(t *testing.T) {
	b, err := parseBug("bug: x\nfile: f\ntest: t\n- if a {\n- return\n+ if false {\n+ return")
	require.NoError(t, err)
	planted, err := b.plant("\tif a {\n\t\treturn\n\t}")
	require.NoError(t, err)
	require.Equal(t, "\tif false {\n return\n\t}", planted)
	_, err = b.plant("if a { return }; if a { return }")
	require.ErrorContains(t, err, "stands 2 times")
}

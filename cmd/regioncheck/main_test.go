package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Those packages can replace the clock and the sockets that a verifier measures with.
func TestTheProgramHasNoPackageOfTheTestsOrTheLab(t *testing.T) {
	linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(linked), "regioncheck/internal/verifier/stamp\n")
	for name := range strings.FieldsSeq(string(linked)) {
		assert.NotRegexp(t, `^regioncheck/(lab/|.*test$)`, name)
	}
}

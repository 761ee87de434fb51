package coordinator

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNothingIsDatedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		submission := r.measure()
		r.roster.earlyErr = errors.New("a day behind")
		require.ErrorContains(t, r.Ready(), "a day behind")
		_, err := r.Submit(t.Context(), submission)
		require.ErrorContains(t, err, "a day behind")

		r.roster.earlyErr = nil
		_, err = r.Submit(t.Context(), submission)
		require.NoError(t, err)
	})
}

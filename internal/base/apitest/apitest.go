// Package apitest checks the API's answers, for tests.
package apitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

// RequireProblem ends the test unless err is a problem with that code, whose detail has each of the phrases.
func RequireProblem(tb testing.TB, err error, code api.Code, phrases ...string) {
	tb.Helper()
	var problem *api.Problem
	require.ErrorAs(tb, err, &problem)
	require.Equal(tb, code, problem.Code, problem.Detail)
	for _, phrase := range phrases {
		require.Contains(tb, problem.Detail, phrase)
	}
}

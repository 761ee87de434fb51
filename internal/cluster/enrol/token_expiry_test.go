package enrol_test

import (
	"context"
	"testing"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
)

func TestAnExpiredTokenStaysRefusedWhenTheClocksGoBack(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		token := o.invite(api.Invitation{Node: denver, LifeSeconds: 10})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		o.KeepExpiringTokens(ctx)

		o.store.Ahead = -time.Hour
		_, err := o.admit(token)
		apitest.RequireProblem(t, err, api.CodeUnauthorized)
	})
}

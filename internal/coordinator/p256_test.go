package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAP256KeyIsSignedFromClusterVersion2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewAt(version.V1)
		r := newRigOn(t, store)
		ask := r.askFrom(recordtest.Denver)
		ask.SubjectKey = "p256:A2D-1LolWp0xyWHrdMY1bWjASbiSO2H6bOZpYi5g8p-2"
		assert.Equal(t, api.CodeConflict, r.refusal(ask))
		store.Finish()
		claims, _ := r.prove(ask, fibre)
		assert.Equal(t, []any{api.Confirmed, ask.SubjectKey}, []any{claims.Outcome, claims.SubjectKey})

		ask.Data = "data1:any"
		assert.Equal(t, api.CodeBadKey, r.refusal(ask))
	})
}

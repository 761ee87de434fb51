package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAP256KeyIsSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, catalogtest.New())
		ask := r.askFrom(recordtest.Denver)
		ask.SubjectKey = "p256:A2D-1LolWp0xyWHrdMY1bWjASbiSO2H6bOZpYi5g8p-2"
		claims, _ := r.prove(ask, fibre)
		assert.Equal(t, []any{api.Confirmed, ask.SubjectKey}, []any{claims.Outcome, claims.SubjectKey})

		ask.Data = "data1:any"
		assert.Equal(t, api.CodeBadKey, r.refusal(ask))
	})
}

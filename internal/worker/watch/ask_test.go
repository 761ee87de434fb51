package watch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/agent"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator"
)

// A slowIssuer has something happen while each server's challenge is being issued.
type slowIssuer struct {
	*rig
	meanwhile func()
}

func (i *slowIssuer) IssueForServer(ctx context.Context, tenant string, ask *coordinator.ServerAsk) (*api.Challenge, error) {
	i.meanwhile()
	return i.rig.IssueForServer(ctx, tenant, ask)
}

// A coordinator that wakes from a pause catches up at any moment, and its token would then pass for one on the new terms.
func TestAServerThatIsRemovedDuringItsAskGetsNoChallenge(t *testing.T) {
	r := newRig(t)
	r.enrol("removed", "kept")
	checks := &slowIssuer{r, func() {
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			servers.Delete(tx, scoped(cobalt, "removed"))
			return nil
		}))
	}}
	config := r.Config
	config.Checks = checks
	service := New(config)
	ask := func(name string) error {
		ask := &api.AgentAsk{Tenant: cobalt, Name: name, NowMs: r.NowMs(), ReplyKey: append(make([]byte, 31), 9)}
		signature := r.key(name).Sign(agent.Signed(ask))
		ask.Signature = signature[:]
		_, err := service.challenge(t.Context(), ask)
		return err
	}
	require.ErrorContains(t, ask("removed"), "has just been changed")
	require.NoError(t, ask("kept"))
}

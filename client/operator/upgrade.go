package operator

import (
	"context"
	"net/http"

	"regioncheck/api"
)

// FinishUpgrade raises the cluster version to the newest, after which no node can go back to an earlier release.
// It is refused unless every node is running and supports that version. It needs an admin key.
func (c *Client) FinishUpgrade(ctx context.Context) (api.Upgrade, error) {
	return answer[api.Upgrade](ctx, c, http.MethodPost, "/v1/upgrade/finish", nil)
}

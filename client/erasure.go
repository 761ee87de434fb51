package client

import (
	"context"
	"net/http"

	"regioncheck/api"
)

// Erase redacts every verdict that the subject has so far. It cannot be undone.
func (c *Client) Erase(ctx context.Context, subject string) (api.Erasure, error) {
	return answer[api.Erasure](ctx, c, http.MethodPost, "/v1/audit/erasures", api.NewErasure{Subject: subject})
}

package client

import (
	"context"
	"net/http"
	"net/url"

	"regioncheck/api"
)

// Erase redacts every verdict that the subject has so far, unless it is below the least age. It cannot be undone.
func (c *Client) Erase(ctx context.Context, subject string) (api.Erasure, error) {
	return answer[api.Erasure](ctx, c, http.MethodPost, "/v1/audit/erasures", api.NewErasure{Subject: subject})
}

// Erasure says whether an erasure has been purged. It needs the scope erase.
func (c *Client) Erasure(ctx context.Context, id string) (api.ErasureState, error) {
	return answer[api.ErasureState](ctx, c, http.MethodGet, "/v1/audit/erasures/"+url.PathEscape(id), nil)
}

// Holds lists the tenant's holds and its least age. It needs the scope hold, as do the calls that change them.
func (c *Client) Holds(ctx context.Context) (api.Holds, error) {
	return answer[api.Holds](ctx, c, http.MethodGet, "/v1/audit/holds", nil)
}

// HoldsOf is Holds with only that subject's hold, if it has one. The service keeps no held subject's name, so this is how to find whose a hold is.
func (c *Client) HoldsOf(ctx context.Context, subject string) (api.Holds, error) {
	return answer[api.Holds](ctx, c, http.MethodGet, "/v1/audit/holds?subject="+url.QueryEscape(subject), nil)
}

// Hold keeps a subject from being erased, and the tenant's verdicts from expiring.
func (c *Client) Hold(ctx context.Context, hold api.NewHold) (api.Hold, error) {
	return answer[api.Hold](ctx, c, http.MethodPost, "/v1/audit/holds", hold)
}

// RemoveHold ends a hold.
func (c *Client) RemoveHold(ctx context.Context, id string) (api.Hold, error) {
	return answer[api.Hold](ctx, c, http.MethodDelete, "/v1/audit/holds/"+url.PathEscape(id), nil)
}

// SetLeastAge sets how old a verdict must be before an erasure covers it.
func (c *Client) SetLeastAge(ctx context.Context, days uint32) (api.LeastAge, error) {
	return answer[api.LeastAge](ctx, c, http.MethodPut, "/v1/audit/least-age", api.LeastAge{Days: days})
}

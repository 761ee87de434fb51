package client

import (
	"context"
	"net/http"

	"regioncheck/api"
)

// InService returns the verifiers that new challenges are picked from.
func (c *Client) InService(ctx context.Context) (api.InService, error) {
	return answer[api.InService](ctx, c, http.MethodGet, "/v1/in-service", nil)
}

// Listings returns every key and position that any verifier has had.
func (c *Client) Listings(ctx context.Context) ([]api.ListingRecord, error) {
	return answer[[]api.ListingRecord](ctx, c, http.MethodGet, "/v1/listings", nil)
}

package client

import (
	"context"
	"fmt"

	"regioncheck/api"
)

// Changes returns a page of the changes to the tenant's settings, regions, keys and servers, after a cursor.
func (c *Client) Changes(ctx context.Context, after uint64) (*api.ChangePage, error) {
	return get[api.ChangePage](ctx, c, 0, fmt.Sprint("/v1/audit/changes?after=", after))
}

// SharedChanges is Changes for the regions that all tenants share.
func (c *Client) SharedChanges(ctx context.Context, after uint64) (*api.ChangePage, error) {
	return get[api.ChangePage](ctx, c, 0, fmt.Sprint("/v1/audit/shared-changes?after=", after))
}

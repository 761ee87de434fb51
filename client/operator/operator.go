// Package operator has the calls that run a cluster: its nodes, tenants, API keys and keyring. A tenant needs none of them.
package operator

import (
	"context"

	"regioncheck/client"
)

// Client adds an operator's calls to a tenant's.
type Client struct{ *client.Client }

// For returns the operator's calls over c's connections and with its API key.
func For(c *client.Client) *Client { return &Client{c} }

func answer[T any](ctx context.Context, c *Client, method, path string, in any) (out T, err error) {
	err = c.Do(ctx, method, path, in, &out)
	return out, err
}

package client

import (
	"context"
	"crypto/rand"
	"net/http"

	"regioncheck/api"
)

type repeatKey struct{}

// Once returns a context in which the same change is carried out once, however often it is asked
// for: a repeat gets the first answer. Each call does this for its own tries, and Retry for all of its.
func Once(ctx context.Context) context.Context {
	if ctx.Value(repeatKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, repeatKey{}, rand.Text())
}

// headerFor returns the header of one call, on whichever coordinators it is tried.
func (c *Client) headerFor(ctx context.Context, method string) http.Header {
	if method == http.MethodGet {
		return c.header
	}
	header := c.header.Clone()
	header.Set(api.IdempotencyHeader, Once(ctx).Value(repeatKey{}).(string))
	return header
}

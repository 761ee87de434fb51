package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/recordpage"
)

// Verdict returns a challenge's saved verdict with its evidence, or the problem api.CodeNotFound.
func (c *Client) Verdict(ctx context.Context, challenge string) (*api.Verdict, error) {
	return get[api.Verdict](ctx, c, 0, "/v1/verdicts/"+url.PathEscape(challenge))
}

// Audit returns one page of the tenant's verdicts.
func (c *Client) Audit(ctx context.Context, query api.AuditQuery) (*api.AuditPage, error) {
	return get[api.AuditPage](ctx, c, query.Wait, "/v1/audit?"+encodeQuery(query))
}

// Records returns one page of the tenant's verdicts as they are stored.
func (c *Client) Records(ctx context.Context, query api.AuditQuery) (*api.RecordPage, error) {
	header := c.headerFor(ctx, http.MethodGet).Clone()
	header.Set("Accept", recordpage.MediaType+", application/json")
	var encoded []byte
	err := c.send(ctx, false, request{
		method: http.MethodGet, url: "/v1/audit/records?" + encodeQuery(query), header: header, out: &encoded, timeout: callTimeout + query.Wait,
	})
	if err != nil {
		return nil, err
	}
	return recordpage.Decode(encoded)
}

// Head returns the signed end of the tenant's log.
func (c *Client) Head(ctx context.Context) (*api.Head, error) {
	return get[api.Head](ctx, c, 0, "/v1/audit/head")
}

// Listing returns the key and position of a verifier that a verdict's evidence names.
func (c *Client) Listing(ctx context.Context, id string) (*api.Listing, error) {
	return get[api.Listing](ctx, c, 0, "/v1/audit/listings/"+url.PathEscape(id))
}

// Shape returns the region version that a verdict names, in the encoding that its hash covers.
func (c *Client) Shape(ctx context.Context, hash string) ([]byte, error) {
	return answer[[]byte](ctx, c, http.MethodGet, "/v1/audit/regions/"+url.PathEscape(hash), nil)
}

func encodeQuery(query api.AuditQuery) string {
	values := url.Values{"after": {strconv.FormatUint(query.After, 10)}}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	if query.Subject != "" {
		values.Set("subject", query.Subject)
	}
	if query.Context != "" {
		values.Set("context", query.Context)
	}
	if query.Label != "" {
		values.Set("label", query.Label)
	}
	if query.Region != "" {
		values.Set("region", query.Region)
	}
	if !query.From.IsZero() {
		values.Set("from", query.From.Format(time.RFC3339Nano))
	}
	if !query.To.IsZero() {
		values.Set("to", query.To.Format(time.RFC3339Nano))
	}
	if query.Wait != 0 {
		values.Set("wait_ms", strconv.FormatInt(query.Wait.Milliseconds(), 10))
	}
	return values.Encode()
}

// Keys returns the keys that verdicts are signed with, retired ones too.
func (c *Client) Keys(ctx context.Context) (api.JWKS, error) {
	return answer[api.JWKS](ctx, c, http.MethodGet, "/v1/keys", nil)
}

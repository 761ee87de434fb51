package client

import (
	"context"
	"fmt"
	"net/url"

	"regioncheck/api"
)

// BeginExtract returns a page with no records, whose manifest begins a search for the query's verdicts up to a sequence number.
// The query must have no Limit or Wait. A service that signs no manifests gives the problem api.CodeNotFound.
func (c *Client) BeginExtract(ctx context.Context, query api.AuditQuery, upTo uint64) (*api.ExtractPage, error) {
	return get[api.ExtractPage](ctx, c, 0, fmt.Sprintf("/v1/audit/extract?up_to=%d&%s", upTo, encodeQuery(query)))
}

// ContinueExtract returns at most limit records that follow a manifest's.
func (c *Client) ContinueExtract(ctx context.Context, manifest string, limit int) (*api.ExtractPage, error) {
	return get[api.ExtractPage](ctx, c, 0, fmt.Sprintf("/v1/audit/extract/next?limit=%d&manifest=%s", limit, url.QueryEscape(manifest)))
}

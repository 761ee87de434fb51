package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"regioncheck/api"
)

// Feed returns the next page of the tenant's verdicts and erasures. It needs the scope feed.
func (c *Client) Feed(ctx context.Context, query api.FeedQuery) (*api.FeedPage, error) {
	values := url.Values{"wait_ms": {strconv.FormatInt(query.Wait.Milliseconds(), 10)}}
	if query.Cursor != "" {
		values.Set("cursor", query.Cursor)
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	page, header := new(api.FeedPage), c.headerFor(ctx, http.MethodGet).Clone()
	header.Set("Accept-Encoding", "zstd, gzip")
	err := c.send(ctx, false, request{method: http.MethodGet, url: "/v1/feed?" + values.Encode(), header: header, out: page, timeout: callTimeout + query.Wait})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// FeedVerdict returns one of the feed's verdicts with its token and evidence.
func (c *Client) FeedVerdict(ctx context.Context, challenge string) (*api.Verdict, error) {
	return get[api.Verdict](ctx, c, 0, "/v1/feed/verdicts/"+url.PathEscape(challenge))
}

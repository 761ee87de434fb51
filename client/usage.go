package client

import (
	"context"
	"net/http"
	"net/url"

	"regioncheck/api"
)

// Usage counts the tenant's verdicts for each day from one to before another. A day is YYYY-MM-DD, or empty for no
// bound. It returns once every verdict that was returned before the call is counted.
func (c *Client) Usage(ctx context.Context, from, to string) ([]api.DayUsage, error) {
	query := url.Values{}
	for name, day := range map[string]string{"from": from, "to": to} {
		if day != "" {
			query.Set(name, day)
		}
	}
	for {
		var usage api.Usage
		if err := c.Do(ctx, http.MethodGet, "/v1/usage?"+query.Encode(), nil, &usage); err != nil || usage.Complete {
			return usage.Days, err
		}
	}
}

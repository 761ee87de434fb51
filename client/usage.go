package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"regioncheck/api"
)

// Usage counts the tenant's verdicts for each day from one to before another. A day is YYYY-MM-DD, or empty for no
// bound. It returns once every verdict that was returned before the call is counted.
// If the counts may be wrong, it returns them with a conflict that says why.
func (c *Client) Usage(ctx context.Context, from, to string) ([]api.DayUsage, error) {
	query := url.Values{"doubts": {"true"}}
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
		if !usage.More && len(usage.Doubts) > 0 {
			var doubts []string
			for _, doubt := range usage.Doubts {
				doubts = append(doubts, doubt.String())
			}
			return usage.Days, api.Refuse(api.CodeConflict, "%s", strings.Join(doubts, "; "))
		}
	}
}

package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"regioncheck/api"
)

// Enrol adds or changes the servers, unless it refuses any. It needs the scope fleet.
func (c *Client) Enrol(ctx context.Context, servers []api.Server) (api.Enrolment, error) {
	return answer[api.Enrolment](ctx, c, http.MethodPost, "/v1/fleet/servers", servers)
}

// EnrolCSV is Enrol for the bytes of a CSV file.
func (c *Client) EnrolCSV(ctx context.Context, file []byte) (api.Enrolment, error) {
	return answer[api.Enrolment](ctx, c, http.MethodPost, "/v1/fleet/csv", file)
}

// ChangeServer changes one server. It needs the scope fleet.
func (c *Client) ChangeServer(ctx context.Context, name string, change api.ServerChange) (api.Server, error) {
	return answer[api.Server](ctx, c, http.MethodPatch, "/v1/fleet/servers/"+url.PathEscape(name), &change)
}

// RemoveServers removes the servers, unless any is unknown. It needs the scope fleet.
func (c *Client) RemoveServers(ctx context.Context, names []string) ([]api.Server, error) {
	return answer[[]api.Server](ctx, c, http.MethodPost, "/v1/fleet/removals", names)
}

// CreateFleetToken makes a join token, whose Secret cannot be read again. It needs the scope fleet.
func (c *Client) CreateFleetToken(ctx context.Context, token api.NewFleetToken) (api.FleetToken, error) {
	return answer[api.FleetToken](ctx, c, http.MethodPost, "/v1/fleet/tokens", &token)
}

// FleetTokens lists the join tokens that still work. It needs the scope fleet.
func (c *Client) FleetTokens(ctx context.Context) ([]api.FleetToken, error) {
	return answer[[]api.FleetToken](ctx, c, http.MethodGet, "/v1/fleet/tokens", nil)
}

// RevokeFleetToken ends a join token. Servers that have joined stay. It needs the scope fleet.
func (c *Client) RevokeFleetToken(ctx context.Context, id string) (api.FleetToken, error) {
	return answer[api.FleetToken](ctx, c, http.MethodDelete, "/v1/fleet/tokens/"+url.PathEscape(id), nil)
}

// FleetStatus returns the state of the tenant's servers. Unless the query has a Limit, it lists all that match, in as many
// calls as that takes. It needs the scope audit.
func (c *Client) FleetStatus(ctx context.Context, query api.FleetQuery) (api.FleetStatus, error) {
	whole, err := c.FleetStatusPage(ctx, query)
	if problem, refused := errors.AsType[*api.Problem](err); !refused || problem.Code != api.CodeTooLarge {
		return whole, err
	}
	query.Limit = statusPage
	whole, err = c.FleetStatusPage(ctx, query)
	for err == nil && whole.Next != "" {
		var page api.FleetStatus
		query.After = whole.Next
		// A caller who repeated the call would read all the earlier pages again.
		page, err = Retry(ctx, callTimeout, func(ctx context.Context) (api.FleetStatus, error) { return c.FleetStatusPage(ctx, query) })
		whole.Servers, whole.Next = append(whole.Servers, page.Servers...), page.Next
	}
	return whole, err
}

// statusPage is how many servers FleetStatus asks for at a time, which is about 4 MB.
const statusPage = 10_000

// FleetStatusPage is FleetStatus in one call. Without a Limit, it is refused as too large if over api.LargeFleet servers match.
func (c *Client) FleetStatusPage(ctx context.Context, query api.FleetQuery) (api.FleetStatus, error) {
	values := url.Values{"site": {query.Site}, "state": {string(query.State)}}
	if query.Label != "" {
		values.Set("label", query.Label)
	}
	if query.Flagged {
		values.Set("flagged", "true")
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	if query.After != "" {
		values.Set("after", query.After)
	}
	return answer[api.FleetStatus](ctx, c, http.MethodGet, "/v1/fleet/status?"+values.Encode(), nil)
}

// FleetChanges returns the changes of the servers' states after a cursor: the Next of an earlier answer, api.ChangesFromNow,
// or empty for all that are kept. It needs the scope audit.
func (c *Client) FleetChanges(ctx context.Context, after string) (api.StateChanges, error) {
	return answer[api.StateChanges](ctx, c, http.MethodGet, "/v1/fleet/changes?after="+url.QueryEscape(after), nil)
}

// FleetChangesOf is FleetChanges for the servers with a label. Its cursors are good only with that label, and differ at each call.
func (c *Client) FleetChangesOf(ctx context.Context, label, after string) (api.StateChanges, error) {
	return answer[api.StateChanges](ctx, c, http.MethodGet, "/v1/fleet/changes?"+url.Values{"label": {label}, "after": {after}}.Encode(), nil)
}

// FleetReport returns each server's record for a period, which ends now if to is zero. A long
// period takes several calls, and progress is told how far each has got. It needs the scope audit.
func (c *Client) FleetReport(ctx context.Context, from, to time.Time, progress func(until time.Time)) (api.FleetReport, error) {
	read := func(from time.Time) (api.FleetReport, error) {
		values := url.Values{"from": {from.Format(time.RFC3339Nano)}}
		if !to.IsZero() {
			values.Set("to", to.Format(time.RFC3339Nano))
		}
		return Retry(ctx, callTimeout, func(ctx context.Context) (api.FleetReport, error) {
			return answer[api.FleetReport](ctx, c, http.MethodGet, "/v1/fleet/report?"+values.Encode(), nil)
		})
	}
	whole, err := read(from)
	for err == nil && whole.More {
		progress(whole.To)
		var next api.FleetReport
		if next, err = read(whole.To); err == nil {
			extendReport(&whole, next)
		}
	}
	return whole, err
}

// FleetStatement returns a signed residency statement. It needs the scope audit. evidence.WriteStatement adds the
// verdicts that it cites.
func (c *Client) FleetStatement(ctx context.Context, query api.StatementQuery) (api.SignedStatement, error) {
	values := url.Values{"from": {query.From.Format(time.RFC3339Nano)}}
	if !query.To.IsZero() {
		values.Set("to", query.To.Format(time.RFC3339Nano))
	}
	if query.Label != "" {
		values.Set("label", query.Label)
	}
	return answer[api.SignedStatement](ctx, c, http.MethodGet, "/v1/fleet/statement?"+values.Encode(), nil)
}

// extendReport adds the report that starts where whole ends.
func extendReport(whole *api.FleetReport, next api.FleetReport) {
	places := make(map[string]int, len(whole.Servers))
	for i := range whole.Servers {
		places[whole.Servers[i].Enrolment] = i
	}
	for _, later := range next.Servers {
		i, known := places[later.Enrolment]
		if !known {
			whole.Servers = append(whole.Servers, later)
			continue
		}
		row := &whole.Servers[i]
		across := cmp.Or(later.FirstCheck, later.To).Sub(cmp.Or(row.LastCheck, row.From))
		row.LongestGapMs = max(row.LongestGapMs, later.LongestGapMs, across.Milliseconds())
		row.FirstCheck, row.LastCheck = cmp.Or(row.FirstCheck, later.FirstCheck), cmp.Or(later.LastCheck, row.LastCheck)
		row.Server, row.To = later.Server, later.To
		row.Checks += later.Checks
		row.Confirmed += later.Confirmed
		row.Rejected += later.Rejected
		row.Inconclusive += later.Inconclusive
		row.OutageMs += later.OutageMs
	}
	whole.To, whole.More = next.To, next.More
	slices.SortStableFunc(whole.Servers, func(a, b api.ServerReport) int { return cmp.Compare(a.Name, b.Name) })
}

// JoinFleet enrols an agent's key with a join token. It needs no API key.
func (c *Client) JoinFleet(ctx context.Context, join api.FleetJoin) (api.Server, error) {
	return answer[api.Server](ctx, c, http.MethodPost, "/v1/agent/join", &join)
}

// ServiceTime returns the time for an AgentAsk. It needs no API key.
func (c *Client) ServiceTime(ctx context.Context) (now api.ServiceTime, err error) {
	err = c.call(ctx, checkTimeout, http.MethodGet, "/v1/agent/time", nil, &now)
	return now, err
}

// AgentChallenge asks for an enrolled server's challenge. It needs no API key.
func (c *Client) AgentChallenge(ctx context.Context, ask api.AgentAsk) (challenge api.AgentChallenge, err error) {
	err = c.call(ctx, checkTimeout, http.MethodPost, "/v1/agent/challenges", &ask, &challenge)
	return challenge, err
}

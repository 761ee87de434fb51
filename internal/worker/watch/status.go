package watch

import (
	"cmp"
	"encoding/base64"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/coordinator/web"
)

func (s *Service) getStatus(r *web.Request) (any, error) {
	values, err := r.Query("site", "state", "flagged", "after", "limit", "label")
	if err != nil {
		return nil, err
	}
	query, err := fleetQueryOf(values)
	if err != nil {
		return nil, err
	}
	label, err := r.Label(values)
	if err != nil {
		return nil, err
	}
	taken, err := s.censusFor(r.Context(), r.Tenant, label)
	if err != nil {
		return nil, err
	}
	return s.statusIn(taken, query)
}

func fleetQueryOf(values url.Values) (query api.FleetQuery, err error) {
	query = api.FleetQuery{Site: values.Get("site"), State: api.ServerState(values.Get("state")), Flagged: values.Get("flagged") == "true", After: values.Get("after")}
	if query.State != "" && !slices.Contains(api.ServerStates, query.State) {
		return query, api.Refuse(api.CodeBadRequest, "the state %.40q is not one of %v", query.State, api.ServerStates)
	}
	if !slices.Contains([]string{"", "true", "false"}, values.Get("flagged")) {
		return query, api.Refuse(api.CodeBadRequest, "flagged is true or false")
	}
	if values.Has("limit") {
		query.Limit, err = strconv.Atoi(values.Get("limit"))
		if err != nil || query.Limit < 1 || query.Limit > api.LargeFleet {
			return query, api.Refuse(api.CodeBadRequest, "limit is a number from 1 to %d", api.LargeFleet)
		}
	}
	return query, nil
}

// A bookmark is the region, site and name of the last server on a page.
type bookmark [3]string

func (b bookmark) String() string {
	return base64.RawURLEncoding.EncodeToString([]byte(strings.Join(b[:], "\n")))
}

func parseBookmark(text string) (b bookmark, err error) {
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	if fields := strings.Split(string(decoded), "\n"); err == nil && len(fields) == len(b) {
		return bookmark(fields), nil
	} else if text != "" {
		return b, api.Refuse(api.CodeBadRequest, "after must be the next of an earlier page")
	}
	return b, nil
}

// statusIn answers a query from a census.
func (s *Service) statusIn(c *census, query api.FleetQuery) (*api.FleetStatus, error) {
	after, err := parseBookmark(query.After)
	if err != nil {
		return nil, err
	}
	status := c.summary
	if query.Site != "" {
		key := spelling.Key(query.Site)
		i := slices.IndexFunc(status.Sites, func(s api.SiteStatus) bool { return spelling.Key(s.Site) == key })
		if i < 0 {
			return nil, api.Refuse(api.CodeNotFound, "there is no site %.80q", query.Site)
		}
		query.Site = status.Sites[i].Site
	}
	snapshot, limit := s.Catalog.Snapshot(), cmp.Or(query.Limit, s.largeFleet)
	for site, each := range c.matching(query, after) {
		if len(status.Servers) == limit {
			last := status.Servers[limit-1]
			status.Next = bookmark{last.Region, last.Site, last.Name}.String()
			break
		}
		// One that has been removed since a large fleet's census may have been erased too.
		if !s.isLarge(c.size) || servers.RevisionOf(snapshot, scoped(status.Tenant, each.Name)) != 0 {
			status.Servers = append(status.Servers, c.shown(each, site))
		}
	}
	if status.Next != "" && query.Limit == 0 { // The caller may not know of pages, and would take a part for the whole.
		return nil, api.Refuse(api.CodeTooLarge, "over %d servers match: choose a site or a state, or read pages with limit and after", limit)
	}
	return &status, nil
}

// matching yields the servers that a query selects, in order, each with its site. It visits no site that has none.
func (c *census) matching(query api.FleetQuery, after bookmark) func(yield func(string, counted) bool) {
	return func(yield func(string, counted) bool) {
		for i, at := range c.summary.Sites {
			order, here := cmp.Or(cmp.Compare(at.Region, after[0]), cmp.Compare(at.Site, after[1])), c.bySite[i]
			if order < 0 || query.Site != "" && at.Site != query.Site || query.State != "" && at.States[query.State] == 0 || query.Flagged && at.Flagged == 0 {
				continue
			}
			if order == 0 {
				here = here[sort.Search(len(here), func(j int) bool { return here[j].Name > after[2] }):]
			}
			for _, s := range here {
				standing := s.standing.Value()
				if (query.State == "" || standing.State == query.State) && (!query.Flagged || standing.Flagged()) && !yield(at.Site, s) {
					return
				}
			}
		}
	}
}

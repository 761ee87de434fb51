package web

import (
	"net/url"
	"slices"

	"regioncheck/api"
)

// listParameters are those that some route takes several of.
var listParameters = []string{"ignore_member", "knows", "node", "seq", "where"}

// checkQuery refuses, for every route, a query of which a handler would read only a part: one with a malformed pair, or with
// a second value for a parameter that holds one.
func checkQuery(raw string) error {
	if raw == "" {
		return nil
	}
	_, err := parseQuery(raw, listParameters)
	return err
}

// parseQuery refuses a parameter that is repeated, unless it is one of the lists.
func parseQuery(raw string, lists []string) (url.Values, error) {
	query, err := url.ParseQuery(raw)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "the query is malformed: %.200v", err)
	}
	for name, given := range query {
		if len(given) > 1 && !slices.Contains(lists, name) {
			return nil, api.Refuse(api.CodeBadRequest, "%.40q may be given only once", name)
		}
	}
	return query, nil
}

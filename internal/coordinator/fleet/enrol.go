package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
)

// listed is a server in a tenant's list, with where in the list it stands.
type listed struct {
	api.Server
	where string
}

func (s *Service) postServers(r *web.Request) (any, error) {
	var given []api.Server
	if err := r.Decode(&given, api.MaxEnrolmentBytes); err != nil {
		return nil, err
	}
	list := make([]listed, len(given))
	for i, server := range given {
		list[i] = listed{server, fmt.Sprintf("item %d", i)}
	}
	return s.enrol(r.Context(), r.Tenant, list)
}

func (s *Service) postCSV(r *web.Request) (any, error) {
	file, err := r.ReadBody(api.MaxEnrolmentBytes)
	if err != nil {
		return nil, err
	}
	list, ignored, err := parseCSV(file)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	result, err := s.enrol(r.Context(), r.Tenant, list)
	result.IgnoredColumns = ignored
	return result, err
}

func (s *Service) enrol(ctx context.Context, tenant string, list []listed) (result api.Enrolment, err error) {
	if len(list) > api.MaxServers {
		return result, api.Refuse(api.CodeTooLarge, "the list has %d servers, and a tenant can have %d", len(list), api.MaxServers)
	}
	err = s.change(ctx, tenant, func(c *change) error {
		result = api.Enrolment{}
		names, keys := map[string]string{}, map[string]string{}
		for _, item := range list {
			if first, repeated := names[item.Name]; repeated {
				return api.Refuse(api.CodeBadRequest, "%s: the name %q is also at %s", item.where, item.Name, first)
			}
			if first, repeated := keys[item.Key]; repeated && item.Key != "" {
				return api.Refuse(api.CodeBadRequest, "%s: the key is also at %s, and each server needs its own", item.where, first)
			}
			names[item.Name], keys[item.Key] = item.where, item.where
			known := c.all[item.Name] != nil
			changed, err := c.put(item.Server)
			if problem, ok := errors.AsType[*api.Problem](err); ok {
				problem.Detail = item.where + ": " + problem.Detail
			}
			switch {
			case err != nil:
				return err
			case !known:
				result.Added++
			case changed:
				result.Changed++
			default:
				result.Unchanged++
			}
			if c.all[item.Name].Key == "" {
				result.Keyless++
			}
		}
		return nil
	})
	return result, err
}

func (s *Service) patchServer(r *web.Request) (any, error) {
	var edit api.ServerChange
	if err := r.Decode(&edit, api.MaxCheckBytes); err != nil {
		return nil, err
	}
	var result api.Server
	err := s.change(r.Context(), r.Tenant, func(c *change) error {
		old, err := c.find(r.PathValue("name"))
		if err != nil {
			return err
		}
		_, err = c.put(api.Server{Name: old.Name, Key: edit.Key, Placement: api.Placement{
			Region: cmp.Or(edit.Region, old.Region), Site: cmp.Or(edit.Site, old.Site), Position: *cmp.Or(edit.Position, &old.Position),
			IntervalSeconds: cmp.Or(edit.IntervalSeconds, old.IntervalSeconds),
		}})
		result = c.all[old.Name].Server
		return err
	})
	return result, err
}

func (s *Service) postRemovals(r *web.Request) (any, error) {
	var names []string
	if err := r.Decode(&names, api.MaxEnrolmentBytes); err != nil {
		return nil, err
	}
	slices.Sort(names)
	names = slices.Compact(names)
	var removed []api.Server
	err := s.change(r.Context(), r.Tenant, func(c *change) error {
		removed = nil
		for _, name := range names {
			old, err := c.find(name)
			if err != nil {
				return err
			}
			c.remove(old)
			removed = append(removed, old.Server)
		}
		return nil
	})
	return removed, err
}

package watch

import (
	"cmp"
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
	// These say that the list has no place for a setting, so that a server keeps the one that it has.
	keepsInterval, keepsAddresses, keepsLabels bool
}

// over returns what the item makes of a server, which may be nil.
func (item listed) over(old *server) api.Server {
	if old != nil && item.keepsInterval {
		item.IntervalSeconds = old.IntervalSeconds
	}
	if old != nil && item.keepsAddresses {
		item.ExpectAddress = old.ExpectAddress
	}
	if old != nil && item.keepsLabels {
		item.Labels = old.Labels
	}
	return item.Server
}

func (s *Service) postServers(r *web.Request) (any, error) {
	given, err := decodeServers[api.Server](r)
	if err != nil {
		return nil, err
	}
	list := make([]listed, len(given))
	for i, server := range given {
		list[i] = listed{Server: server, where: fmt.Sprintf("item %d", i), keepsLabels: server.Labels == nil}
	}
	return s.enrol(r, list, nil)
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
	return s.enrol(r, list, ignored)
}

func (s *Service) enrol(r *web.Request, list []listed, ignoredColumns []string) (any, error) {
	if len(list) > api.MaxListedServers {
		return nil, api.Refuse(api.CodeTooLarge, "the list has over %d servers: enrol them in several lists", api.MaxListedServers)
	}
	r.Allow(timeToSave(len(list)))
	return s.changeFor(r, func(c *change) (any, error) {
		result := api.Enrolment{IgnoredColumns: ignoredColumns}
		names, keys := map[string]string{}, map[string]string{}
		for _, item := range list {
			if earlier, repeated := names[item.Name]; repeated {
				return nil, api.Refuse(api.CodeBadRequest, "%s: the name %q is also at %s", item.where, item.Name, earlier)
			}
			if earlier, repeated := keys[item.Key]; repeated && item.Key != "" {
				return nil, api.Refuse(api.CodeBadRequest, "%s: the key is also at %s, and each server needs its own", item.where, earlier)
			}
			names[item.Name], keys[item.Key] = item.where, item.where
			c.stated[item.Name] = optional(item.keepsInterval, item.keepsAddresses, item.keepsLabels, item.Data == "")
			known := c.get(item.Name) != nil
			if known && item.Key != "" { // This may repeat a request that replaced the key.
				r.AnswerOnceArchived()
			}
			changed, err := c.put(item.over(c.get(item.Name)))
			if problem, ok := errors.AsType[*api.Problem](err); ok {
				problem.Detail = item.where + ": " + problem.Detail
			}
			switch {
			case err != nil:
				return nil, err
			case !known:
				result.Added++
			case changed:
				result.Changed++
			default:
				result.Unchanged++
			}
			if c.get(item.Name).Key == "" {
				result.Keyless++
			}
		}
		return result, c.checkSpellings()
	})
}

func (s *Service) patchServer(r *web.Request) (any, error) {
	var edit api.ServerChange
	if err := r.Decode(&edit, api.MaxServerChangeBytes); err != nil {
		return nil, err
	}
	if edit.Key != "" {
		r.AnswerOnceArchived()
	}
	return s.changeFor(r, func(c *change) (any, error) {
		old, err := c.find(r.PathValue("name"))
		if err != nil {
			return nil, err
		}
		addresses := old.ExpectAddress
		if edit.ExpectAddress != nil {
			addresses = edit.ExpectAddress
		}
		labels := old.Labels
		if edit.Labels != nil {
			labels = edit.Labels
		}
		_, err = c.put(api.Server{Name: old.Name, Key: edit.Key, Data: edit.Data, Placement: api.Placement{
			Region: cmp.Or(edit.Region, old.Region), Site: cmp.Or(edit.Site, old.Site), Position: *cmp.Or(edit.Position, &old.Position),
			IntervalSeconds: cmp.Or(edit.IntervalSeconds, old.IntervalSeconds), ExpectAddress: addresses, Labels: labels,
		}})
		if err == nil && edit.Labels != nil {
			err = c.checkSpellings()
		}
		return c.get(old.Name).Server, err
	})
}

func (s *Service) postRemovals(r *web.Request) (any, error) {
	names, err := decodeServers[string](r)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	names = slices.Compact(names)
	removed := make([]api.Server, len(names))
	r.Allow(timeToSave(len(names)))
	return s.changeFor(r, func(c *change) (any, error) {
		for i, name := range names {
			if c.giveUpLost(name) {
				removed[i].Name = name
				continue
			}
			old, err := c.find(name)
			if err != nil {
				return nil, err
			}
			removed[i] = old.Server
			c.set(name, nil)
		}
		return removed, nil
	})
}

// decodeServers reads a JSON array with an item for each of some servers. It counts them first,
// since a long list of empty ones takes far more memory than its text.
func decodeServers[T any](r *web.Request) (list []T, err error) {
	if _, err = r.DecodeList(api.MaxListedServers, api.MaxEnrolmentBytes); err == nil {
		err = r.Decode(&list, api.MaxEnrolmentBytes)
	}
	return list, err
}

package coordinator

import (
	"sync"

	"regioncheck/api"
	"regioncheck/internal/base/gather"
	"regioncheck/internal/coordinator/web"
)

// serveBatch answers a JSON array of requests with an array of their results. handle gets the
// items that are well formed, so a bad one costs the others nothing.
func serveBatch[In, Out any](r *web.Request, handle func([]*In) []gather.Result[*Out]) (any, error) {
	items, err := r.DecodeList(api.MaxBatch, api.MaxBatch*(api.MaxCheckBytes+1)+1)
	if err != nil {
		return nil, err
	}
	results := make([]api.Result[Out], len(items))
	inputs, places := make([]*In, 0, len(items)), make([]*api.Result[Out], 0, len(items))
	for i, item := range items {
		in := new(In)
		if len(item) > api.MaxCheckBytes {
			results[i].Problem = api.Refuse(api.CodeTooLarge, "the item is over the limit of %d bytes", api.MaxCheckBytes)
		} else if err := web.Unmarshal(item, in); err != nil {
			results[i].Problem = web.ProblemOf(err)
		} else {
			inputs, places = append(inputs, in), append(places, &results[i])
		}
	}
	for i, result := range handle(inputs) {
		if places[i].OK = result.Value; result.Err != nil {
			places[i].Problem = web.ProblemOf(result.Err)
		}
	}
	return results, nil
}

func (c *Coordinator) postChallenges(r *web.Request) (any, error) {
	if err := r.NeedTenant(); err != nil {
		return nil, err
	}
	return serveBatch(r, func(asks []*api.Ask) []gather.Result[*api.Challenge] {
		results := make([]gather.Result[*api.Challenge], len(asks))
		for i, ask := range asks {
			results[i].Value, results[i].Err = c.Issue(r.Context(), r.Tenant, ask)
		}
		return results
	})
}

func (c *Coordinator) postVerdicts(r *web.Request) (any, error) {
	return serveBatch(r, func(submissions []*api.Submission) []answer {
		answers := c.submitAll(submissions)
		var again sync.WaitGroup
		for i := range answers {
			if a := &answers[i]; c.fetchedShape(r.Context(), a.Err) {
				again.Go(func() { a.Value, a.Err = c.Submit(r.Context(), submissions[i]) })
			}
		}
		again.Wait()
		return answers
	})
}

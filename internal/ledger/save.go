package ledger

import (
	"context"
	"slices"

	"regioncheck/internal/ledger/rpc"
)

// requestBytes is the size at which SaveAll starts another request.
const requestBytes = 512 << 10

// Save keeps the proposal if its challenge has no verdict, and returns the
// challenge's verdict, whoever proposed it. ErrExpired means that the challenge gets no
// verdict from now on. One that it has in a pack is for Find, so that no batch waits for the archive.
func (c *Client) Save(ctx context.Context, p Proposal) (Saved, error) {
	r := c.SaveAll(ctx, []Proposal{p})[0]
	return r.Saved, r.Err
}

// SaveAll is Save for several proposals, each with its own result. They travel together, which costs far less.
func (c *Client) SaveAll(ctx context.Context, proposals []Proposal) []Result {
	results := make([]Result, len(proposals))
	var request []byte
	var places []int
	for i := range proposals {
		p := &proposals[i]
		if results[i].Err = p.Check(); results[i].Err == nil {
			if request == nil {
				request = slices.Grow(request, min(requestBytes, (len(proposals)-i)*(len(p.Body)*9/8+128)))
			}
			request, places = rpc.AppendSave(request, p), append(places, i)
		}
		if len(request) >= requestBytes || i == len(proposals)-1 && request != nil {
			c.save(ctx, request, places, results)
			request, places = nil, nil
		}
	}
	for i := range results {
		if saved, p := &results[i].Saved, &proposals[i]; saved.First {
			saved.ID, saved.Tenant, saved.Body = p.ID, p.Tenant, p.Body
		}
	}
	return results
}

// save makes one request, and sets the results at the places of its proposals.
func (c *Client) save(ctx context.Context, request []byte, places []int, results []Result) {
	var answers []Result
	reply, err := c.call(ctx, rpc.KindSave, request)
	if err == nil {
		answers, err = rpc.DecodeResults(reply, len(places))
	}
	for n, i := range places {
		if results[i].Err = err; err == nil {
			results[i] = answers[n]
		}
	}
}

package ledger

import (
	"context"
	"fmt"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// Founding returns the term of the ledger's first entry, which names it in a list of erasures. It needs cluster version 2.
func (c *Client) Founding(ctx context.Context) (uint64, error) {
	reply, err := c.passOn(ctx, rpc.Erasures{})
	return reply.Founding, err
}

// PassOn has the ledger make what it lacks of a coordinator's list. It returns a revision that shows all of that, or 0 for an empty list.
func (c *Client) PassOn(ctx context.Context, founding uint64, list entry.List) (rev uint64, _ error) {
	for page := range list.Pages {
		reply, err := c.passOn(ctx, rpc.Erasures{Founding: founding, List: page})
		if err != nil {
			return 0, err
		}
		rev = reply.Rev
	}
	return rev, nil
}

func (c *Client) passOn(ctx context.Context, request rpc.Erasures) (reply rpc.PassedOn, _ error) {
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = c.call(ctx, rpc.KindPassOn, payload)
	}
	if err != nil {
		return reply, err
	}
	return reply, json.Unmarshal(payload, &reply)
}

// ListOf returns a replica's list of erasures, and the ledger's founding term if it has one. It needs a replica's identity.
func (c *Client) ListOf(ctx context.Context, name string) (founding uint64, list entry.List, _ error) {
	for {
		page, err := c.exchangeErasures(ctx, name, rpc.Erasures{Skip: list.Len()})
		if err != nil || page.Len() == 0 {
			return page.Founding, list, err
		}
		list.Removals = append(list.Removals, page.Removals...)
		list.Lasting = append(list.Lasting, page.Lasting...)
	}
}

func (c *Client) spreadErasures(ctx context.Context, from string, to []Member) error {
	founding, list, err := c.ListOf(ctx, from)
	if err != nil {
		return err
	}
	for page := range list.Pages {
		for _, m := range to {
			if _, err := c.exchangeErasures(ctx, m.Name, rpc.Erasures{Founding: founding, List: page}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Client) exchangeErasures(ctx context.Context, name string, request rpc.Erasures) (page rpc.Erasures, _ error) {
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = c.callOne(ctx, name, rpc.KindErasures, payload)
	}
	if err != nil {
		return page, fmt.Errorf("%s: %w", name, err)
	}
	return page, json.Unmarshal(payload, &page)
}

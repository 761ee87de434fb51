package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"regioncheck/api"
)

// longestPath is well within the 8 KiB that proxies commonly allow for a request's first line.
const longestPath = 6000

// Checkpoint returns the signed Merkle tree of the tenant's log.
func (c *Client) Checkpoint(ctx context.Context) (*api.Checkpoint, error) {
	return get[api.Checkpoint](ctx, c, 0, "/v1/audit/checkpoint")
}

// CheckpointAt returns the checkpoint that the log had when it ended with a verdict, or the latest if it has not got that far.
func (c *Client) CheckpointAt(ctx context.Context, seq uint64) (*api.Checkpoint, error) {
	return get[api.Checkpoint](ctx, c, 0, fmt.Sprint("/v1/audit/checkpoint?up_to=", seq))
}

// Frontier returns the tree that ends with the verdict of that sequence number.
func (c *Client) Frontier(ctx context.Context, seq uint64) (*api.Frontier, error) {
	return get[api.Frontier](ctx, c, 0, fmt.Sprint("/v1/audit/frontier?seq=", seq))
}

// Consistency returns the proof that the tree of one size begins with that of an old size.
func (c *Client) Consistency(ctx context.Context, old, size uint64) (*api.Consistency, error) {
	return get[api.Consistency](ctx, c, 0, fmt.Sprintf("/v1/audit/consistency?old=%d&size=%d", old, size))
}

// Inclusions returns, for each sequence number, the proof that its verdict is in the tree of that size.
// It makes as many requests as that takes.
func (c *Client) Inclusions(ctx context.Context, size uint64, seqs []uint64) (all []api.Inclusion, err error) {
	for len(seqs) > 0 {
		path := fmt.Append(nil, "/v1/audit/inclusions?size=", size)
		for _, seq := range seqs[:min(len(seqs), api.MaxInclusions)] {
			if path = fmt.Append(path, "&seq=", seq); len(path) > longestPath {
				break
			}
		}
		some, err := answer[[]api.Inclusion](ctx, c, http.MethodGet, string(path), nil)
		if err != nil {
			return nil, err
		} else if len(some) == 0 || len(some) > len(seqs) {
			return nil, errors.New("the service did not answer with the proofs that were asked for")
		}
		all, seqs = append(all, some...), seqs[len(some):]
	}
	return all, nil
}

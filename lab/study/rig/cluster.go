package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"regioncheck/lab/cluster"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// StartWait is how long a cluster has to start.
const StartWait = 3 * time.Minute

// Tenant is a Cluster's one tenant.
const Tenant = "northline"

// Coordinator names a Cluster's one coordinator.
var Coordinator = scenario.NodeName(scenario.Coordinator, 1)

// A Cluster has one replica and one coordinator, and its verifiers are invited.
type Cluster struct {
	*cluster.Cluster
	*cluster.Installation
	APIKey string
	// JoinTokens are by verifier.
	JoinTokens map[string]string

	block *cluster.Block
}

// Start runs a turn's program, with some nodes on cores of their own. The caller must Close the cluster.
func Start(ctx context.Context, turn Turn, verifiers []world.Verifier, regions []string, pinned map[string][]int) (_ *Cluster, err error) {
	c, layout := new(Cluster), cluster.NewLayout(verifiers, 1, 1)
	if c.block, err = cluster.ClaimBlock(layout); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = c.Close() // A node's death is in err already.
		}
	}()
	if c.Installation, err = cluster.Install(ctx, turn.Program, layout, 1); err != nil {
		return nil, err
	}
	c.Cluster, err = cluster.New(cluster.Config{Program: turn.Program, Layout: layout, Dir: turn.Dir, Logs: filepath.Join(turn.Dir, "logs"), Pinned: pinned})
	if err != nil {
		return nil, err
	}
	if err := c.Start(c.Installation); err != nil {
		return nil, err
	}
	keys, tokens, err := c.SetUp(ctx, c.Installation, []string{Tenant}, regions, cluster.Listings(verifiers))
	c.APIKey, c.JoinTokens = keys[Tenant], tokens
	return c, err
}

// Close stops the nodes, and reports any that died unasked.
func (c *Cluster) Close() error {
	defer c.block.Release()
	if c.Cluster == nil {
		return nil
	}
	return c.Stop()
}

// Profile writes a node's CPU profile of the next seconds to dir/NAME.pprof.
func Profile(ctx context.Context, c *cluster.Cluster, node string, span time.Duration, dir, name string) error {
	profile, err := c.Ops(ctx, node, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(1, span.Seconds())))
	if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, name+".pprof"), profile, 0o644)
}

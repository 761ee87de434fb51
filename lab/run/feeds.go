package run

// This file plays the scenario's regulator.

import (
	"context"
	"fmt"
	"sync"

	"regioncheck/api"
	"regioncheck/lab/run/regulator"
)

// openFeeds gives the regulator a key of each tenant.
func (l *leader) openFeeds(ctx context.Context) error {
	region := l.Scenario.Regulator
	if region == "" {
		return nil
	}
	l.feeds = map[string]*regulator.Feed{}
	for _, tenant := range l.Scenario.Tenants() {
		client, err := l.install.NewKeyClient(ctx, tenant, []api.Scope{api.ScopeFeed}, region)
		if err != nil {
			return fmt.Errorf("making a key for the regulator: %w", err)
		}
		l.feeds[tenant] = &regulator.Feed{Tenant: tenant, Region: region, Client: client, Found: &l.found}
	}
	return nil
}

// followFeeds reads the feeds until all load has ended, and then to their ends.
func (l *leader) followFeeds(ctx context.Context) error {
	ctx, cancel := l.within(ctx, l.length()+l.Wait)
	defer cancel()
	var readers sync.WaitGroup
	for _, f := range l.feeds {
		readers.Go(func() { f.Follow(ctx) })
	}
	_, err := factQuiet.Await(ctx, l.board)
	for _, f := range l.feeds {
		f.End()
	}
	readers.Wait()
	for _, f := range l.feeds {
		l.result.FeedAges = append(l.result.FeedAges, f.Ages...)
	}
	return err
}

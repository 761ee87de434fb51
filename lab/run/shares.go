package run

import (
	"context"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/load"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/scenario"
)

// dealAhead is how long the first host, or the way to it, may stall before that makes the others late.
const dealAhead = 3 * load.Period

// A pace is how well a load host was keeping up, at a time since the start.
type pace struct{ At, Late time.Duration }

func (p *Plan) periods() int { return int(scenario.Duration(p.Scenario.Seconds)/load.Period) + 1 }

// deal posts each period's shares of the load. A host that has not said how late it is counts as late since then.
func (l *leader) deal(ctx context.Context, start time.Time) error {
	hosts := l.loadHosts()
	atOnce, cancel := context.WithCancel(ctx)
	cancel()
	var dealer load.Dealer
	for period := 0; period < l.periods() && len(hosts) > 1; period++ {
		// The first shares are also those of checks that are prepared before the start.
		if due := start.Add(time.Duration(period)*load.Period - dealAhead); period > 0 && sleep.Until(ctx, due) != nil {
			return context.Cause(ctx)
		}
		late := make([]time.Duration, len(hosts))
		for i, h := range hosts {
			said, _ := factPace.Of(h.Name).Await(atOnce, l.board) // There is none before the start.
			late[i] = max(said.Late, time.Since(start)-said.At-2*load.Period)
		}
		if err := factShares.Of(period).Post(ctx, l.board, dealer.Deal(late), nil); err != nil {
			return err
		}
	}
	return nil
}

// tellPace does so in each period, until ctx ends.
func (h *host) tellPace(ctx context.Context, start time.Time) {
	for ticks := time.Tick(load.Period); ctx.Err() == nil; <-ticks {
		_ = factPace.Of(h.Name).Post(ctx, h.board, pace{time.Since(start), h.generator.TakeLateness()}, nil) // It fails only with ctx.
	}
}

// fetchShares copies each period's shares to a board of this host's, ahead of the players.
func (h *host) fetchShares(ctx context.Context, to bulletin.Board) {
	for period := 0; period < h.periods() && ctx.Err() == nil; period++ {
		shares, err := factShares.Of(period).Await(ctx, h.board)
		_ = factShares.Of(period).Post(ctx, to, shares, err) // The players get the error.
	}
}

// ownShare returns what load.Plan needs to play this host's share of what is on that board.
func (h *host) ownShare(board bulletin.Board) func(context.Context, int) (load.Share, error) {
	own := slices.Index(h.loadHosts(), h.Host)
	return func(ctx context.Context, period int) (load.Share, error) {
		shares, err := factShares.Of(period).Await(ctx, board)
		if err != nil {
			return load.Share{}, err
		}
		return shares[own], nil
	}
}

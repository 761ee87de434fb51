package run

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"regioncheck/lab/cluster/faults"
)

// auditPatience is how many times the run's length the first host may take to read the audit log.
const auditPatience = 10

// follow plays the part of a host that does not lead.
func (h *host) follow(ctx context.Context) error {
	h.say("waiting for %s", h.Hosts[0].Name)
	meeting, cancel := h.within(ctx, 0)
	defer cancel()
	runID, err := factRun.Await(meeting, h.board)
	if err != nil {
		return err
	}
	if err = factOpen.Of(h.Name).Post(meeting, h.board, true, h.open(runID)); err == nil {
		running, cancel := h.within(ctx, 3*h.Wait+auditPatience*h.length())
		defer cancel()
		// The end is awaited from the start, since it comes early if the run fails.
		steps, running := errgroup.WithContext(running)
		steps.Go(func() error { return h.takePart(running) })
		steps.Go(func() error {
			if _, err := factEnd.Await(running, h.board); err != nil {
				return fmt.Errorf("%s: %w", h.Hosts[0].Name, err)
			}
			return nil
		})
		err = steps.Wait()
	}
	h.close()
	if err != nil {
		return err
	}
	h.result.Broken = h.found.List()
	h.say("handing the readings to %s", h.Hosts[0].Name)
	handing, cancel := h.within(ctx, 0)
	defer cancel()
	return factResult.Of(h.Name).Post(handing, h.board, h.result, nil)
}

func (h *host) takePart(ctx context.Context) error {
	start, err := h.prepare(ctx)
	if err != nil {
		return err
	}
	if h.Load && time.Since(start) > hostsHeadStart {
		return factPlayed.Of(h.Name).Post(ctx, h.board, false, errors.New("the load began without "+h.Name))
	}
	return h.play(ctx, start, func(ctx context.Context, n int) ([]string, error) {
		// Victims that are named need no word from a host that may be out of reach.
		if who, names, err := faults.Candidates(h.Scenario.Faults[n], h.Layout); who.Choice == "" {
			return names, err
		}
		return factVictims.Of(n).Await(ctx, h.board)
	})
}

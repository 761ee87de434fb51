package roll

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/sleep"
)

const (
	// pollInterval is how often the cluster is asked whether a wave is back.
	pollInterval = time.Second
	// undoTimeout bounds the undraining of a wave that has failed or was interrupted.
	undoTimeout = 30 * time.Second
)

// Walk restarts waves, one after another. Each is drained, left until no challenge names it, restarted, seen to run
// again and undrained.
//
// The service has the last word on every drain, since it knows tenants' own regions and what has failed since the plan
// was made. A wave that it refuses is halved.
//
// However a walk ends, it undrains what it drained, and if it is killed the service does.
// A verifier that did not come back is then down, and alerts say so.
type Walk struct {
	// Cells are the clusters that use the verifiers. Each is asked only about its own.
	Cells   []*operator.Client
	Restart func(ctx context.Context, verifier string) error
	// Timeout is how long a wave may take to restart and come back.
	Timeout time.Duration
	// Tell reports progress.
	Tell func(format string, args ...any)

	// These grow as it goes. Refused are the verifiers that the service could not spare even alone, and Skipped are
	// those that somebody else has drained.
	Restarted, Refused, Skipped []string
}

// A share is the part of a wave that one cell uses.
type share struct {
	Wave
	cell *operator.Client
	runs runs
}

// shares also returns those of the wave that any cell is draining already.
func (w *Walk) shares(ctx context.Context, wave Wave) (shares []share, draining []string, err error) {
	for _, cell := range w.Cells {
		status, err := cell.Status(ctx)
		if err != nil {
			return nil, nil, err
		}
		own := share{Wave{Costly: wave.Costly}, cell, runs{}}
		own.runs.note(status)
		for _, v := range status.Verifiers {
			if !slices.Contains(wave.Verifiers, v.Name) {
				continue
			}
			own.Verifiers = append(own.Verifiers, v.Name)
			if v.Draining && !slices.Contains(draining, v.Name) {
				draining = append(draining, v.Name)
			}
		}
		if len(own.Verifiers) > 0 {
			shares = append(shares, own)
		}
	}
	return shares, draining, nil
}

// Roll restarts one wave.
func (w *Walk) Roll(ctx context.Context, wave Wave) error {
	if len(wave.Verifiers) == 0 {
		return nil
	}
	shares, draining, err := w.shares(ctx, wave)
	if err != nil {
		return err
	}
	if len(draining) > 0 {
		w.Skipped = append(w.Skipped, draining...)
		rest := slices.DeleteFunc(slices.Clone(wave.Verifiers), func(name string) bool { return slices.Contains(draining, name) })
		return w.Roll(ctx, Wave{rest, wave.Costly})
	}
	safe, err := w.isSafe(ctx, shares)
	switch half := len(wave.Verifiers) / 2; {
	case err != nil:
		return err
	case safe:
		return w.rollTogether(ctx, wave, shares)
	case half == 0:
		w.Refused = append(w.Refused, wave.Verifiers...)
		return nil
	default:
		if err := w.Roll(ctx, Wave{wave.Verifiers[:half], wave.Costly}); err != nil {
			return err
		}
		return w.Roll(ctx, Wave{wave.Verifiers[half:], wave.Costly})
	}
}

func (w *Walk) isSafe(ctx context.Context, shares []share) (bool, error) {
	for _, s := range shares {
		impact, err := s.cell.Impact(ctx, s.Verifiers...)
		if err != nil {
			return false, err
		}
		if !s.accepts(impact) {
			w.Tell("Not safe to stop %s: %s.", strings.Join(s.Verifiers, ", "), strings.Join(impact.Reasons, "; "))
			return false, nil
		}
	}
	return true, nil
}

// accepts allows no harm but unavoidable drops in confirmed shares, and none of those to nothing.
func (w Wave) accepts(impact api.Impact) bool {
	onlyDrops := len(impact.Reasons) == len(impact.Drops)
	endsARegion := slices.ContainsFunc(impact.Drops, func(drop api.Drop) bool { return drop.After == 0 })
	return impact.Safe || w.unavoidable() && onlyDrops && !endsARegion
}

// unavoidable reports whether no smaller wave would cost a region less of its confirmed share.
func (w Wave) unavoidable() bool { return w.Costly || len(w.Verifiers) == 1 }

func (w *Walk) rollTogether(ctx context.Context, wave Wave, shares []share) error {
	failure := w.drainAndRestart(ctx, wave, shares)
	if err := errors.Join(failure, undrainAll(ctx, shares)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	for _, s := range shares {
		if err := await(ctx, s.cell, s.Wave, "back in service", isReleased); err != nil {
			return err
		}
	}
	w.Restarted = append(w.Restarted, wave.Verifiers...)
	return nil
}

// isReleased reports whether a verifier is in service, or has been drained by somebody else during its wave.
func isReleased(v api.VerifierStatus) bool { return v.InService || v.Up && v.Draining }

// undrainAll outlasts ctx. It asks all cells at once, so that one which does not answer costs the others nothing.
func undrainAll(ctx context.Context, shares []share) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
	defer cancel()
	failures := make([]error, len(shares))
	parallel.AtMost(len(shares), shares, func(i int, s *share) { failures[i] = undrain(ctx, s.cell, s.Verifiers) })
	return errors.Join(failures...)
}

// undrain skips verifiers that have been removed meanwhile, for one of which the service refuses a whole request.
func undrain(ctx context.Context, cell *operator.Client, verifiers []string) error {
	err := cell.EndDrainLeases(ctx, verifiers...)
	problem, refused := errors.AsType[*api.Problem](err)
	switch half := len(verifiers) / 2; {
	case err == nil:
		return nil
	case !refused || problem.Code != api.CodeNotFound:
		return fmt.Errorf("%s may still be drained: %w", strings.Join(verifiers, ", "), err)
	case half == 0:
		return nil
	default:
		return errors.Join(undrain(ctx, cell, verifiers[:half]), undrain(ctx, cell, verifiers[half:]))
	}
}

func (w *Walk) drainAndRestart(ctx context.Context, wave Wave, shares []share) error {
	for _, s := range shares {
		if err := w.drain(ctx, s); err != nil {
			return err
		}
	}
	if err := sleep.For(ctx, api.ChallengeLife); err != nil {
		return err
	}
	for _, s := range shares {
		before, err := s.cell.Status(ctx)
		if err != nil {
			return err
		}
		s.runs.note(before)
		for _, name := range s.Verifiers {
			if !slices.Contains(before.Draining(), name) {
				return fmt.Errorf("%s is no longer drained: somebody undrained it, or this command was suspended for too long", name)
			}
		}
	}
	for _, name := range wave.Verifiers {
		if !slices.ContainsFunc(shares, func(s share) bool { return s.runs[name] != "" }) {
			return fmt.Errorf("a restart of %s could not be seen: it is down", name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	if err := parallel.Try(len(wave.Verifiers), wave.Verifiers, func(_ int, name *string) error { return w.Restart(ctx, *name) }); err != nil {
		return err
	}
	for _, s := range shares {
		if err := await(ctx, s.cell, s.Wave, "seen to start again", s.runs.isBack); err != nil {
			return err
		}
	}
	return nil
}

// drain takes a lease that outlasts the wave, and the calls between its steps.
func (w *Walk) drain(ctx context.Context, s share) error {
	lease := operator.DrainLease{Verifiers: s.Verifiers, For: api.ChallengeLife + w.Timeout + undoTimeout, Weighed: s.unavoidable()}
	if lease.Weighed {
		status, err := s.cell.Status(ctx)
		if err != nil {
			return err
		}
		lease.Without = status.Draining()
	}
	_, err := s.cell.LeaseDrain(ctx, lease)
	return err
}

// await returns once every verifier of a wave is as wanted. It rides out a coordinator's faults.
func await(ctx context.Context, cell *operator.Client, wave Wave, wanted string, is func(api.VerifierStatus) bool) error {
	waiting := slices.Clone(wave.Verifiers)
	for {
		status, _ := cell.Status(ctx)
		for _, v := range status.Verifiers {
			waiting = slices.DeleteFunc(waiting, func(name string) bool { return name == v.Name && is(v) })
		}
		if len(waiting) == 0 {
			return nil
		}
		if sleep.For(ctx, pollInterval) != nil {
			return fmt.Errorf("not %s in time: %s", wanted, strings.Join(waiting, ", "))
		}
	}
}

package coordinator

import (
	"context"
	"log/slog"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/outlier"
)

// FindOutliers keeps the verifiers' scores until ctx ends.
func (c *Coordinator) FindOutliers(ctx context.Context, log *slog.Logger) {
	var seen []outlier.Verifier
	for sleep.For(ctx, outlier.LookEvery) == nil {
		f, err := c.currentFleet()
		if err != nil || !c.Roster.Ready() {
			continue
		}
		seen = seen[:0]
		for _, v := range f.candidates {
			status, up := v.member.Status()
			seen = append(seen, outlier.Verifier{Score: &v.score, At: v.at, Status: status, Up: up, Lag: v.member.Lag()})
		}
		outlier.Look(time.Now(), seen, f.speed, func(i int, lapse outlier.Lapse) {
			name := f.candidates[i].Listing.Verifier
			if lapse == "" {
				log.Debug("a verifier is no longer avoided", "verifier", name)
				return
			}
			c.metrics.avoided.WithLabelValues(name, string(lapse)).Inc()
			log.Info("avoiding a verifier where others do as well", "verifier", name, "cause", lapse)
		})
	}
}

// score tells each verifier's score what became of its report.
func (g *gathered) score() {
	for i, w := range g.Record.Measurements {
		if w.Discard == "" {
			g.listings[i].score.Counted()
		}
		if w.Discard == api.DiscardLate {
			g.listings[i].score.WasLate()
		}
	}
}

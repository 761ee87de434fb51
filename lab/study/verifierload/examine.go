package verifierload

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/study/rig"
)

// exact is the most that a verifier should add to a round trip.
const exact = 10 * time.Microsecond

// An ending is how an exchange went.
type ending int

const (
	measured ending = iota
	unproven        // its answers were bad, and the report says so
	void            // the verifier stalled, or the prover's answers came too late
	refused
	lost
	short // the round trip is less than the prover took
	wrong // the report is not the verifier's, or counts bad answers
	endings
)

// judge also returns what the verifier added to a round trip that it measured.
func (v *visit) judge(verifier *sig.Checker) (_ ending, added time.Duration) {
	if v.lost {
		return lost, 0
	}
	if v.report == nil {
		return refused, 0
	}
	report, err := wire.ParseReport(v.report)
	switch {
	case err != nil || !verifier.Check(report.AppendSigned(nil, v.id, v.holder.key.Bytes), report.Signature):
		return wrong, 0
	case report.Status == wire.Unchecked && v.validAnswers(report.Carried) == v.bad:
		return wrong, 0
	case v.bad && (report.Status == wire.TooFewAnswers || report.Status == wire.Unchecked):
		return unproven, 0
	case !report.Status.Timed():
		return void, 0
	case v.bad || len(v.held) < 2:
		return wrong, 0
	}
	slices.Sort(v.held)
	if added = report.RTT - v.held[1]; added < 0 { // A report has the second fastest.
		return short, added
	}
	return measured, added
}

// validAnswers does the judge's part.
func (v *visit) validAnswers(carried *wire.Carried) bool {
	key, err := v.holder.key.Checker()
	return err == nil && !slices.ContainsFunc(carried.Answers[:], func(a wire.Answer) bool {
		return !key.Check(wire.AppendAnswerSigned(nil, v.id, name, a.Nonce), a.Signature)
	})
}

// findings sum up some exchanges.
type findings struct {
	counts          [endings]int
	added, took     []time.Duration
	probes, carried int
}

func examine(visits []*visit, key sig.PublicKey) (*findings, error) {
	f := new(findings)
	verifier, err := sig.NewChecker(key)
	if err != nil {
		return f, err
	}
	ended, added := make([]ending, len(visits)), make([]time.Duration, len(visits))
	parallel.Each(visits, func(i int, v **visit) { ended[i], added[i] = (*v).judge(verifier) })
	for i, v := range visits {
		f.counts[ended[i]]++
		if wire.StatusOf(v.report) == wire.Unchecked {
			f.carried++
		}
		if ended[i] == measured || ended[i] == short {
			f.added = append(f.added, added[i])
			f.took = append(f.took, v.took)
			f.probes += len(v.held)
		}
	}
	if f.counts[short]+f.counts[wrong] > 0 {
		return f, fmt.Errorf("%w: %d round trips were short, and %d reports wrong", rig.ErrWrong, f.counts[short], f.counts[wrong])
	}
	return f, nil
}

// usage is what the verifier and the driver used in a span.
type usage struct {
	cpu, own, span time.Duration
	stolen         float64
}

func (f *findings) result(u usage) rig.Result {
	within := 0
	for _, added := range f.added {
		if 0 <= added && added <= exact {
			within++
		}
	}
	served, timed := f.counts[measured]+f.counts[unproven], float64(max(1, len(f.added)))
	micros := func(share float64) float64 { return rig.Each(rig.Quantile(f.added, share), 1) }
	return rig.Result(fmt.Sprintf("exchanges_per_s=%.0f cpu_us=%.1f cores=%.2f short=%d within_10us_percent=%.2f added_p50_us=%.1f added_p99_us=%.1f "+
		"took_p99_ms=%.1f probes=%.2f carried_percent=%.0f unproven=%d void=%d refused=%d lost=%d wrong=%d driver_cores=%.2f stolen_percent=%.0f",
		float64(served)/u.span.Seconds(), rig.Each(u.cpu, served), u.cpu.Seconds()/u.span.Seconds(), f.counts[short], 100*float64(within)/timed, micros(0.5), micros(0.99),
		1e3*rig.Quantile(f.took, 0.99).Seconds(), float64(f.probes)/timed, 100*float64(f.carried)/float64(max(1, served)), f.counts[unproven], f.counts[void], f.counts[refused], f.counts[lost], f.counts[wrong],
		u.own.Seconds()/u.span.Seconds(), u.stolen))
}

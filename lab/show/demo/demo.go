// Package demo shows the service at work on a small real cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/load"
)

const (
	region    = "US-CO"
	startWait = time.Minute
	// mostTries bounds the checks of one actor on a machine that keeps stalling.
	mostTries = 10
)

// ErrWrong means that the cluster ran, and gave an answer that it should not have.
var ErrWrong = errors.New("the demo did not go as it should")

// An actor is one prover in the demo.
type actor struct {
	subject, kind, who string
	at                 geo.Point
	// want is the outcome that it must get. Without one, it must not be confirmed.
	want api.Outcome
}

var (
	denver   = geo.Point{Lat: 39.7392, Lon: -104.9903}
	cheyenne = geo.Point{Lat: 41.1400, Lon: -104.8202}

	cast = []actor{
		{"alice", history.Honest, "honest, in Denver", denver, api.Confirmed},
		{"bob", history.Honest, "honest, in Julesburg, 2 km from Nebraska", geo.Point{Lat: 40.9883, Lon: -102.2644}, api.Inconclusive},
		{"carol", "delay", "in Cheyenne, delays replies to seem inside", cheyenne, ""},
		{"dave", "relay", "in Las Vegas, relays through a proxy inside", geo.Point{Lat: 36.1699, Lon: -115.1398}, ""},
		{"erin", "guess", "in Omaha, answers before the nonce arrives", geo.Point{Lat: 41.2565, Lon: -95.9345}, ""},
	}
)

// Options say how the demo runs.
type Options struct {
	// Program is the path of regioncheck.
	Program string
	// Slow multiplies every delay.
	Slow float64
	// Stay keeps the cluster running until the context ends.
	Stay bool
}

type demo struct {
	*sandbox.Sandbox
	Options
	dir    string
	out    *tabwriter.Writer
	tenant *client.Client
	wrong  []string
	// returned has the token of every verdict so far.
	returned []string
}

// Run starts a cluster, shows some checks, and stops and removes all that it made.
func Run(ctx context.Context, out io.Writer, options Options) (err error) {
	d := &demo{Options: options, out: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	if d.dir, err = os.MkdirTemp("", "regionlab-demo-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(d.dir)) }()
	d.say("Starting 3 replicas, 2 coordinators and Colorado's 5 verifiers, each its own process. Distance is emulated.")
	starting, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	if d.Sandbox, err = sandbox.Start(starting, d.Program, d.dir, sandbox.Config{Coordinators: 2, Replicas: 3, Slow: d.Slow}); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, d.Close())
		d.say("\nStopped every node.")
	}()
	if d.tenant, err = d.Client(d.APIKeys[sandbox.Tenant]); err != nil {
		return err
	}
	defer d.tenant.Close()
	if err := d.show(ctx); err != nil {
		return err
	}
	if d.Stay {
		d.showCommands()
		<-ctx.Done()
	}
	if len(d.wrong) > 0 {
		return fmt.Errorf("%w: %s", ErrWrong, strings.Join(d.wrong, "; "))
	}
	return nil
}

// row adds a line to a table, which the next say lines up and prints.
func (d *demo) row(format string, args ...any) { _, _ = fmt.Fprintf(d.out, format+"\n", args...) }

func (d *demo) say(format string, args ...any) {
	d.row(format, args...)
	_ = d.out.Flush()
}

func (d *demo) expect(holds bool, format string, args ...any) {
	if !holds {
		d.wrong = append(d.wrong, fmt.Sprintf(format, args...))
	}
}

func (d *demo) show(ctx context.Context) error {
	results := make([]load.Result, len(cast))
	d.row("\nFive provers each claim to be in Colorado.\n\nSUBJECT\tWHO\tVERDICT\tREASON\tPROVEN TO BE WITHIN")
	for i, a := range cast {
		result, err := d.play(ctx, a)
		if err != nil {
			return err
		}
		v := result.Verdict
		if v == nil {
			return fmt.Errorf("%w: %s got no verdict, but %+v", ErrWrong, a.subject, result.Check.Answers)
		}
		d.expect(v.Outcome == a.want || a.want == "" && v.Outcome != api.Confirmed, "%s got %s", a.subject, v.Outcome)
		d.row("%s\t%s\t%s\t%s\t%s", a.subject, a.who, v.Outcome, orDash(string(v.Reason)), within(v))
		results[i] = result
	}
	d.say("")
	if again := len(d.returned) - len(cast); again > 0 {
		d.say("Checks that were made again, since this machine stalled a verifier: %d.\n", again)
	}
	explained := map[api.Reason]bool{"": true}
	for _, result := range results {
		if reason := result.Verdict.Reason; !explained[reason] {
			explained[reason] = true
			d.row("%s:\t%s", reason, reason.Sentence())
		}
	}
	d.showEvidence(results[0].Verdict)
	if err := d.resubmit(ctx, results[0]); err != nil {
		return err
	}
	return d.showAudit(ctx)
}

// play checks an actor, and does so again if the cluster says that a node stalled.
func (d *demo) play(ctx context.Context, a actor) (load.Result, error) {
	for try := 1; ; try++ {
		result, err := d.Provers.One(ctx, load.Prover{Tenant: sandbox.Tenant, Region: region, Subject: a.subject, Kind: a.kind, Position: a.at, Hint: true})
		if result.Verdict != nil {
			d.returned = append(d.returned, result.Verdict.Token)
		}
		if err != nil || try == mostTries || !stalled(result) {
			return result, err
		}
		if err := sleep.For(ctx, time.Second); err != nil {
			return result, err
		}
	}
}

func stalled(result load.Result) bool {
	if v := result.Verdict; v != nil {
		return v.Outcome == api.Inconclusive && load.HasVoidReport(*v)
	}
	return slices.ContainsFunc(result.Check.Answers, func(a history.Answer) bool { return a.Detail == roster.ErrGracePeriod.Error() })
}

func orDash(text string) string {
	if text == "" {
		return "-"
	}
	return text
}

// within rounds up, so that what it says stays true.
func within(v *api.Verdict) string {
	if v.Within == nil || v.MaxKmOutside == nil {
		return "-"
	}
	text := fmt.Sprintf("%.0f km of %.2f,%.2f", math.Ceil(v.Within.RadiusKm+1), v.Within.Centre.Lat, v.Within.Centre.Lon)
	if v.Outcome == api.Inconclusive {
		text += fmt.Sprintf(", at most %.0f km outside", math.Ceil(*v.MaxKmOutside))
	}
	return text
}

func (d *demo) showEvidence(v *api.Verdict) {
	d.row("\nThe evidence for %s. Each round trip puts her key in a disc, and the discs overlap only where the verdict says.\n", v.Subject)
	d.row("VERIFIER\tMETRO\tROUND TRIP\tDISC\tCOUNTED")
	for _, m := range v.Evidence.Measurements {
		counted := "yes"
		if !m.Counted {
			counted = "no: " + string(m.Reason)
		}
		d.row("%s\t%s\t%.3f ms\t%.0f km\t%s", m.Verifier, d.Fleet.Find(m.Verifier).Metro, float64(m.RTTMicros)/1000, math.Ceil(m.RadiusKm), counted)
	}
	d.say("")
}

func (d *demo) resubmit(ctx context.Context, first load.Result) error {
	again, err := d.tenant.Submit(ctx, api.Submission{Token: first.Submission.Token})
	if err != nil {
		return err
	}
	same := again.Token == first.Verdict.Token
	d.expect(same, "a resubmission got another verdict")
	d.say("Submitted again, this time with no reports, %s's challenge gets %s, number %d. The same signed token: %t.",
		again.Subject, again.Outcome, again.Seq, same)
	return nil
}

func (d *demo) showAudit(ctx context.Context) error {
	page, err := d.tenant.Audit(ctx, api.AuditQuery{})
	if err != nil {
		return err
	}
	d.expect(len(page.Verdicts) == len(d.returned), "the audit log has %d verdicts", len(page.Verdicts))
	d.row("\nThe audit log, as a majority of replicas saved it.\n\nSEQ\tSAVED\tSUBJECT\tVERDICT\tCHALLENGE")
	for i, v := range page.Verdicts {
		d.expect(i >= len(d.returned) || v.Token == d.returned[i], "number %d of the audit log is not what was returned", v.Seq)
		d.row("%d\t%s\t%s\t%s\t%s", v.Seq, v.SavedAt.Format("15:04:05.000"), v.Subject, v.Outcome, v.Challenge)
	}
	return d.out.Flush()
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/cli/probe"
	"regioncheck/prover"
)

// No machine makes more checks a second than mostProbeRate, and a step keeps every check's times until it ends.
const leastProbeRate, mostProbeRate, mostProbeStep = 0.001, 100_000, 10 * time.Minute

func (a *app) probeCommand() *cobra.Command {
	return parent("probe", "Make whole checks, as a load test or as a prober", a.probeSetupCommand(), a.probeLoadCommand(), a.probeWatchCommand())
}

func (a *app) probeSetupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "setup",
		Short: "Add the probes' tenant, and print an API key for it",
		Long: `Add the tenant ` + probe.Tenant + `, whose verdicts are kept for one day, and print a new API key that can only ask for
its challenges. If the tenant is there already, its settings stay as they are.`,
		Example: `  (umask 077; regioncheck probe setup > probe.key)`,
		Args:    cobra.NoArgs,
		RunE: a.operating(func(cmd *cobra.Command, _ []string, service *operator.Client) error {
			tenants, err := service.Tenants(cmd.Context())
			if err == nil && !slices.ContainsFunc(tenants, func(t api.Tenant) bool { return t.Name == probe.Tenant }) {
				_, err = service.PutTenant(cmd.Context(), probe.Tenant, api.TenantSettings{RetentionDays: new(uint32(1))})
			}
			if err != nil {
				return err
			}
			key, err := service.CreateAPIKey(cmd.Context(), api.NewAPIKey{Tenant: probe.Tenant, Scopes: []api.Scope{api.ScopeCheck}, Label: "probe"})
			if err != nil {
				return err
			}
			return a.printSecret(cmd, key, key.Secret, "Created API key %s of the tenant %s. It cannot be shown again.", key.ID, probe.Tenant)
		}),
	}
}

// probing gives a command its arguments, its --hint, and a checker whose client spreads its calls as a backend's does.
func (a *app) probing(command *cobra.Command, run func(*cobra.Command, *probe.Checker) error) *cobra.Command {
	var hint pointFlag
	command.Flags().Var(&hint, "hint", "where this machine is, so that verifiers near it are picked")
	command.Args = cobra.MinimumNArgs(1)
	command.RunE = func(cmd *cobra.Command, regions []string) error {
		if a.tenant != "" && a.tenant != probe.Tenant {
			return usageErrorf("probes are made only as the tenant %s", probe.Tenant)
		}
		key, err := a.key(cmd)
		if err != nil {
			return err
		} else if key == "" {
			return usageErrorf("give the key from 'regioncheck probe setup' with --api-key-file or $REGIONCHECK_API_KEY")
		}
		config, err := a.clientConfig(cmd, key)
		if err != nil {
			return err
		}
		config.Tenant, config.Sticky = probe.Tenant, false
		service, err := client.New(config)
		if err != nil {
			return err
		}
		defer service.Close()
		measure := prover.Prover{RootCAs: a.verifiersRoots(cmd)}.Measure
		return run(cmd, &probe.Checker{Service: service, Measure: measure, Regions: regions, Hint: (*api.Point)(hint.point)})
	}
	return command
}

func checkProbeRate(flag string, rate float64) error {
	if rate >= leastProbeRate && rate <= mostProbeRate {
		return nil
	}
	return usageErrorf("--%s must be from %v to %v", flag, leastProbeRate, mostProbeRate)
}

func (a *app) probeLoadCommand() *cobra.Command {
	var plan probe.Plan
	var growth float64
	command := &cobra.Command{
		Use:   "load REGION...",
		Short: "Raise the rate of checks until the cluster no longer holds it",
		Long: `Make whole checks from this machine at a rising rate, until a step's wait or misses pass a limit. Then print the
rate that held, and what was full. It stops at the first sign of overload, so that other tenants hardly meet it.

To load a cluster from several machines, give each the same flags and --start-at. The cluster held the lowest of
their rates, times the number of machines.

The exit code is 3 if no rate held, or if --max-rate was given and did not.`,
		Example: `  regioncheck probe load US-CO US-NJ --api-key-file probe.key
  regioncheck probe load US-CO --api-key-file probe.key --rate 2000 --max-rate 2000 --step 5m`,
	}
	flags := command.Flags()
	flags.Float64Var(&plan.Rate, "rate", 50, "checks a second in the first step")
	flags.Float64Var(&growth, "growth", 20, "by how many percent each step's rate is higher")
	flags.Float64Var(&plan.MaxRate, "max-rate", mostProbeRate, "stop once this rate has held")
	flags.DurationVar(&plan.Step, "step", 10*time.Second, "how long each rate must hold")
	flags.DurationVar(&plan.P99, "p99", 100*time.Millisecond, "the wait that 99% of a step's checks must be within")
	flags.Float64Var(&plan.MissedPerMillion, "missed", 100, "how many of a step's checks in a million may be missed")
	timeFlag(flags, &plan.StartAt, "start-at", "begin the first step at this time, to keep in step with other machines")
	return a.probing(command, func(cmd *cobra.Command, checker *probe.Checker) error {
		plan.Growth = 1 + growth/100
		if err := checkPlan(plan); err != nil {
			return err
		}
		report, err := checker.Ramp(cmd.Context(), plan, func(s probe.Step) { fmt.Fprintln(cmd.ErrOrStderr(), describeStep(s)) })
		if err != nil && len(report.Steps) == 0 {
			return err
		}
		if err := errors.Join(a.print(cmd, report, func(w io.Writer) { writeLoadReport(w, report) }), err); err != nil {
			return err
		}
		return noUnless(report.Held > 0 && (report.Full == "" || !flags.Changed("max-rate")))
	})
}

func checkPlan(plan probe.Plan) error {
	switch err := errors.Join(checkProbeRate("rate", plan.Rate), checkProbeRate("max-rate", plan.MaxRate)); {
	case err != nil:
		return err
	case plan.MaxRate < plan.Rate:
		return usageErrorf("--max-rate must be at least --rate, which is %v", plan.Rate)
	case !(plan.Growth >= 1.01 && plan.Growth <= 2):
		return usageErrorf("--growth must be from 1 to 100")
	case plan.Step < time.Second || plan.Step > mostProbeStep:
		return usageErrorf("--step must be from 1s to %v", mostProbeStep)
	case plan.P99 <= 0 || plan.P99 > probe.MissedAfter:
		return usageErrorf("--p99 must be above 0, and at most %v", probe.MissedAfter)
	case !(plan.MissedPerMillion >= 0 && plan.MissedPerMillion <= 1e6):
		return usageErrorf("--missed must be from 0 to 1000000")
	}
	return nil
}

func describeStep(s probe.Step) string {
	var missed int
	for _, count := range s.Missed {
		missed += count
	}
	phases := s.PhaseP99Ms
	return fmt.Sprintf("%7v/s: %d checks, %d missed, %d confirmed, p50 %.1f ms, p99 %.1f ms (start %.1f, ask %.1f, measure %.1f, submit %.1f)",
		s.Rate, s.Checks, missed, s.Confirmed, s.P50Ms, s.P99Ms, phases["start"], phases["ask"], phases["measure"], phases["submit"])
}

func writeLoadReport(w io.Writer, report probe.Report) {
	if i := slices.IndexFunc(report.Steps, func(s probe.Step) bool { return s.Rate == report.Held }); i >= 0 {
		fmt.Fprintf(w, "Held %v checks a second, with a p99 of %.1f ms.\n", report.Held, report.Steps[i].P99Ms)
	}
	if last := report.Steps[len(report.Steps)-1]; !last.Held {
		fmt.Fprintf(w, "Did not hold %v checks a second: %s.\n", last.Rate, report.Full)
	}
}

func (a *app) probeWatchCommand() *cobra.Command {
	var rate float64
	var address string
	command := &cobra.Command{
		Use:   "watch REGION...",
		Short: "Make checks at a low rate for ever, and export their waits and misses",
		Long: `Make whole checks from this machine until stopped, and serve their metrics at /metrics over HTTP. A check is missed if it
is refused, fails, reaches too few verifiers, or has no verdict within 1 s. It waits out any failure, and logs JSON to standard error.`,
		Example: `  regioncheck probe watch US-CO US-NJ --api-key-file probe.key --listen-ops :9404`,
	}
	command.Flags().Float64Var(&rate, "rate", 1, "checks a second, of all regions together")
	command.Flags().StringVar(&address, "listen-ops", "127.0.0.1:9404", "address of /metrics")
	return a.probing(command, func(cmd *cobra.Command, checker *probe.Checker) error {
		if err := checkProbeRate("rate", rate); err != nil {
			return err
		}
		listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", address)
		if err != nil {
			return err
		}
		log, flush := serviceLog(cmd, slog.LevelInfo)
		defer flush()
		registry, routes := prometheus.NewRegistry(), http.NewServeMux()
		routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
		defer server.Close()
		ctx, end := context.WithCancelCause(cmd.Context())
		defer end(nil)
		go func() { end(server.Serve(listener)) }()
		log.Info("started", "regions", checker.Regions, "rate", rate, "metrics", listener.Addr().String())
		if checker.Watch(ctx, rate, registry, log); cmd.Context().Err() != nil {
			return nil
		}
		return context.Cause(ctx)
	})
}

package relay

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/geo"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

type options struct {
	at               []float64
	urls, ca, delays string
	slow             float64
	seed             uint64
}

// Command returns "regionlab relay". If the program that it runs fails, its error wraps the *exec.ExitError.
func Command() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:   "relay --at LAT,LON [-- PROGRAM...]",
		Short: "Place unmodified programs and browsers at a position",
		Long: `Place unmodified programs and browsers at a position in the lab's world.

The relay stands in front of a lab cluster's API. Any challenge that is asked for through
it leads its prover across the emulated link, by UDP or by WebSocket.

Given a program, it runs it with REGIONCHECK_URL and REGIONCHECK_CA set to the relay's.
Otherwise it prints those two settings and runs until it is interrupted.`,
		Example: `  regionlab relay --at 39.74,-104.99 -- regioncheck check US-CO --hint 39.74,-104.99
  regionlab relay --at 41.14,-104.82 --map internet`,
		RunE: o.run,
	}
	flags := command.Flags()
	flags.SetInterspersed(false)
	flags.Float64SliceVar(&o.at, "at", nil, "the position as `LAT,LON`, in degrees")
	flags.StringVar(&o.urls, "url", "", "coordinators' URLs, separated by commas ($REGIONCHECK_URL)")
	flags.StringVar(&o.ca, "ca", "", "PEM file of the cluster's authority ($REGIONCHECK_CA)")
	flags.StringVar(&o.delays, "map", "fibre", "the delay map: fibre, backbone, internet, broadband or mobile")
	flags.Float64Var(&o.slow, "slow", 1, "multiply every delay; must be the cluster's own factor")
	flags.Uint64Var(&o.seed, "seed", 1, "seeds the links' stretch, access delay, jitter and loss")
	_ = command.MarkFlagRequired("at") // fails only for an unknown flag
	return command
}

func (o *options) config() (Config, error) {
	if len(o.at) != 2 || !(geo.Point{Lat: o.at[0], Lon: o.at[1]}).Valid() {
		return Config{}, errors.New("--at takes a latitude from -90 to 90 and a longitude from -180 to 180, such as 39.74,-104.99")
	}
	delays, err := world.MapNamed(o.delays)
	if err != nil {
		return Config{}, err
	}
	if !(o.slow >= 1 && o.slow <= 1000) {
		return Config{}, errors.New("--slow must be from 1 to 1000")
	}
	urls, caFile := cmp.Or(o.urls, os.Getenv("REGIONCHECK_URL")), cmp.Or(o.ca, os.Getenv("REGIONCHECK_CA"))
	if urls == "" || caFile == "" {
		return Config{}, errors.New("name the cluster with --url and --ca, or paste the settings that `regionlab demo --stay` prints")
	}
	ca, err := os.ReadFile(caFile)
	return Config{
		Path: link.Path{Map: delays, Position: geo.Point{Lat: o.at[0], Lon: o.at[1]}, Seed: o.seed, Slow: o.slow},
		URLs: strings.Fields(strings.ReplaceAll(urls, ",", " ")), CA: ca,
	}, err
}

func (o *options) run(cmd *cobra.Command, program []string) error {
	config, err := o.config()
	if err != nil {
		return err
	}
	r, err := Start(config)
	if err != nil {
		return err
	}
	defer r.Close()
	dir, err := os.MkdirTemp("", "regionlab-relay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	caFile, urls := filepath.Join(dir, "ca.pem"), strings.Join(r.URLs(), ",")
	if err := os.WriteFile(caFile, r.CA(), 0o600); err != nil {
		return err
	}
	if len(program) == 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "export REGIONCHECK_URL=%s REGIONCHECK_CA='%s'\n", urls, strings.ReplaceAll(caFile, "'", `'\''`))
		<-cmd.Context().Done()
		return nil
	}
	child := exec.CommandContext(cmd.Context(), program[0], program[1:]...)
	child.Env = append(os.Environ(), "REGIONCHECK_URL="+urls, "REGIONCHECK_CA="+caFile)
	child.Stdin, child.Stdout, child.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, 5*time.Second
	// Run gives the context's error for a program that was interrupted and ended well.
	if err := child.Run(); err != nil && (child.ProcessState == nil || !child.ProcessState.Success()) {
		return fmt.Errorf("%s: %w", program[0], err)
	}
	return nil
}

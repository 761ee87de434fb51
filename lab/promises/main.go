// Promises checks regioncheck's four promises from outside, as docs/lab/promises.md describes.
//
// It was written from the user docs alone, and imports nothing of this module: its prover,
// geometry, chain and signature checks are its own, so that it cannot share a mistake with the product.
//
//	promises local   --dir DIR [--source DIR] [--scenario NAME,...] [--previous PROGRAM]
//	                              build the product, and play scenarios side by side on this machine
//	promises play    --dir DIR --regioncheck PROGRAM --scenario NAME
//	                              one of those: install, record under faults and check
//	promises install --dir DIR --ledgers HOSTS --coordinators HOSTS --verifiers HOSTS
//	promises record  --dir DIR    play the clients of a running cluster, and write DIR/trace.json.gz
//	promises check   --dir DIR [--faults FILE]
//
// The exit code is 1 if a promise is broken or was not put to the test, and 2 if the check could not run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

var errBroken = errors.New("the check failed")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "promises:", err)
	if errors.Is(err, errBroken) {
		os.Exit(1)
	}
	os.Exit(2)
}

func run(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return errors.New("name a step: local, play, install, record or check")
	}
	site := site{operator: "l1", writer: realLedger}
	var load workload
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	flags.StringVar(&site.dir, "dir", "", "folder for the cluster's files and the trace")
	flags.StringVar(&site.program, "regioncheck", "bin/regioncheck", "the program under test")
	flags.StringVar(&site.latest, "verify-with", "", "record: this release's program, if --regioncheck is a link that is changed to the previous one")
	flags.DurationVar(&load.length, "for", 100*time.Second, "how long new checks start, unless the scenario is a drill")
	flags.IntVar(&load.rate, "rate", 115, "clients that start each second")
	flags.Uint64Var(&load.seed, "seed", 1, "draws the clients and the faults")
	flags.StringVar(&load.scenario, "scenario", "", "play: a scenario; local: some, separated by commas, and by default all")
	flags.StringVar(&load.previous, "previous", "", "the last release's program, without which local skips upgrade")
	archive := flags.String("bucket", "", "record: serve the replicas' archive, as http://HOST:PORT/packs, at this HOST:PORT")
	rushes := flags.Bool("rush", false, "record: begin a rush on SIGUSR1, and only then the floods")
	flags.BoolVar(&load.carries, "carries", false, "record: the verifiers were built with -tags alwayscarry, so add relays and patient checks")
	noCheck := flags.Bool("no-check", false, "play: only record, and leave the judging to check")
	source := flags.String("source", ".", "local: the product's source")
	ledgers := flags.String("ledgers", "", "install: a host for each replica, separated by commas")
	coordinators := flags.String("coordinators", "", "install: a host for each coordinator")
	verifiers := flags.String("verifiers", "", "install: hosts, over which the eleven verifiers are dealt")
	faults := flags.String("faults", "", "check: a file of the faults made from outside")
	_ = flags.Parse(args[1:]) // it exits on an error
	if site.dir == "" {
		return errors.New("--dir is needed")
	}
	var err error
	if site.dir, err = filepath.Abs(site.dir); err != nil {
		return err
	}

	switch args[0] {
	case "install":
		if *ledgers == "" || *coordinators == "" || *verifiers == "" {
			return errors.New("install needs --ledgers, --coordinators and --verifiers")
		}
		return site.install(ctx, strings.Split(*ledgers, ","), strings.Split(*coordinators, ","), strings.Split(*verifiers, ","))
	case "record":
		return recordApart(ctx, &site, load, *archive, *rushes)
	case "local":
		return runLocally(ctx, site.dir, *source, chosen(load), load)
	case "play":
		if err := play(ctx, &site, load); err != nil || *noCheck {
			return err
		}
		return checkFile(&site, "")
	case "check":
		return checkFile(&site, *faults)
	}
	return fmt.Errorf("unknown step %q", args[0])
}

func checkFile(site *site, faultsFile string) error {
	t, err := readTrace(site.path(traceFile))
	if err != nil {
		return err
	}
	if faultsFile != "" {
		text, err := os.ReadFile(faultsFile)
		if err != nil {
			return err
		}
		made := t.Changes
		if t.harm, err = parseHarm(string(text)); err != nil {
			return err
		}
		t.Changes = append(t.Changes, made...)
	}
	found := judgeTrace(t)
	found.requireCoverage()
	found.print(os.Stdout)
	if len(found.broken) > 0 {
		return errBroken
	}
	return nil
}

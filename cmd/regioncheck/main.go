// Command regioncheck runs a cluster's nodes, and is the command line for its
// operators, tenants and auditors.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"regioncheck/internal/cli"
)

func main() { os.Exit(cli.Run(untilSignalled(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }

func untilSignalled() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a graceful stop, and a second ends the process.
	context.AfterFunc(ctx, stop)
	if !signal.Ignored(syscall.SIGHUP) {
		// A command that loses its terminal must still clean up. One hang-up can send this signal twice.
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	return ctx
}

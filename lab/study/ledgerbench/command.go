// Package ledgerbench measures the ledger's upkeep: replica processes on real disks and mutual TLS, driven through the real client.
package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/study/verdicts"
)

type options struct {
	windowMiB                      uint64
	dir, nodes, profiles           string
	bodySize, beside, replicaCount int
	packAtPeak, reader, backup     bool
}

// Command returns `regionlab ledger`.
func Command() *cobra.Command {
	var o options
	var serve string
	command := &cobra.Command{
		Use:   "ledger --dir FOLDER STEP...",
		Short: "Measure the ledger's packing, purges, rebuilds and restores",
		Long: `Measure the replicas' upkeep, driven through the real client. "regionlab herd" measures their saves.
Under .ci/archive they archive their packs. The steps run in order:

  fill:N       saves as fast as it can on two replicas until N are stored
  settle       waits until packing and archiving have caught up, and gives the sizes
  rebuild      empties a follower's folder, and times its catching up under load
  erase:N      erases N subjects
  purge        times their leaving the disks and the archive
  catalog:N    adds N MiB to the catalog
  drop:N       for 15 s, asks for N inclusion proofs a second and drops each after 50 ms
  recover      kills the replicas, and times a restore from the archive; it must be last`,
		Example: "  regionlab ledger --dir /var/tmp/bench --window 1024 --pack-at-peak fill:2000000 settle erase:10 purge",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case serve != "":
				return serveReplica(cmd.Context(), o, serve, args)
			case o.dir == "":
				return errors.New("say where the data goes, with --dir FOLDER")
			case o.replicaCount < 1 || o.replicaCount > len(names):
				return fmt.Errorf("--replicas must be from 1 to %d", len(names))
			}
			return run(cmd.Context(), o, args)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.dir, "dir", "", "a new `folder` for the data, which is deleted afterwards")
	flags.IntVar(&o.replicaCount, "replicas", 3, "how many replicas to run, up to 5")
	flags.IntVar(&o.bodySize, "body", 700, "bytes in each verdict")
	flags.IntVar(&o.beside, "beside", 18_000, "saves a second during rebuild and the steps listed after it; with 0, as many as it can")
	flags.BoolVar(&o.reader, "reader", false, "give a second tenant one verdict in a hundred, and time its reads")
	flags.StringVar(&o.nodes, "records", "", "the nodes' `folder` of a run with --keep-data, whose checks are signed and saved again and again in place of random bytes")
	flags.BoolVar(&o.packAtPeak, "pack-at-peak", false, "pack however fast verdicts come, and let fill wait for the packing")
	flags.BoolVar(&o.backup, "backup", true, "with an archive, keep a backup there as a real leader does")
	flags.Uint64Var(&o.windowMiB, "window", 0, "the replicas' window in MiB, or 0 for the default")
	flags.StringVar(&o.profiles, "profiles", "", "a `folder` for a CPU profile of each replica's first 10 s")
	flags.StringVar(&serve, "serve", "", "run as the replica of this name; the benchmark starts these itself")
	flags.Lookup("serve").Hidden = true
	return command
}

func run(ctx context.Context, o options, steps []string) error {
	if err := os.Mkdir(o.dir, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	b := &bench{options: o}
	defer b.stop()
	var err error
	if b.verdicts, err = verdicts.NewMaker(o.nodes, o.bodySize); err != nil {
		return err
	}
	if err := b.start(ctx); err != nil {
		return err
	}
	for _, step := range steps {
		fmt.Println(step)
		if err := errors.Join(b.step(ctx, strings.Split(step, ":")), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
	}
	return nil
}

func (b *bench) step(ctx context.Context, words []string) error {
	plain := map[string]func(context.Context) error{"rebuild": b.rebuild, "settle": b.settle, "recover": b.recover}
	counted := map[string]func(context.Context, int) error{"erase": b.erase, "drop": b.dropProofs, "catalog": b.growCatalog}
	switch {
	case len(words) == 1 && words[0] == "purge":
		return b.measure(ctx, b.beside, func() error { return b.awaitPurge(ctx) })
	case len(words) == 2 && counted[words[0]] != nil:
		count, err := strconv.Atoi(words[1])
		if err != nil {
			return err
		}
		return b.measure(ctx, b.beside, func() error { return counted[words[0]](ctx, count) })
	case len(words) == 1 && plain[words[0]] != nil:
		return plain[words[0]](ctx)
	case len(words) == 2 && words[0] == "fill":
		goal, err := strconv.ParseInt(words[1], 10, 64)
		if err != nil {
			return err
		}
		return b.measure(ctx, 0, func() error { return b.fill(ctx, goal) })
	}
	return errors.New("no such step")
}

func await(ctx context.Context, done func() bool) (err error) {
	for err == nil && !done() {
		err = sleep.For(ctx, 10*time.Millisecond)
	}
	return err
}

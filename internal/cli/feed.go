package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/protocol/quickjson"
)

func (a *app) auditFeedCommand() *cobra.Command {
	var cursorFile string
	var follow bool
	command := &cobra.Command{
		Use:   "feed --cursor FILE [-- COMMAND...]",
		Short: "Pass on the verdicts and erasures that are new since the last run",
		Long: `Pass on the verdicts and erasures that are new since the last run, as lines of JSON. It needs the scope feed,
and gives only the verdicts of the API key's regions.

COMMAND is run for each page, with the lines as its input, and the cursor is saved once it has succeeded. So after
a crash a page may come twice, but none is lost. With no COMMAND the lines are printed.`,
		Example: `  regioncheck audit feed --cursor feed.cursor >> verdicts.jsonl
  regioncheck audit feed --cursor feed.cursor --follow -- kcat -P -b kafka:9092 -t checks -p 0`,
		Args: cobra.ArbitraryArgs,
		RunE: a.connected(func(cmd *cobra.Command, sink []string, service *client.Client) error {
			if len(sink) > 0 && cmd.ArgsLenAtDash() != 0 {
				return errors.New("put -- before the command that takes the lines")
			}
			lock, err := lockFeed(cmd, cursorFile+".lock")
			if err != nil {
				return err
			}
			defer lock.Close()
			cursor, err := os.ReadFile(cursorFile)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			// The next page is fetched while this one is delivered.
			pages := make(chan *api.FeedPage)
			both, ctx := errgroup.WithContext(cmd.Context())
			both.Go(func() error {
				defer close(pages)
				return fetchFeed(ctx, service, strings.TrimSpace(string(cursor)), follow, pages)
			})
			both.Go(func() error { return deliverFeed(cmd, pages, feedSink{sink, lock}, cursorFile) })
			if err := both.Wait(); !follow || cmd.Context().Err() == nil {
				return err
			}
			return nil // Ctrl-C is how following ends.
		}),
	}
	command.Flags().StringVar(&cursorFile, "cursor", "", "the `FILE` that says how far the feed has been passed on; it is made if missing")
	command.Flags().BoolVarP(&follow, "follow", "f", false, "wait for new verdicts")
	needFlags(command, "cursor")
	return command
}

func fetchFeed(ctx context.Context, service *client.Client, cursor string, follow bool, pages chan<- *api.FeedPage) error {
	query := api.FeedQuery{Cursor: cursor}
	var patience time.Duration
	if follow {
		query.Wait, patience = followWait, followPatience
	}
	for {
		page, err := client.Retry(ctx, patience, func(ctx context.Context) (*api.FeedPage, error) { return service.Feed(ctx, query) })
		if err != nil {
			return err
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !page.More && !follow {
			return nil
		}
		query.Cursor = page.Cursor
	}
}

func deliverFeed(cmd *cobra.Command, pages <-chan *api.FeedPage, sink feedSink, cursorFile string) error {
	var lines bytes.Buffer
	for page := range pages {
		lines.Reset()
		if err := encodeFeed(&lines, page); err != nil {
			return err
		}
		if err := sink.passOn(cmd, &lines); err != nil {
			return fmt.Errorf("a page was not passed on, and will come again: %w", err)
		}
		if err := keyfile.Write(cursorFile, []byte(page.Cursor+"\n")); err != nil {
			return err
		}
	}
	return nil
}

func encodeFeed(lines *bytes.Buffer, page *api.FeedPage) error {
	encoder := jsontext.NewEncoder(lines)
	for _, erasure := range page.Erasures {
		if err := json.MarshalEncode(encoder, map[string]api.FeedErasure{"erasure": erasure}); err != nil {
			return err
		}
	}
	for i := range page.Verdicts {
		if err := quickjson.Write(lines, &page.Verdicts[i]); err != nil {
			return err
		}
		lines.WriteByte('\n')
	}
	return nil
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"regioncheck/client/operator"
)

// print writes value as JSON under --json, and otherwise what text writes.
// Tabs in that text separate columns, which are lined up.
func (a *app) print(cmd *cobra.Command, value any, text func(w io.Writer)) error {
	out := cmd.OutOrStdout()
	if a.json {
		if err := json.MarshalWrite(out, value, jsontext.WithIndent("  "), json.Deterministic(true)); err != nil {
			return err
		}
		_, err := fmt.Fprintln(out)
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}

// showing returns the RunE of a command that prints what one call returns.
func showing[T any](a *app, fetch func(*operator.Client, context.Context) (T, error), write func(io.Writer, T)) func(*cobra.Command, []string) error {
	return a.operating(func(cmd *cobra.Command, _ []string, service *operator.Client) error {
		value, err := fetch(service, cmd.Context())
		if err != nil {
			return err
		}
		return a.print(cmd, value, func(w io.Writer) { write(w, value) })
	})
}

// say prints value under --json, and otherwise one line.
func (a *app) say(cmd *cobra.Command, value any, format string, args ...any) error {
	return a.print(cmd, value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// printSecret puts only the secret on standard output, so that it can be sent to a file.
func (a *app) printSecret(cmd *cobra.Command, value any, secret, format string, args ...any) error {
	if !a.json {
		fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...)
	}
	return a.say(cmd, value, "%s", secret)
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// shellWord quotes text for a command that the user may paste.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// cell keeps an empty value from collapsing its column.
func cell(text string) string { return cmp.Or(text, "-") }

func timeCell(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.UTC().Format(time.RFC3339)
}

func yesNo(yes bool) string {
	if yes {
		return "yes"
	}
	return "no"
}

// progress returns a function that writes a line to standard error, at most once a second.
func progress(cmd *cobra.Command) func(format string, args ...any) {
	sometimes := rate.Sometimes{Interval: time.Second}
	return func(format string, args ...any) {
		sometimes.Do(func() { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) })
	}
}

// printLine writes one item of a stream: value as a line of JSON under --json, and otherwise the text.
func (a *app) printLine(cmd *cobra.Command, value any, format string, args ...any) error {
	if !a.json {
		_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
		return err
	}
	line, err := json.Marshal(value)
	if err == nil {
		_, err = cmd.OutOrStdout().Write(append(line, '\n'))
	}
	return err
}

// printWithPicture writes the picture to a file and then prints. If the file is -, the picture is all that it prints.
func (a *app) printWithPicture(cmd *cobra.Command, file string, svg []byte, value any, text func(io.Writer)) error {
	if file == "-" {
		if a.json {
			return usageErrorf("--json and --svg - both need standard output")
		}
		_, err := cmd.OutOrStdout().Write(svg)
		return err
	}
	if err := os.WriteFile(file, svg, 0o666); err != nil {
		return err
	}
	return a.print(cmd, value, func(w io.Writer) {
		text(w)
		fmt.Fprintf(w, "\nDrawn in %s\n", file)
	})
}

// Package alerttest plays real scrapes to a file of Prometheus rules, with promtool.
package alerttest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Scrape maps each series to its values, one a minute, in promtool's notation.
type Scrape map[string]string

// Skip skips a test if there is no promtool.
func Skip(t *testing.T) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
}

// Add takes in the text of a target's metrics, and holds each value for as long as a test lasts.
func (s Scrape) Add(job, instance, text string) Scrape {
	for line := range strings.Lines(text + "\nup 1") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		end := strings.LastIndex(line, " ")
		name, labels, _ := strings.Cut(strings.TrimSuffix(line[:end], "}"), "{")
		s[fmt.Sprintf("%s{job=%q,instance=%q,%s}", name, job, instance, labels)] = line[end+1:] + "x1500"
	}
	return s
}

// With returns the scrape with other values for the series that match a pattern. There must be some.
func (s Scrape) With(t *testing.T, pattern, values string) Scrape {
	t.Helper()
	next, matches, found := Scrape{}, regexp.MustCompile("^"+pattern), false
	for series, was := range s {
		if next[series] = was; matches.MatchString(series) {
			next[series], found = values, true
		}
	}
	require.True(t, found, "no node exports %s", pattern)
	return next
}

// Case is a scrape under which an alert must be firing after some time.
type Case struct {
	Scrape Scrape
	After  time.Duration
	// Every is the time between its values, if that is not a minute.
	Every time.Duration
}

// Check fails unless each alert of the file has a case and fires in it, and does not fire by then on the healthy scrape.
func Check(t *testing.T, rulesFile string, healthy Scrape, cases map[string]Case) {
	t.Helper()
	rules, err := os.ReadFile(rulesFile)
	require.NoError(t, err)
	rulesFile, err = filepath.Abs(rulesFile)
	require.NoError(t, err)
	names := regexp.MustCompile(`\w+`).FindAllString(string(rules), -1)
	var tests strings.Builder
	play := func(alert string, c Case, firing int) {
		fmt.Fprintf(&tests, "- name: %s\n  interval: %.0fs\n  input_series:\n", alert, cmp.Or(c.Every, time.Minute).Seconds())
		for series, values := range c.Scrape {
			if name, _, _ := strings.Cut(series, "{"); slices.Contains(names, name) {
				fmt.Fprintf(&tests, "  - {series: %q, values: %q}\n", series, values)
			}
		}
		expr := fmt.Sprintf(`(count(ALERTS{alertname=%q, alertstate="firing"}) > bool 0) or vector(0)`, alert)
		fmt.Fprintf(&tests, "  promql_expr_test:\n  - {expr: %q, eval_time: %.0fm, exp_samples: [{labels: '{}', value: %d}]}\n", expr, c.After.Minutes(), firing)
	}
	for _, found := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		c, ok := cases[found[1]]
		require.True(t, ok, "the alert %s has no test", found[1])
		play(found[1], c, 1)
		play(found[1], Case{Scrape: healthy, After: c.After}, 0)
	}
	file := filepath.Join(t.TempDir(), "tests.yml")
	require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, "rule_files: [%q]\ntests:\n%s", rulesFile, &tests), 0o600))
	out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", file).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

package catalog

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog/catalogtest"
)

var (
	settings = NewKind[string]("setting")
	pulses   = NewKind[string]("pulse").Unlisted()
)

func TestAChangeOutlastsARestoreUnlessItOptsOut(t *testing.T) {
	store := catalogtest.New()
	c := New(store)
	write := func(value string) {
		require.NoError(t, c.Update(t.Context(), func(tx *Tx) error {
			settings.Put(tx, "listed", value)
			settings.Unlisted().Put(tx, "routine", value)
			pulses.Put(tx, "routine", value)
			return nil
		}))
	}
	write("old")
	store.Lose(t, func() { write("new") })()
	s, err := c.Sync(t.Context())
	require.NoError(t, err)
	listed, _ := settings.Get(s, "listed")
	routine, _ := settings.Get(s, "routine")
	pulse, _ := pulses.Get(s, "routine")
	require.Equal(t, []string{"new", "old", "old"}, []string{*listed, *routine, *pulse})

	require.NoError(t, c.Update(t.Context(), func(tx *Tx) error {
		tx.Describe("a routine change")
		pulses.Put(tx, "routine", "later")
		return nil
	}))
	require.False(t, store.Saved[len(store.Saved)-1].AwaitsList())
}

// No erasure reaches the lists, so a new kind is added here only once it is known to name no subject, and to be
// written only by people.
func TestOnlyTheseKindsAreCopiedToTheLists(t *testing.T) {
	declaration := regexp.MustCompile(`(\w+) += (?:catalog\.)?New(?:Kind|Bulk)\[.*`)
	var copied []string
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, found := range declaration.FindAllStringSubmatch(string(source), -1) {
			if !strings.Contains(found[0], ".Unlisted()") && !strings.Contains(found[0], ".ListedAs(") {
				copied = append(copied, found[1])
			}
		}
		return err
	}))
	require.ElementsMatch(t, []string{
		"Cluster", "Tenants", "APIKeys", "Verifiers", "Listings", "finished", "lastRevocation", "Nodes", "revocations", "keyrings", "policies", "holdChanges", "holds",
		"FeedSalts", "Rechecks", "zoneLayers", "zoneVersions",
		"shapes", // only small ones
	}, copied)
}

package packaging_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestThePackagedDocumentsHaveNoDeadLink(t *testing.T) {
	dir, links := t.TempDir(), 0
	said, err := exec.CommandContext(t.Context(), "./docs.sh", dir).CombinedOutput()
	require.NoError(t, err, string(said))
	require.NoError(t, filepath.WalkDir(dir, func(page string, _ fs.DirEntry, err error) error {
		if filepath.Ext(page) != ".md" {
			return err
		}
		for _, found := range link.FindAllStringSubmatch(read(t, page), -1) {
			target, where := page, strings.TrimPrefix(page, dir)+": "+found[0]
			if links++; found[1] != "" {
				target = filepath.Join(filepath.Dir(page), found[1])
			}
			if _, err := os.Stat(target); !assert.NoError(t, err, where) || found[2] == "" {
				continue
			}
			anchors := map[string]bool{}
			for _, title := range heading.FindAllStringSubmatch(read(t, target), -1) {
				anchors[strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-")] = true
			}
			assert.True(t, anchors[found[2]], "%s names no heading", where)
		}
		return nil
	}))
	require.NotZero(t, links)
}

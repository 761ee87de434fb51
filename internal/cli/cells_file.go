package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/internal/cli/install"
)

// cellsVersion is the format of a cellsFile.
const cellsVersion = 1

// A cellsFile says how an operator reaches each cell. No node reads it, since cells know nothing of each other.
type cellsFile struct {
	Version int         `json:"version,omitzero"`
	Cells   []cellEntry `json:"cells"`

	path string
}

// A cellEntry holds one cell's values of the shared flags. A relative path starts at the file's folder.
type cellEntry struct {
	Name       string   `json:"name"`
	URLs       []string `json:"urls"`
	CA         string   `json:"ca,omitzero"`
	APIKeyFile string   `json:"api_key_file"`
}

func readCells(cmd *cobra.Command, path string) (*cellsFile, error) {
	file := &cellsFile{path: path}
	if err := readStrictJSON(cmd, path, "the file", file); err != nil {
		return nil, err
	}
	if err := file.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func (f *cellsFile) check() error {
	switch {
	case f.Version > cellsVersion:
		return fmt.Errorf("version %d needs a later release", f.Version)
	case len(f.Cells) == 0:
		return errors.New("it names no cell")
	}
	owners := map[string]string{} // by URL
	for _, entry := range f.Cells {
		if len(entry.URLs) == 0 || slices.Contains(entry.URLs, "") || entry.APIKeyFile == "" {
			return fmt.Errorf("the cell %.80q needs urls and an api_key_file", entry.Name)
		}
		for _, url := range entry.URLs {
			if owner, taken := owners[url]; taken {
				return fmt.Errorf("%s is a URL of both %s and %s", url, owner, entry.Name)
			}
			owners[url] = entry.Name
		}
	}
	return install.CheckCellNames(f.names())
}

func (f *cellsFile) names() (names []string) {
	for _, entry := range f.Cells {
		names = append(names, entry.Name)
	}
	return names
}

func (f *cellsFile) resolve(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(f.path), path)
}

// cellsPath returns the file of cells, or "" if the command is for one cluster. Flags beat the environment.
func (a *app) cellsPath() string {
	if a.url != "" {
		return ""
	}
	return cmp.Or(a.cells, os.Getenv("REGIONCHECK_CELLS"))
}

// within returns the shared flags for one cell. Only a key that was given as a flag beats the cell's own.
func (a *app) within(file *cellsFile, entry cellEntry) *app {
	own := *a
	own.cell = entry.Name
	own.url = strings.Join(entry.URLs, ",")
	own.ca = file.resolve(entry.CA)
	if a.apiKey == "" && a.apiKeyFile == "" {
		own.apiKeyFile = file.resolve(entry.APIKeyFile)
	}
	return &own
}

// chooseCell obeys --cell, so that any command then sees one cluster.
func (a *app) chooseCell(cmd *cobra.Command) error {
	switch {
	case a.cells+a.cell != "" && a.url+a.ca != "":
		return usageErrorf("the file of cells has each one's --url and --ca, so leave those out")
	case a.cell == "":
		return nil
	case a.cellsPath() == "":
		return usageErrorf("--cell needs --cells or $REGIONCHECK_CELLS")
	}
	file, err := readCells(cmd, a.cellsPath())
	if err != nil {
		return err
	}
	i := slices.Index(file.names(), a.cell)
	if i < 0 {
		return usageErrorf("%s has no cell %.80q, only %s", file.path, a.cell, strings.Join(file.names(), ", "))
	}
	*a = *a.within(file, file.Cells[i])
	return nil
}

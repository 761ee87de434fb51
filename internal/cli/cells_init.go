package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"regioncheck/internal/cli/install"
	"regioncheck/internal/pki/keyfile"
)

// installedCell is what init has made for one cell.
type installedCell struct {
	Cell string `json:"cell"`
	*install.Installation
}

// initCells makes the plan's cells that DIR/cells.json does not list yet, and lists them.
func (a *app) initCells(cmd *cobra.Command, dir string, plan install.Plan) error {
	listPath := filepath.Join(dir, "cells.json")
	list, err := readCells(cmd, listPath)
	if errors.Is(err, os.ErrNotExist) {
		list = &cellsFile{Version: cellsVersion, path: listPath}
	} else if err != nil {
		return err
	}
	var made []installedCell
	for _, name := range plan.CellNames() {
		if slices.Contains(list.names(), name) {
			continue
		}
		var in *install.Installation
		if in, err = list.install(name, plan); err != nil {
			err = fmt.Errorf("cell %s: %w", name, err)
			break
		}
		made = append(made, installedCell{name, in})
	}
	if len(made) == 0 && err != nil {
		return err
	}
	return errors.Join(err, a.print(cmd, made, func(w io.Writer) {
		for _, cell := range made {
			fmt.Fprintf(w, "Cell %s:\n", cell.Cell)
			writeKeys(w, cell.Installation)
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "Made %d of %d cells. Once the nodes run, use:\n\n  export REGIONCHECK_CELLS=%s\n", len(made), len(plan.Cells), shellWord(listPath))
	}))
}

// install makes a cell in a folder beside the file, and adds it to the file.
func (f *cellsFile) install(name string, whole install.Plan) (*install.Installation, error) {
	plan, err := whole.Cell(name)
	if err != nil {
		return nil, err
	}
	in, err := install.Init(f.resolve(name), plan)
	if err != nil {
		return nil, err
	}
	f.Cells = append(f.Cells, cellEntry{
		Name: name, URLs: in.URLs, CA: path.Join(name, filepath.Base(in.CAFile)), APIKeyFile: path.Join(name, filepath.Base(in.AdminKeyFile)),
	})
	text, err := json.Marshal(f, jsontext.WithIndent("  "))
	if err != nil {
		return nil, err
	}
	return in, keyfile.Write(f.path, append(text, '\n'))
}

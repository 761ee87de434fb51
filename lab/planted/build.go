package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A build is the tree with some files replaced, and the test programs of some of its packages.
type build struct {
	dir      string
	sources  map[string]string // by the path of the file that each replaces
	packages []string
}

// planBuilds returns the build that has every bug that can stand behind a switch, and one for each other bug, by its number.
func planBuilds(bugs []bug, dir string) (shared *build, own map[int]*build, err error) {
	shared = &build{dir: filepath.Join(dir, "shared"), sources: map[string]string{}}
	own = map[int]*build{}
	boards := map[string]*switchboard{}
	for _, b := range bugs {
		if boards[b.file] == nil {
			source, err := os.ReadFile(b.file)
			if err != nil {
				return nil, nil, err
			}
			if boards[b.file], err = newSwitchboard(string(source)); err != nil {
				return nil, nil, fmt.Errorf("%s: %w", b.file, err)
			}
		}
		switched, err := boards[b.file].add(b)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", b.description, err)
		}
		if !switched {
			planted, _ := b.plant(boards[b.file].source) // add has planted it once
			own[b.number] = &build{filepath.Join(dir, fmt.Sprint(b.number)), map[string]string{b.file: planted}, []string{b.test.pkg}}
		}
		if !slices.Contains(shared.packages, b.test.pkg) {
			shared.packages = append(shared.packages, b.test.pkg)
		}
	}
	for file, board := range boards {
		shared.sources[file] = board.String()
	}
	return shared, own, nil
}

// make compiles the packages together, so that what they share is compiled once, and then links each one's tests.
func (b *build) make() error {
	if err := b.writeOverlay(); err != nil {
		return err
	}
	if err := b.goTool(append([]string{"list", "-export", "-test", "-f", "{{/* only compile */}}"}, b.packages...)...); err != nil {
		return err
	}
	var links errgroup.Group
	links.SetLimit(runtime.NumCPU())
	for _, pkg := range b.packages {
		links.Go(func() error { return b.goTool("test", "-c", "-vet=off", "-ldflags=-s", "-o", b.program(pkg), pkg) })
	}
	return links.Wait()
}

func (b *build) writeOverlay() error {
	if err := os.Mkdir(b.dir, 0o700); err != nil {
		return err
	}
	replace := map[string]string{}
	for file, source := range b.sources {
		original, err := filepath.Abs(file)
		if err != nil {
			return err
		}
		replace[original] = filepath.Join(b.dir, flatten(file))
		if err := os.WriteFile(replace[original], []byte(source), 0o600); err != nil {
			return err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(b.dir, "overlay.json"), index, 0o600)
}

func (b *build) goTool(arguments ...string) error {
	command := exec.Command("go", arguments...)
	command.Env = b.environment()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", arguments[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

// environment has the overlay, so that the programs that a test builds have the bugs too.
func (b *build) environment() []string {
	flags := os.Getenv("GOFLAGS") + " -overlay=" + filepath.Join(b.dir, "overlay.json")
	return append(os.Environ(), "GOFLAGS="+flags, "LABTEST_PROGRAMS="+b.dir)
}

func (b *build) program(pkg string) string { return filepath.Join(b.dir, flatten(pkg)+".test") }

func flatten(path string) string { return strings.ReplaceAll(filepath.Clean(path), "/", "-") }

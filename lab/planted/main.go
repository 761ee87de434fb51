// Command planted shows that the tests hold the product's guards. It plants each bug that is listed in
// lab/planted/bugs, and fails unless the named test catches it. The tree is not changed: Go builds with an overlay.
//
//	go run ./lab/planted [-jobs 4] [-only TEXT] [-repeat 10s] [FILE...]
//
// Run it in the repository's root. A list has a paragraph for each bug:
//
//	bug: A spent pass is forgotten at once.
//	file: internal/verifier/engine.go
//	test: ./internal/verifier -run TestAPassIsSpentOnce
//	- e.expiries.add(x.pass.Deadline, id)
//	+ e.expiries.add(e.now, id)
//
// The lines after "-" must stand in the file exactly once, whatever the white space. Those after "+" replace them.
// "test" has the arguments of go test, with no quotes: one package, and -run. That test must pass with no bug planted.
//
// All bugs that change a function's body share one build. Any other, such as a changed constant, costs a build of its own.
// A variable in the environment turns a bug on, so a test must pass its environment to the programs that it starts.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	log.SetFlags(0)
	jobs := flag.Int("jobs", runtime.NumCPU(), "how many bugs to try at once")
	only := flag.String("only", "", "try only the bugs whose description has this `text`")
	repeat := flag.Duration("repeat", 0, "try each bug again for this long, to find tests that pass or catch it only by chance")
	compile := flag.Bool("compile", false, "only fill Go's build cache, and run no test")
	flag.Parse()
	lists := flag.Args()
	if len(lists) == 0 {
		lists, _ = filepath.Glob("lab/planted/bugs/*.txt") // the pattern is well formed
	}
	bugs, err := readLists(lists)
	if err != nil {
		log.Fatal(err)
	}
	bugs = slices.DeleteFunc(bugs, func(b bug) bool { return !strings.Contains(b.description, *only) })
	if len(bugs) == 0 {
		log.Fatalf("no bug's description has %q", *only)
	}
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		log.Fatal(err)
	}
	t, err := buildAll(bugs, dir)
	if err == nil && !*compile {
		err = tryAll(t, bugs, *jobs, *repeat)
	}
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		log.Fatal(err)
	}
}

// buildAll ends before any test begins, since the compiler would stall the tests' clusters.
func buildAll(bugs []bug, dir string) (*tester, error) {
	began := time.Now()
	shared, own, err := planBuilds(bugs, dir)
	if err != nil {
		return nil, err
	}
	var builds errgroup.Group
	builds.SetLimit(max(1, runtime.NumCPU()/2))
	builds.Go(shared.make)
	for _, b := range own {
		builds.Go(b.make)
	}
	if err := builds.Wait(); err != nil {
		return nil, err
	}
	fmt.Printf("Built %d bugs together and %d alone in %v.\n", len(bugs)-len(own), len(own), time.Since(began).Round(time.Second))
	return &tester{shared: shared, own: own}, nil
}

// mostTries ends the repeats of a quick test early.
const mostTries = 20

func tryAll(t *tester, bugs []bug, jobs int, repeat time.Duration) error {
	var tries errgroup.Group
	tries.SetLimit(jobs)
	var failed atomic.Int64
	for _, b := range bugs {
		tries.Go(func() error {
			began := time.Now()
			caughtBy, err := t.try(b)
			for tried := 1; err == nil && tried < mostTries && time.Since(began) < repeat; tried++ {
				err = t.tryAgain(b)
			}
			if err != nil {
				failed.Add(1)
				fmt.Printf("FAILED  %s\n        %v\n", b.description, err)
				return errors.New("not every bug was caught")
			}
			fmt.Printf("caught  %s (%s, %v)\n", b.description, caughtBy, time.Since(began).Round(time.Second))
			return nil
		})
	}
	err := tries.Wait()
	fmt.Printf("%d passed, %d failed\n", int64(len(bugs))-failed.Load(), failed.Load())
	return err
}

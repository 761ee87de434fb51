// Command planted shows that the tests hold the product's guards. It plants each bug that is listed in
// lab/planted/bugs, and fails unless a test catches it. The tree is not changed: Go builds with an overlay.
//
//	go run ./lab/planted [-jobs 4] [-only TEXT] [FILE...]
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
// "test" has the arguments of go test, with no quotes. Name the test with -run, so that the list stays quick.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	log.SetFlags(0)
	jobs := flag.Int("jobs", max(1, runtime.NumCPU()/2), "how many bugs to try at once")
	only := flag.String("only", "", "try only the bugs whose description has this `text`")
	flag.Parse()
	lists := flag.Args()
	if len(lists) == 0 {
		lists, _ = filepath.Glob("lab/planted/bugs/*.txt") // the pattern is well formed
	}
	bugs, err := readLists(lists)
	if err != nil {
		log.Fatal(err)
	}
	var group errgroup.Group
	group.SetLimit(*jobs)
	var tester tester
	for _, b := range bugs {
		if !strings.Contains(b.description, *only) {
			continue
		}
		group.Go(func() error {
			began := time.Now()
			caughtBy, err := tester.try(b)
			if err != nil {
				fmt.Printf("FAILED  %s\n        %v\n", b.description, err)
				return err
			}
			fmt.Printf("caught  %s (%s, %v)\n", b.description, caughtBy, time.Since(began).Round(time.Second))
			return nil
		})
	}
	if group.Wait() != nil {
		os.Exit(1)
	}
}

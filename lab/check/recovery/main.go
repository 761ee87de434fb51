// Command recovery searches a model of the ledger for ways in which a restart loses a returned verdict. See README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func main() {
	only := flag.String("only", "", "run only the checks whose line has this text")
	long := flag.Bool("thorough", false, "run the large searches, in place of the small ones and the outages")
	flag.Parse()

	checks := quick
	if *long {
		checks = thorough
	} else if *only == "" {
		printOutages()
	}
	checks = slices.DeleteFunc(checks, func(c check) bool { return !strings.Contains(c.String(), *only) })
	surprised := len(checks) == 0
	for _, c := range checks {
		if !c.print() {
			surprised = true
		}
	}
	if surprised {
		fmt.Println("FAILED: a result was not the expected one, or no check was chosen")
		os.Exit(1)
	}
}

func (c check) String() string {
	m := c.model
	text := fmt.Sprintf("%s [replicas %d, coordinators %d, entries %d, restarts %d", c.name, m.replicas, m.coordinators, m.entries, m.restarts)
	if m.walks > 0 {
		text += fmt.Sprintf(", %d random walks", m.walks)
	}
	if m.atOnce {
		text += ", rounds in one step"
	}
	return text + "]"
}

// print runs the check, and reports whether its result is the expected one.
func (c check) print() bool {
	began := time.Now()
	r := c.run()
	outcome := "safe"
	if r.found != nil {
		outcome = r.found.harm().String() + "\n    " + strings.Join(r.steps, "\n    ")
	}
	fmt.Printf("%s: %d states in %.0f s: %s\n", c, r.states, time.Since(began).Seconds(), outcome)
	return (c.want == harmless) == (r.found == nil)
}

func printOutages() {
	fmt.Printf("%-40s", "Does it resume?")
	for _, d := range designs {
		fmt.Printf("%-8s", d.name)
	}
	for _, o := range outages {
		fmt.Printf("\n%-40s", o.name)
		for _, d := range designs {
			fmt.Printf("%-8s", map[bool]string{true: "yes", false: "no"}[o.resumes(d.rules)])
		}
	}
	fmt.Print("\n\n")
}

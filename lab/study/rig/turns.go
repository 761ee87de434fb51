// Package rig is what the drivers of the ledger, the coordinator and the verifier share: programs that are timed in
// turn, a cluster for each turn, and cores for the node that is measured.
package rig

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"regioncheck/lab/cluster"
)

// ErrWrong marks a run in which the product gave a wrong answer.
var ErrWrong = errors.New("a wrong answer")

// Turns says which programs to time, and how often.
type Turns struct {
	Programs []string
	Rounds   int
	// Dir gets a folder for each turn's nodes.
	Dir string
}

// AddFlags adds the flags that set t.
func (t *Turns) AddFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&t.Programs, "program", nil, "`path` of a regioncheck to time; repeat it to time several in turn (default: the one beside regionlab)")
	flags.IntVar(&t.Rounds, "rounds", 1, "turns for each program")
	flags.StringVar(&t.Dir, "data", "", "`folder` on the disk that the nodes should use (default: the temporary one)")
}

// A Turn is one run of one program, in a cluster that it has installed itself.
type Turn struct {
	Program string
	// Name tells it from the other turns, and is safe as a file's.
	Name string
	// Dir is empty at first, and is removed afterwards.
	Dir string
}

// A Result is a line of figures, each as name=value.
type Result string

// Play gives each program a turn, round after round. It prints each turn's results, and all of them again at the end.
func (t *Turns) Play(out io.Writer, play func(Turn) ([]Result, error)) error {
	programs, err := t.find()
	if err != nil {
		return err
	}
	var all strings.Builder
	for round := 1; round <= t.Rounds; round++ {
		for i, program := range programs {
			fmt.Fprintf(out, "Round %d: %s\n", round, program)
			turn := Turn{Program: program, Name: fmt.Sprintf("program%d-round%d", i+1, round)}
			results, err := t.playOne(turn, play)
			for _, result := range results {
				fmt.Fprintf(io.MultiWriter(out, &all), "RESULT program=%s round=%d %s\n", program, round, result)
			}
			if err != nil {
				return err
			}
		}
	}
	if t.Rounds*len(programs) > 1 {
		fmt.Fprint(out, "\nAll turns:\n", all.String())
	}
	return nil
}

func (t *Turns) playOne(turn Turn, play func(Turn) ([]Result, error)) (_ []Result, err error) {
	if turn.Dir, err = os.MkdirTemp(t.Dir, "regionlab-"); err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(turn.Dir) }()
	return play(turn)
}

func (t *Turns) find() (paths []string, _ error) {
	if t.Rounds < 1 {
		return nil, errors.New("--rounds must be at least 1")
	}
	if len(t.Programs) == 0 {
		path, err := cluster.FindProgram()
		return []string{path}, err
	}
	for _, program := range t.Programs {
		path, err := exec.LookPath(program)
		if err != nil {
			return nil, err
		}
		paths = append(paths, filepath.Clean(path))
	}
	return paths, nil
}

// Numbers reads the figures of the RESULT lines in a driver's output.
func Numbers(output string) (lines []map[string]float64) {
	for line := range strings.Lines(output) {
		if !strings.HasPrefix(line, "RESULT ") {
			continue
		}
		figures := map[string]float64{}
		for field := range strings.FieldsSeq(line) {
			name, text, _ := strings.Cut(field, "=")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				figures[name] = value
			}
		}
		lines = append(lines, figures)
	}
	return lines
}

package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/glob"
)

// cellWork is what a command does in one cell. Its app and its command are that cell's own.
type cellWork func(a *app, cmd *cobra.Command, args []string, service *operator.Client) error

// A cellStep is one stage of a command that goes to every cell.
type cellStep func(*cellCall) error

// A cellCall is such a command's progress in one cell.
type cellCall struct {
	app     *app
	cmd     *cobra.Command
	args    []string
	service *operator.Client
	out     bytes.Buffer
	// err ends the command in this cell.
	err error
}

var (
	// errNotUsed is no failure, unless every cell says it.
	errNotUsed  = errors.New("this cell has no such node")
	errHeldBack = &exitError{code: exitNo, message: "nothing was changed, since another cell refuses"}
)

func (a *app) inOneCell(work cellWork) func(*cobra.Command, []string) error {
	return a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
		return work(a, cmd, args, service)
	})
}

// inEveryCell is operating for a command that acts on every cell, if a file of cells is given and no --cell.
//
// No cell can commit for another, so the work must be safe to repeat. It runs in all cells at once, so that one which is out
// of reach delays no other's, and the command succeeds only if it does in each. The checks come first, and only with
// cells. If one answers no in any cell, no cell is changed.
func (a *app) inEveryCell(work cellWork, checks ...cellStep) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if a.cellsPath() == "" {
			return a.inOneCell(work)(cmd, args)
		}
		calls, err := a.callCells(cmd, args)
		if err != nil {
			return err
		}
		defer calls.close()
		for _, check := range checks {
			if err := calls.run(check, args); err != nil {
				return err
			}
			calls.holdBackIfRefused()
		}
		if err := calls.run(func(c *cellCall) error { return work(c.app, c.cmd, c.args, c.service) }, args); err != nil {
			return err
		}
		return cmp.Or(a.printCells(cmd, calls), calls.outcome())
	}
}

// withAllCells is operating for a command that leads the cells in step, and so can do without none.
func (a *app) withAllCells(run func(cmd *cobra.Command, args []string, cells []*operator.Client) error) func(*cobra.Command, []string) error {
	alone := a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
		return run(cmd, args, []*operator.Client{service})
	})
	return func(cmd *cobra.Command, args []string) error {
		if a.cellsPath() == "" {
			return alone(cmd, args)
		}
		calls, err := a.callCells(cmd, args)
		if err != nil {
			return err
		}
		defer calls.close()
		if err := calls.outcome(); err != nil {
			return err
		}
		var cells []*operator.Client
		for _, c := range calls {
			cells = append(cells, c.service)
		}
		return run(cmd, args, cells)
	}
}

// ownNodes is a check that leaves each cell only the names and patterns that match its nodes.
func ownNodes(c *cellCall) error {
	if len(c.args) == 0 {
		return nil
	}
	nodes, err := c.service.Nodes(c.cmd.Context())
	if err != nil {
		return err
	}
	_, idle := glob.Select(nodes, func(n api.Node) string { return n.Name }, c.args...)
	c.args = slices.DeleteFunc(c.args, func(pattern string) bool { return slices.Contains(idle, pattern) })
	if len(c.args) == 0 {
		return errNotUsed
	}
	return nil
}

// safeToStop is a check that the cell can do without the named nodes, unless --force is given.
func safeToStop(c *cellCall) error {
	if force, _ := c.cmd.Flags().GetBool("force"); force {
		return nil
	}
	return checkImpact(c.cmd, c.service, c.args...)
}

// notUsedError is a cell's refusal that counts as errNotUsed.
type notUsedError struct{ error }

func (e notUsedError) Unwrap() []error { return []error{e.error, errNotUsed} }

// unlessUnknown takes the error of work on a node that must not wait for ownNodes. It believes "not found" only if the
// cell's list of nodes agrees, since a wrong URL gets that answer too.
func unlessUnknown(cmd *cobra.Command, service *operator.Client, node string, err error) error {
	if problem, answered := errors.AsType[*api.Problem](err); !answered || problem.Code != api.CodeNotFound {
		return err
	}
	nodes, unlisted := service.Nodes(cmd.Context())
	if unlisted != nil || slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Name == node }) {
		return err
	}
	return notUsedError{err}
}

type cellCalls []*cellCall

// callCells prepares a call for each cell. One whose key cannot be read has failed, and the others go on.
func (a *app) callCells(cmd *cobra.Command, args []string) (calls cellCalls, err error) {
	if a.apiKey+a.apiKeyFile != "" {
		return nil, usageErrorf("a key is for one cell, and must not be sent to the others: name it with --cell")
	}
	file, err := readCells(cmd, a.cellsPath())
	if err != nil {
		return nil, err
	}
	stderr := new(sync.Mutex)
	for _, entry := range file.Cells {
		c := &cellCall{app: a.within(file, entry), cmd: new(*cmd), args: slices.Clone(args)}
		c.cmd.SetIn(noInput{})
		c.cmd.SetOut(&c.out)
		c.cmd.SetErr(&labelled{label: entry.Name, to: cmd.ErrOrStderr(), mu: stderr})
		if service, err := c.app.client(c.cmd); err != nil {
			c.err = err
		} else {
			c.service = operator.For(service)
		}
		calls = append(calls, c)
	}
	return calls, nil
}

func (calls cellCalls) close() {
	for _, c := range calls {
		if c.service != nil {
			c.service.Close()
		}
	}
}

// run takes a step in each cell that is left. It fails if every cell has disowned one of the command's arguments.
func (calls cellCalls) run(step cellStep, args []string) error {
	var running sync.WaitGroup
	for _, c := range calls {
		if c.err == nil {
			c.out.Reset()
			running.Go(func() { c.err = step(c) })
		}
	}
	running.Wait()
	for _, arg := range args {
		if !slices.ContainsFunc(calls, func(c *cellCall) bool { return !errors.Is(c.err, errNotUsed) && slices.Contains(c.args, arg) }) {
			return fmt.Errorf("no cell has a node %.80q", arg)
		}
	}
	return nil
}

func (calls cellCalls) holdBackIfRefused() {
	if !slices.ContainsFunc(calls, func(c *cellCall) bool { return c.exitCode() == exitNo }) {
		return
	}
	for _, c := range calls {
		if c.err == nil {
			c.err = errHeldBack
		}
	}
}

func (c *cellCall) exitCode() int {
	if c.err == nil || errors.Is(c.err, errNotUsed) {
		return exitOK
	}
	return exitCode(c.err)
}

// outcome names the cells in which the command has not succeeded. Its code is that of a failure if there was one, or
// else of a no, so that a script tries again only if waiting can help.
func (calls cellCalls) outcome() error {
	var left, causes []string
	code := exitRetryLater
	for _, c := range calls {
		if c.exitCode() != exitOK {
			code = min(code, c.exitCode())
			left = append(left, c.app.cell)
			causes = append(causes, fmt.Sprintf("\n  %s: %s", c.app.cell, cmp.Or(c.err.Error(), "the answer is no")))
		}
	}
	if len(left) == 0 {
		return nil
	}
	return &exitError{code: code, message: "no success in " + strings.Join(left, ", ") + "; it is safe to run this again" + strings.Join(causes, "")}
}

// cellAnswer is what --json prints for each cell.
type cellAnswer struct {
	Cell     string `json:"cell"`
	ExitCode int    `json:"exit_code"`
	Error    string `json:"error,omitzero"`
	// Output is what the command prints for that cell alone.
	Output jsontext.Value `json:"output,omitzero"`
}

func (a *app) printCells(cmd *cobra.Command, calls cellCalls) error {
	var answers []cellAnswer
	var sections []string
	for _, c := range calls {
		answer := cellAnswer{Cell: c.app.cell, ExitCode: c.exitCode()}
		if answer.ExitCode != exitOK {
			answer.Error = c.err.Error()
		}
		if c.out.Len() > 0 {
			answer.Output = c.out.Bytes()
			sections = append(sections, fmt.Sprintf("Cell %s:\n%s", c.app.cell, &c.out))
		}
		answers = append(answers, answer)
	}
	return a.print(cmd, answers, func(w io.Writer) { fmt.Fprint(w, strings.Join(sections, "\n")) })
}

// labelled passes on whole lines, each after a label, to a writer that others share.
type labelled struct {
	label   string
	to      io.Writer
	mu      *sync.Mutex
	pending []byte
}

func (l *labelled) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = append(l.pending, b...)
	whole := bytes.LastIndexByte(l.pending, '\n') + 1
	for line := range bytes.Lines(l.pending[:whole]) {
		fmt.Fprintf(l.to, "%s: %s", l.label, line)
	}
	l.pending = l.pending[whole:]
	return len(b), nil
}

// noInput keeps cells from each reading a part of standard input.
type noInput struct{}

func (noInput) Read([]byte) (int, error) {
	return 0, errors.New("standard input cannot be read for each cell: name a file")
}

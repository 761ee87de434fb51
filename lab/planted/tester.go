package main

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
)

var testEvent = regexp.MustCompile(`(?m)^(=== RUN|--- PASS:|--- SKIP:|--- FAIL:) +([^/\s]+)(?: |$)`)

// A tester runs tests with and without bugs.
type tester struct {
	shared *build
	own    map[int]*build
	clean  sync.Map // for each test, a function that runs it once with no bug
}

// try returns the name of the test that catches the bug.
func (t *tester) try(b bug) (string, error) {
	clean, _ := t.clean.LoadOrStore(b.test, sync.OnceValues(func() (string, error) { return b.test.run(t.shared, 0) }))
	if output, err := clean.(func() (string, error))(); err != nil {
		return "", fmt.Errorf("the test fails with no bug planted:\n%s", output)
	}
	build, hasOwn := t.own[b.number]
	if !hasOwn {
		build = t.shared
	}
	output, err := b.test.run(build, b.number)
	if err == nil {
		return "", errors.New("it survives go test " + b.test.pkg + " " + b.test.flags)
	}
	failed := failedTest(output)
	if failed == "" {
		return "", fmt.Errorf("it is not the named test that fails: %w\n%s", err, output)
	}
	return failed, nil
}

// tryAgain is try with a new run of the test with no bug planted.
func (t *tester) tryAgain(b bug) error {
	t.clean.Delete(b.test)
	_, err := t.try(b)
	return err
}

// run runs the test with one bug turned on, or with none if the number is 0.
func (t test) run(b *build, number int) (string, error) {
	arguments := []string{"-test.v", "-test.failfast", "-test.timeout=3m"}
	for word := range strings.FieldsSeq(t.flags) {
		if flag, isFlag := strings.CutPrefix(word, "-"); isFlag {
			word = "-test." + flag
		}
		arguments = append(arguments, word)
	}
	command := exec.Command(b.program(t.pkg), arguments...)
	command.Dir = t.pkg
	command.Env = append(b.environment(), fmt.Sprint(switchVariable, "=", number))
	output, err := command.CombinedOutput()
	return string(output), err
}

// failedTest returns the first test that failed, or else one that was running when the program panicked.
// Only the named tests are run. So it returns "" if something else failed, such as the package's start, or if time ran out,
// as it can on a busy machine with any bug.
func failedTest(output string) string {
	var running []string
	for _, event := range testEvent.FindAllStringSubmatch(output, -1) {
		switch kind, name := event[1], event[2]; kind {
		case "--- FAIL:":
			return name
		case "=== RUN":
			running = append(running, name)
		default:
			running = slices.DeleteFunc(running, func(other string) bool { return other == name })
		}
	}
	panicked := strings.Contains(output, "\npanic: ") || strings.Contains(output, "\nfatal error: ")
	if !panicked || len(running) == 0 || strings.Contains(output, "\npanic: test timed out") {
		return ""
	}
	return running[0] + ", by a panic"
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
)

var failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\S+)|^(panic|fatal error): `)

// tester runs tests with and without bugs.
type tester struct {
	clean sync.Map // for each test, a function that runs it once with no bug
}

// try returns the name of the test that catches the bug.
func (t *tester) try(b bug) (string, error) {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(b, dir)
	if err != nil {
		return "", err
	}
	clean, _ := t.clean.LoadOrStore(b.test, sync.OnceValues(func() ([]byte, error) { return goTest(b.test) }))
	if output, err := clean.(func() ([]byte, error))(); err != nil {
		return "", fmt.Errorf("the test fails with no bug planted:\n%s", output)
	}
	// The flag is in the environment, so that the programs that a test builds have the bug too.
	output, err := goTest(b.test, "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay, "LABTEST_PROGRAMS="+dir)
	if err == nil {
		return "", errors.New("it survives go test " + b.test)
	}
	match := failedTest.FindSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("no test ran to a failure:\n%s", output)
	}
	return string(match[1]) + string(match[2]), nil
}

func writeOverlay(b bug, dir string) (string, error) {
	source, err := os.ReadFile(b.file)
	if err != nil {
		return "", err
	}
	planted, err := b.plant(string(source))
	if err != nil {
		return "", err
	}
	original, err := filepath.Abs(b.file)
	if err != nil {
		return "", err
	}
	changed, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	index, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	return overlay, errors.Join(err, os.WriteFile(changed, []byte(planted), 0o600), os.WriteFile(overlay, index, 0o600))
}

func goTest(arguments string, environment ...string) ([]byte, error) {
	command := exec.Command("go", append([]string{"test", "-vet=off", "-failfast", "-timeout=3m"}, strings.Fields(arguments)...)...)
	command.Env = append(os.Environ(), environment...)
	return command.CombinedOutput()
}

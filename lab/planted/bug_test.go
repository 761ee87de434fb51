package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This finds at once a list that an edit has outdated. Running the bugs takes minutes.
func TestEveryListedBugCanBePlanted(t *testing.T) {
	t.Chdir("../..")
	lists, err := filepath.Glob("lab/planted/bugs/*.txt")
	require.NoError(t, err)
	bugs, err := readLists(lists)
	require.NoError(t, err)
	for _, b := range bugs {
		source, err := os.ReadFile(b.file)
		if assert.NoError(t, err, b.description) {
			_, err = b.plant(string(source))
			assert.NoError(t, err, b.description)
		}
	}
}

func TestPlantingIgnoresWhiteSpaceAndNeedsOneMatch(t *testing.T) {
	b, err := parseBug("bug: x\nfile: f\ntest: ./p -run T\n- if a {\n- return\n+ if false {\n+ return")
	require.NoError(t, err)
	planted, err := b.plant("\tif a {\n\t\treturn\n\t}")
	require.NoError(t, err)
	require.Equal(t, "\tif false {\n return\n\t}", planted)
	_, err = b.plant("if a { return }; if a { return }")
	require.ErrorContains(t, err, "stands 2 times")
}

const sample = `package main

import "fmt"

const limit = 1

type box[T any] struct{}

func (box[T]) count(_ int, words ...string) int { return len(words) }

func show[T any](T, bool) { fmt.Print("shown ") }

func main() {
	show(0, true)
	fmt.Print(box[int]{}.count(0, "a", "b") + limit)
}
`

func TestOneProgramHasEachBugBehindItsOwnSwitch(t *testing.T) {
	board, err := newSwitchboard(sample)
	require.NoError(t, err)
	for i, change := range [][2]string{{"len(words)", "10 * len(words)"}, {"len(words)", "0"}, {"shown", "hidden"}, {"limit = 1", "limit = 2"}} {
		switched, err := board.add(bug{number: i + 1, description: "A bug.", old: change[0], replacement: change[1]})
		require.NoError(t, err)
		require.Equal(t, i < 3, switched, change[0])
	}
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("main.go", []byte(board.String()), 0o600))
	output, err := exec.Command("go", "build", "main.go").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for number, want := range []string{"shown 3", "shown 21", "shown 1", "hidden 3"} {
		t.Setenv(switchVariable, fmt.Sprint(number))
		output, err := exec.Command("./main").Output()
		require.NoError(t, err)
		assert.Equal(t, want, string(output))
	}
}

func TestOnlyANamedTestCatchesABug(t *testing.T) {
	for output, want := range map[string]string{
		"=== RUN   TestA\n--- PASS: TestA (0s)\n=== RUN   TestB\n--- FAIL: TestB (0s)\n": "TestB",
		"=== RUN   TestA\n=== RUN   TestA/b\npanic: boom\n":                              "TestA, by a panic",
		"=== RUN   TestA\n--- PASS: TestA (0s)\npanic: boom\n":                           "",
		"=== RUN   TestA\npanic: test timed out after 3m0s\n":                            "",
		"=== RUN   TestA\n":   "", // killed
		"panic: in an init\n": "",
	} {
		assert.Equal(t, want, failedTest(output), output)
	}
	_, err := parseBug("bug: x\nfile: f\ntest: ./p\n- a\n+ b")
	assert.ErrorContains(t, err, "-run")
}

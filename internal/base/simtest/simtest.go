// Package simtest runs a test in fake time, on a network in memory. Its waits then cost nothing, and a busy machine
// cannot make it miss a deadline.
//
//	func TestAnElection(t *testing.T) { simtest.Test(t, testAnElection) }
//	func testAnElection(t *testing.T) { c := ledgertest.Start(t, 3); ... }
//
// Time passes only while every goroutine waits, as in testing/synctest. So:
//   - A loop that waits for something must sleep.
//   - A wait for a sync.Mutex does not count. If its holder waits for time or for the network, the test fails, and says so.
//   - Only sockets from package sockets take part, and no other program. Computing and disks take no time.
//
// Each test has a process of its own. In one process, two tests would meet in package variables, such as a semaphore,
// and synctest forbids that.
//
// With SIMTEST=off in the environment the tests run in real time on real sockets. With SIMTEST=here, one test runs in
// the process that go test started, where a debugger or a profile can see it.
package simtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"regioncheck/internal/base/confine"
	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/sockets"
)

const modeVariable = "SIMTEST"

// Current returns the network of the test that is running in fake time, or nil.
func Current() *Network {
	inMemory, _ := sockets.Default.(*Network)
	return inMemory
}

// Test runs a test in fake time, in parallel with others. The test must call neither t.Parallel nor t.Run.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	switch os.Getenv(modeVariable) {
	case "off":
		test(t)
	case "here":
		inFakeTime(t, test)
	default:
		inOwnProcess(t, "here", nil)
	}
}

// Run is Test for a subtest. The code of its parent runs again in the subtest's process, in real time.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

func inFakeTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer func() {
		// As in real time, a goroutine may outlive its test.
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	_ = confine.Yield() // It computes without a pause, and tests in real time need the cores more.
	// Its heap is small, and a collection every few megabytes would take a tenth of its time.
	debug.SetGCPercent(400)
	sockets.Default = newNetwork()
	cpu.Used = func() time.Duration { return 0 }
	ended := make(chan struct{})
	defer close(ended)
	go exitOnHang(ended)
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // Fake time begins in 2000, long before the times that packages noted at their start.
		test(t)
	})
}

// inOwnProcess runs this test again in a child, which learns from the mode what to do, and takes its result.
func inOwnProcess(t *testing.T, mode string, attributes *syscall.SysProcAttr) {
	t.Helper()
	var only []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		only = append(only, "^"+regexp.QuoteMeta(name)+"$")
	}
	arguments := []string{"-test.v", "-test.run=" + strings.Join(only, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.gocoverdir" {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	if deadline, set := t.Deadline(); set {
		// A test that hangs then prints its own stacks, before this process is out of time.
		arguments = append(arguments, fmt.Sprint("-test.timeout=", time.Until(deadline)/2))
	}
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), program, arguments...)
	child.Env = append(os.Environ(), modeVariable+"="+mode)
	child.SysProcAttr = attributes
	output, err := child.CombinedOutput()
	switch {
	case err != nil:
		t.Fatalf("in its own process: %v\n%s", err, output)
	case strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("%s", output)
	case !strings.Contains(string(output), "--- PASS: "+t.Name()+" "):
		t.Fatalf("the test's own process did not run it:\n%s", output)
	case testing.Verbose():
		t.Logf("%s", output)
	}
}

//go:build !linux

package verifier

// A verifier runs only on Linux.
type affinity struct{}

func findAffinity(int) *affinity { return nil }

func (*affinity) take(int) {}

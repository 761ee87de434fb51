//go:build !linux

package spare

// Idle does nothing.
func Idle() {}

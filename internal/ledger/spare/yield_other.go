//go:build !linux

package spare

func yieldCore() {}

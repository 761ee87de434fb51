//go:build !amd64

package stamp

// cycles returns 0. Other processors have only the counter that the kernel's clocks are made from.
func cycles() uint64 { return 0 }

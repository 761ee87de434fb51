//go:build !unix

package keyfile

// KeepOwner has nothing to do where new files inherit their folder's access list.
func KeepOwner(string) (handOver func() error) { return func() error { return nil } }

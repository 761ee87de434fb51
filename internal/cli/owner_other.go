//go:build !unix

package cli

func giveToOwner(string) error { return nil }

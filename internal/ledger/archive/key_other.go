//go:build !unix

package archive

import "os/exec"

// cancelWithChildren needs process groups, so here only the shell is ended.
func cancelWithChildren(*exec.Cmd) {}

//go:build !linux

package keyfile

import "io/fs"

func hasOwnGroup(fs.FileInfo) bool { return false }

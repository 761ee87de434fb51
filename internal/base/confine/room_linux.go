package confine

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// Room returns this process's limits.
func Room() Limits {
	limits := unlimited
	if memory, err := memlimit.FromCgroup(); err == nil {
		limits.Memory = int64(min(memory, uint64(limits.Memory)))
	}
	if files := new(unix.Rlimit); unix.Getrlimit(unix.RLIMIT_NOFILE, files) == nil {
		limits.Files = int64(min(files.Cur, uint64(limits.Files)))
	}
	return limits
}

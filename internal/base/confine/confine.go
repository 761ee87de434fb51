// Package confine has the kernel limit a child process, so that its work cannot take what its parent needs. It also tells a
// process its own limits, and does the duties of a container's first process.
package confine

// Limits are the bytes that a process's cgroup may have, and the files that it may open. One that is not set, or cannot be read, is huge.
type Limits struct{ Memory, Files int64 }

var unlimited = Limits{Memory: 1 << 60, Files: 1 << 30}

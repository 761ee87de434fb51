package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"regexp"
	"slices"
	"strconv"
	"syscall"
)

// hasOwnGroup reports whether a file's group was given to this process's container, and to nobody who could log in.
// Kubernetes opens every file of a volume to such a group, its fsGroup, at each mount.
func hasOwnGroup(info fs.FileInfo) bool {
	stat, _ := info.Sys().(*syscall.Stat_t)
	groups, _ := os.Getgroups()
	if stat == nil || !slices.Contains(append(groups, os.Getegid()), int(stat.Gid)) {
		return false
	}
	inPod := os.Getenv("KUBERNETES_SERVICE_HOST") != ""
	return inPod || isNameless(int(stat.Gid))
}

// directory finds a source of groups that a program without the C library cannot ask.
var directory = regexp.MustCompile(`(?m)^\s*group:.*\b(?:sss|ldap|winbind|nis)`)

func isNameless(gid int) bool {
	_, err := user.LookupGroupId(strconv.Itoa(gid))
	_, unknown := errors.AsType[user.UnknownGroupIdError](err)
	sources, _ := os.ReadFile("/etc/nsswitch.conf") // Without it, there are only the local files.
	return (unknown || errors.Is(err, fs.ErrNotExist)) && !directory.Match(sources)
}

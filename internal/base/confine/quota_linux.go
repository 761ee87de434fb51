package confine

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// quota returns how many cores this process's cgroup may use, or 0 if it has no quota.
func quota() float64 {
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	return quotaIn("/sys/fs/cgroup", string(memberships))
}

// quotaIn finds the least quota of a cgroup and those above it. A container may see its own cgroup as the top one.
func quotaIn(mount, memberships string) (cores float64) {
	for line := range strings.Lines(memberships) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		top, files := mount, []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			top, files = filepath.Join(mount, "cpu"), []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		for dir := filepath.Join(top, group); strings.HasPrefix(dir, top); dir = filepath.Dir(dir) {
			var text bytes.Buffer
			for _, name := range files {
				content, _ := os.ReadFile(filepath.Join(dir, name))
				text.Write(content)
			}
			var allowed, period float64 // With no quota, the first is "max" or -1.
			if _, err := fmt.Fscan(&text, &allowed, &period); err == nil && allowed > 0 && (cores == 0 || allowed/period < cores) {
				cores = allowed / period
			}
		}
	}
	return cores
}

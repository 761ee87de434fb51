package node

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func init() {
	if os.Getenv("T_HUGE") == "" {
		return
	}
	go func() {
		for range time.Tick(time.Second) {
			maps, _ := os.ReadFile("/proc/self/maps")
			for line := range strings.Lines(string(maps)) {
				var from, to uintptr
				if f := strings.Fields(line); f[1] == "rw-p" && f[4] == "0" {
					fmt.Sscanf(f[0], "%x-%x", &from, &to)
					if to-from >= 4<<20 && from < 0x7f0000000000 {
						unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
					}
				}
			}
		}
	}()
}

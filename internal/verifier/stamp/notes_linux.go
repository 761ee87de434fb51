package stamp

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// cleanFor is how long a look that found no joiner is believed.
const cleanFor = 3 * InspectEvery

// notes is the folder in which InspectHost leaves word for verifiers. Only root may write to it. It has two kinds of file.
//
// A clean note says when a look found no joiner. Silence proves nothing, so a verifier needs a recent one.
// A joiner belongs to one network namespace, and so does the note.
//
// The warning exists while the last look found a joiner, or failed. It overrules a clean note and an operator's word.
// Verifiers of 0.7.0 read only that.
type notes string

var hostNotes notes = "/run"

// A moment is a time by a clock that never steps, and that starts again with the kernel.
type moment struct {
	Boot   string        `json:"boot"`
	Uptime time.Duration `json:"uptime"`
}

func currentMoment() (moment, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return moment{}, err
	}
	var uptime unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
	return moment{Boot: string(boot), Uptime: time.Duration(uptime.Nano())}, err
}

func (n notes) warningPath() string { return filepath.Join(string(n), "regioncheck-packet-joiner") }

// networkNamespace names the one in which this process opens its sockets. It is read once, since a thread can later enter another.
var networkNamespace = sync.OnceValues(func() (uint64, error) {
	var namespace unix.Stat_t
	err := unix.Stat("/proc/self/ns/net", &namespace)
	return namespace.Ino, err
})

// cleanPath is in a folder of its own, which can be mounted in a container.
func (n notes) cleanPath() (string, error) {
	namespace, err := networkNamespace()
	if err != nil {
		return "", fmt.Errorf("name this network namespace: %w", err)
	}
	return filepath.Join(string(n), "regioncheck-host", fmt.Sprint("clean-", namespace)), nil
}

func (n notes) warns() bool {
	_, err := os.Stat(n.warningPath())
	return err == nil
}

// warn also withdraws the clean note, for a verifier that sees only that note's folder.
func (n notes) warn(finding string) error {
	path, err := n.cleanPath()
	if err == nil {
		err = os.RemoveAll(path)
	}
	return errors.Join(err, os.WriteFile(n.warningPath(), []byte(finding+"\n"), 0o600))
}

// noteClean takes the time at which the look began. Every user can read the note, whatever the umask, and none sees half of it.
func (n notes) noteClean(looked moment) error {
	path, err := n.cleanPath()
	if err != nil {
		return err
	}
	folder := filepath.Dir(path)
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.Chmod(folder, 0o755)); err != nil {
		return err
	}
	next, err := os.CreateTemp(folder, "next")
	if err != nil {
		return err
	}
	defer os.Remove(next.Name())
	if err := errors.Join(json.NewEncoder(next).Encode(looked), next.Chmod(0o644), next.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(next.Name(), path), os.RemoveAll(n.warningPath()))
}

var errNotInspected = errors.New("nothing shows that this host is free of IPsec, nfqueue and eBPF programs on tcx: " +
	"keep `regioncheck inspect-host --watch` running as root, in this network namespace and with the same /run")

// checkClean returns nil if a recent look at this network namespace found no joiner.
func (n notes) checkClean() error {
	path, err := n.cleanPath()
	if err != nil {
		return err
	}
	var looked moment
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &looked) != nil {
		return errNotInspected
	}
	now, err := currentMoment()
	if err != nil {
		return err
	}
	if age := now.Uptime - looked.Uptime; looked.Boot != now.Boot || age < 0 || age > cleanFor {
		return errNotInspected
	}
	return nil
}

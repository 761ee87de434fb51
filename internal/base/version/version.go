// Package version says which release a program was built from, and which cluster versions it supports.
package version

import "runtime/debug"

// Release is the newest entry of CHANGELOG.md, with -dev until it is released. packaging/build.sh reads this line.
const Release = "0.9.0-dev"

// String returns the release, with the commit if the build recorded it.
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" && len(setting.Value) >= 12 {
				return Release + "+" + setting.Value[:12]
			}
		}
	}
	return Release
}

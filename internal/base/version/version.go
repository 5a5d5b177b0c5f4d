// Package version names the software that a node runs.
package version

import (
	"runtime/debug"
	"sync"
)

// Current gives the version that the Go tool took from the git tag and commit.
var Current = sync.OnceValue(func() string {
	build, ok := debug.ReadBuildInfo()
	if !ok || build.Main.Version == "" {
		return "(unknown)"
	}
	return build.Main.Version
})

// TooOld says what to do about a program that can't run beside this one. Its name goes before it.
const TooOld = "runs release 04da27c or an earlier one, which keeps no embargo: upgrade it through release c202f09c first"

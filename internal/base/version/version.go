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

// Protocol rises with each release whose programs say or store something that the last one's can't read. A release
// runs beside the one before it, for the length of a rolling upgrade, and beside no earlier one.
const Protocol = 3

// TooOld says what to do about a program that can't run beside this one. Its name goes before it.
const TooOld = "runs release c202f09c or an earlier one: upgrade it through the fifth release, aa21c153, first"

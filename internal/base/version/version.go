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

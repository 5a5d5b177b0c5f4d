// Package ffmpegtest lets the tests of publishing give the product another ffmpeg than the one that makes and measures their films.
// That one is the first on PATH, so every release is given the same films.
package ffmpegtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Variable names the folder of the ffmpeg and ffprobe that the product is to run. "make test" runs the tests both with it and without.
const Variable = "ROADSIDE_TEST_FFMPEG"

// own has the tests' programs.
var own = map[string]string{}

// Main is a package's TestMain.
func Main(m *testing.M) int {
	other := os.Getenv(Variable)
	for _, program := range []string{"ffmpeg", "ffprobe"} {
		var err error
		own[program], err = exec.LookPath(program)
		if err == nil && other != "" {
			_, err = exec.LookPath(filepath.Join(other, program))
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "these tests need ffmpeg:", err)
			return 1
		}
	}
	if other != "" {
		_ = os.Setenv("PATH", other+string(os.PathListSeparator)+os.Getenv("PATH")) // The name is valid.
	}
	return m.Run()
}

// Command runs the tests' own ffmpeg or ffprobe.
func Command(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, own[program], arguments...)
}

package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// desk is an operator with a real origin, and a folder to work in.
type desk struct {
	*origintest.Cluster
	t   *testing.T
	dir string
}

func newDesk(t *testing.T, mount origin.Mount) desk {
	t.Parallel()
	d := desk{Cluster: origintest.Start(t, 1, mount), t: t, dir: t.TempDir()}
	require.NoError(t, d.Credential(trust.RoleOperator, "desk").Save(d.path("operator.pem")))
	return d
}

func (d desk) path(name string) string { return filepath.Join(d.dir, name) }

func (d desk) write(name string, lines ...string) string {
	require.NoError(d.t, os.MkdirAll(filepath.Dir(d.path(name)), 0o700))
	require.NoError(d.t, os.WriteFile(d.path(name), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	return d.path(name)
}

// film writes a package of four seconds in the given colour, and gives its folder.
func (d desk) film(name, colour string) string {
	require.NoError(d.t, os.MkdirAll(d.path(name), 0o700))
	d.ffmpeg("-f lavfi -i color=" + colour + ":s=320x180:r=10:d=4 -c:v libx264 -pix_fmt yuv420p -hls_playlist_type vod " + name + "/index.m3u8")
	return d.path(name)
}

func (d desk) ffmpeg(arguments string) {
	command := exec.CommandContext(d.t.Context(), "ffmpeg", strings.Fields("-nostdin -v error -y "+arguments)...)
	command.Dir = d.dir
	out, err := command.CombinedOutput()
	require.NoError(d.t, err, "%s", out)
}

func (d desk) try(args ...string) (string, error) {
	if args[0] == "publish" {
		args = append(args, "--work", d.path("work"))
	}
	return run(d.t, append(args, "--origin", d.Addresses[0], "--credential", d.path("operator.pem"))...)
}

func (d desk) do(args ...string) string {
	d.t.Helper()
	out, err := d.try(args...)
	require.NoError(d.t, err, out)
	return out
}

func (d desk) entry(name string) originapi.Title {
	entry, err := d.Operator.Title(d.t.Context(), name)
	require.NoError(d.t, err)
	return entry
}

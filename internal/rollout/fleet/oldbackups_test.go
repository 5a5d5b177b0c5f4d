package fleet_test

import (
	"bytes"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

var (
	olderBinary  = flag.String("older", "", "an earlier release's roadside, with which TestOldBackups first writes that release's archive")
	olderRelease = flag.String("older-release", "", "the release of -older")
)

const (
	oldSegments = 3
	oldForecast = 5000
)

var oldViewing = fleetapi.Viewing{Month: "2026-12", Title: "film", Seconds: 4}

// TestOldBackups restores backups that earlier releases wrote, with throwaway keys, onto three nodes.
func TestOldBackups(t *testing.T) {
	for release, hasViewing := range map[string]bool{"1d9dda6": false, "ad3c5b3": true, "04da27c": true, "4616f6b5": true} {
		t.Run(release, func(t *testing.T) {
			archive, err := filepath.Abs("testdata/backup-" + release + ".tar.gz")
			require.NoError(t, err)
			if release == *olderRelease { // A real program needs the real clock and network.
				t.Run("writing", func(t *testing.T) { writeOldBackup(t, archive, hasViewing) })
			}
			origintest.InVirtualTime(t, func(t *testing.T) {
				dir := t.TempDir()
				runIn(t, dir, "tar", "--extract", "--touch", "--file", archive)
				r := restoredRig(t, dir)
				r.requireOldTitles()
				r.requireOldCredentials(dir)
				if hasViewing {
					r.requireViewing([]fleetapi.Viewing{oldViewing})
					claimOldViewing(t, r.Operator) // The meter's mark has come back too.
					r.requireViewing([]fleetapi.Viewing{oldViewing})
				}
				r.AwaitHealed()
				_, err = backup.Save(t.Context(), r.Operator, r.Authority.Bundle, filepath.Join(dir, "backup"))
				require.NoError(t, err, "the folder takes further backups")
			})
		})
	}
}

func restoredRig(t *testing.T, dir string) *rig {
	authority, err := trust.LoadAuthority(filepath.Join(dir, "keys", trust.AuthorityFile))
	require.NoError(t, err)
	r := &rig{t: t, Cluster: origintest.New(t, 3)}
	r.Authority = authority
	for i := range r.Configs {
		r.Configs[i].Authority, r.Configs[i].Mount = authority, fleet.Config{}.Mount
	}
	_, err = origin.Restore(t.Context(), filepath.Join(dir, "backup"), r.Configs[0].Storage, authority.Bundle)
	require.NoError(t, err)
	r.Operator = r.Client(loadCredential(t, dir, trust.OperatorFile))
	r.client = fleetapi.NewClient(r.Operator)
	r.StartAll()
	return r
}

func (r *rig) requireOldTitles() {
	t, ctx := r.t, r.t.Context()
	for name, want := range map[string]struct {
		version int
		state   originapi.State
	}{"film": {2, originapi.Live}, "withdrawn": {1, originapi.Withdrawn}} {
		entry, err := r.Operator.Title(ctx, name)
		require.NoError(t, err)
		require.EqualValues(t, want.version, entry.Version, name)
		require.Equal(t, want.state, entry.State, name)
		manifest, err := r.Operator.Manifest(ctx, entry.Manifest)
		require.NoError(t, err)
		require.Len(t, manifest.Tracks[0].Chunks, oldSegments)
		for i, chunk := range manifest.Tracks[0].Chunks {
			data, err := r.Operator.Chunk(ctx, chunk)
			require.NoError(t, err)
			require.Equal(t, oldSegment(name, want.version, i), data)
		}
	}
	require.EqualValues(t, oldForecast, r.forecastOf("film"))
}

func (r *rig) requireOldCredentials(dir string) {
	for node := range r.Configs {
		revoked := r.Client(loadCredential(r.t, dir, "revoked.pem"), node)
		var err error
		r.Await(func() error { // A node gives no verdict during an election.
			if _, err = revoked.Titles(r.t.Context()); wire.Status(err) == http.StatusServiceUnavailable {
				return err
			}
			return nil
		})
		require.ErrorContains(r.t, err, "revoked")
		require.Equal(r.t, http.StatusForbidden, wire.Status(err))
	}
}

func loadCredential(t *testing.T, dir, name string) *trust.Credential {
	credential, err := trust.LoadCredential(filepath.Join(dir, "keys", name))
	require.NoError(t, err)
	return credential
}

func oldSegment(name string, version, index int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%s %d %d\n", name, version, index), 100)
}

func claimOldViewing(t *testing.T, client *originapi.Client) {
	entry := viewing.Entry{Month: oldViewing.Month, Title: oldViewing.Title, Seconds: oldViewing.Seconds}
	_, err := client.ClaimViewing(t.Context(), &viewing.Claim{Meter: 7, Clock: time.Now().Unix(), Statements: []viewing.Statement{{Number: 1, Entries: []viewing.Entry{entry}}}})
	require.NoError(t, err)
}

func runIn(t *testing.T, dir, program string, args ...string) string {
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir, command.Stderr = dir, t.Output()
	out, err := command.Output()
	require.NoError(t, err, args)
	return string(bytes.TrimSpace(out))
}

// writeOldBackup has -older run an origin, and back it up.
func writeOldBackup(t *testing.T, archive string, withViewing bool) {
	dir := t.TempDir()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	runIn(t, dir, *olderBinary, "init")
	node := exec.CommandContext(t.Context(), *olderBinary, "origin", "--listen", address)
	node.Dir = dir
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The test's end has killed it.
	operate := func(args ...string) string { return runIn(t, dir, *olderBinary, append(args, "--origin", address)...) }
	operator := originapi.New([]string{address}, loadCredential(t, dir, trust.OperatorFile), originapi.Options{Patience: origintest.Patience})
	defer operator.Close()
	require.NoError(t, fleetapi.NewClient(operator).SetForecasts(t.Context(), []fleetapi.Forecast{{Title: "film", Views: oldForecast}}))

	operate("publish", writeOldPackage(t, "film", 1))
	operate("publish", writeOldPackage(t, "film", 2))
	operate("publish", writeOldPackage(t, "withdrawn", 1))
	operate("withdraw", "withdrawn")
	operate("credentials", "enrol", operate("credentials", "token", "operator", "gone"), "keys/revoked.pem")
	operate("credentials", "revoke", "operator", "gone")
	if withViewing {
		claimOldViewing(t, operator)
		operate("viewing") // That saves it.
	}
	operate("backup", "backup")
	runIn(t, dir, "tar", "--create", "--gzip", "--numeric-owner", "--file", archive,
		"backup", "keys/"+trust.AuthorityFile, "keys/"+trust.OperatorFile, "keys/revoked.pem")
}

func writeOldPackage(t *testing.T, name string, version int) string {
	dir := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.Mkdir(dir, 0o700))
	playlist := "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n"
	for i := range oldSegments {
		playlist += fmt.Sprintf("#EXTINF:4.0,\n%d.bin\n", i)
		require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".bin")), oldSegment(name, version, i), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(playlist+"#EXT-X-ENDLIST\n"), 0o600))
	return dir
}

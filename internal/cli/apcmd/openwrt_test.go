package apcmd

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// procd stands in for OpenWrt's shell functions. It reads the shipped settings, and runs the service's command once.
const procd = `
config() { :; }
option() { eval "setting_$1=\$2"; }
list() { flags="$flags $2"; }
config_load() { . ../../../deploy/openwrt/roadside.config; setting_dir=$DIR; setting_program=$PROGRAM; setting_token=secret; }
config_get() { eval "$1=\${setting_$3:-\$4}"; }
config_list_foreach() { for flag in $flags; do "$3" "$flag"; done; }
procd_open_instance() { :; }
procd_append_param() { shift; printf '%s\0' "$@" >>"$COMMAND"; }
procd_set_param() { case $1 in command) : >"$COMMAND"; procd_append_param "$@" ;; env) export "$2" ;; esac; }
procd_close_instance() { xargs -0 env <"$COMMAND"; }
. ../../../deploy/openwrt/roadside-ap.init
start_service
`

func TestTheOpenWrtServiceWaitsForItsDiskAndGivesFlagsThatExist(t *testing.T) {
	scratch := t.TempDir()
	dir, program := filepath.Join(scratch, "a disk"), filepath.Join(scratch, "program")
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\nprintf '%s\\n' \"$ROADSIDE_TOKEN\" \"$@\"\n"), 0o700))
	start := func() (string, error) {
		command := exec.CommandContext(t.Context(), "sh", "-c", procd)
		command.Env = append(os.Environ(), "DIR="+dir, "PROGRAM="+program, "COMMAND="+filepath.Join(scratch, "command"))
		out, err := command.CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	out, err := start()
	require.Error(t, err)
	require.Contains(t, out, "is its disk mounted?")

	require.NoError(t, os.Mkdir(dir, 0o700))
	out, err = start()
	require.NoError(t, err, out)
	lines := strings.Split(out, "\n")
	require.Equal(t, "secret", lines[0])
	cmd := Command()
	require.NoError(t, cmd.ParseFlags(lines[1:]))
	require.NoError(t, cmd.ValidateRequiredFlags())
	require.Empty(t, cmd.Flags().Args())
	require.Equal(t, dir, cmd.Flag("dir").Value.String())
	require.True(t, cmd.Flag("backhaul-mbps").Changed)
}

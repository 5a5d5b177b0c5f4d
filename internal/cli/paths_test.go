package cli_test

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
)

// checked gives the verdict on a command line, in which @ stands for a value. It runs no command.
func checked(t *testing.T, line, value string) error {
	root, args := cli.Root(), strings.Fields(line)
	cmd, _, err := root.Find(args)
	require.NoError(t, err, line)
	cmd.PreRunE, cmd.RunE = func(*cobra.Command, []string) error { return io.EOF }, func(*cobra.Command, []string) error { return nil }
	for i := range args {
		if args[i] == "@" {
			args[i] = value
		}
	}
	root.SetArgs(args)
	return root.Execute()
}

func TestNoPathTakesAURL(t *testing.T) {
	const lines = `backup @; mend @; restore @; restore x --snapshot @; restore x --data @; restore x --keys @; salvage --data @; init @
		publish @; publish x --work @; load @; lines x @; check x @; keys rotate @; credentials renew @; titles --credential @
		credentials enrol x @; credentials enrol x y --bundle @; credentials issue x @; credentials tokens ap --list @; aps add --list @
		origin --data @; origin --keys @; origin --etcd-ca @; origin --etcd-cert @; origin --etcd-key @; origin --vm-generation @; origin --history @
		ap --dir @; ap --credential @; ap --trust @; ap --history @; ap --activity @
		tablet --bundle @; tablet --spool @; tablet --physics @; tablet --translation x --translation @
		import @; import x --map @; import x --aps @; import x --gtfs @; import x --gps @; import x --associations @; import x --titles @; import x --physics @
		city @; plan @; plan x --out @; plan x --picture @; report @; report x --out @; report x --aps-out @; floor @; compare @; compare x --out @
		sim @; sim x --log @; sim x --history @; sim x --from @; sim x --out @; sim x --stocks-from @; sim x --stocks-out @; sim x --dark-area-of @
		drill @; drill x --log @; drill x --work @; drill x --disks @; drill x --keys @; drill x --judge @; agents --tablets @; agents publish @`
	for line := range strings.FieldsFuncSeq(lines, func(r rune) bool { return r == ';' || r == '\n' }) {
		require.ErrorContains(t, checked(t, line, "s3://backups/roadside"), "must be a path on this machine", line)
		require.ErrorIs(t, checked(t, line, "backups/roadside"), io.EOF, line)
	}
	for _, line := range []string{"origin --s3 @", "origin --etcd @", "ap --licence-server @", "tablet --allow-origin @", "publish x --name @", "withdraw @", "credentials issue @ x"} {
		require.ErrorIs(t, checked(t, line, "https://films.example/x"), io.EOF, line)
	}
	t.Setenv("ROADSIDE_CREDENTIAL", "https://vault.example/operator.pem")
	require.ErrorContains(t, checked(t, "titles", ""), "--credential must be a path")
}

func TestAPlaceOnAnotherMachineIsToldFromAnOrdinaryName(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("s3:/backups", 0o700))
	require.NoError(t, os.Mkdir("Alien:Covenant", 0o700))
	for _, path := range []string{
		"s3://backups", "S3://backups", " gs://backups", "s3:/backups", "file:///mnt/backup", "https://me:hunter2@store.example:9000/backups",
		"s3:https://store.example/backups", "s3:store.example/backups", "sftp:me@vault:/backups", "me@vault:backups", "vault:/backups",
		"remote:backups", "minio:9000/backups", "10.0.0.7:9000/backups", "10.0.0.7:/export",
	} {
		err := checked(t, "backup @", path)
		require.ErrorContains(t, err, "write ./ before it", path)
		require.NotContains(t, err.Error(), "hunter2")
	}
	for _, path := range []string{
		"./s3:/backups", "/mnt/s3://x", "Alien:Covenant/index.m3u8", "Mission: Impossible.mp4", "nightly-2027-01-10T05:00:00+01:00", `C:\backups`, "C:/backups",
		"me@home", "films/Blade:Runner.mp4",
	} {
		require.ErrorIs(t, checked(t, "backup @", path), io.EOF, path)
	}
}

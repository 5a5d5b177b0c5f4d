package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestANameIsIssuedOnlyOnce(t *testing.T) {
	dir := t.TempDir()
	_, err := trust.Init(dir)
	require.NoError(t, err)
	issue := func(name, file string) error {
		cmd := issueCommand()
		cmd.SetArgs([]string{name, filepath.Join(dir, file), "--keys", filepath.Join(dir, trust.AuthorityFile)})
		return cmd.Execute()
	}
	require.NoError(t, issue("rescue", "first.pem"))
	require.ErrorContains(t, issue("rescue", "second.pem"), "take another name")
	require.NoError(t, issue("rescue2", "second.pem"))
}

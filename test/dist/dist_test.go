package dist

import (
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	code = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link = regexp.MustCompile(`\]\(([^) ]+)\)`)
)

func TestAnArchiveHasTheChangelogAndAllThatItsPagesLinkTo(t *testing.T) {
	dir := t.TempDir()
	for _, argv := range [][]string{
		{"make", "-C", "../..", "dist-amd64", "DIST=" + dir, "VERSION=test", "STAMP=false"},
		{"tar", "-C", dir, "-xzf", filepath.Join(dir, "roadside-test-linux-amd64.tar.gz")},
	} {
		out, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
		require.NoError(t, err, string(out))
	}
	archive := os.DirFS(filepath.Join(dir, "roadside-test-linux-amd64"))
	for _, name := range []string{"roadside", "LICENSE", "README.md", "CHANGELOG.md", "deploy/install"} {
		_, err := fs.Stat(archive, name)
		assert.NoError(t, err)
	}

	links := 0
	require.NoError(t, fs.WalkDir(archive, ".", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		text, err := fs.ReadFile(archive, page)
		for _, target := range filesLinkedFrom(t, string(text)) {
			links++
			if _, err := fs.Stat(archive, path.Join(path.Dir(page), target)); err != nil {
				t.Errorf("%s links to %s, which is not in the archive", page, target)
			}
		}
		return err
	}))
	require.Greater(t, links, 100)
}

func filesLinkedFrom(t *testing.T, markdown string) (files []string) {
	for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(markdown, "code"), -1) {
		target, err := url.Parse(match[1])
		require.NoError(t, err)
		if target.Scheme == "" && target.Path != "" {
			files = append(files, target.Path)
		}
	}
	return files
}

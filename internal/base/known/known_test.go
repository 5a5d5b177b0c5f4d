package known

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// recorder is a test whose outcome can be read.
type recorder struct {
	testing.TB
	failed bool
	said   string
}

func (r *recorder) Failed() bool                    { return r.failed }
func (r *recorder) Logf(format string, args ...any) { r.said = fmt.Sprintf(format, args...) }
func (r *recorder) Errorf(format string, args ...any) {
	r.failed = true
	r.Logf(format, args...)
}

func TestABugThatShowsPassesAndOneThatIsGoneFails(t *testing.T) {
	shows, gone, broken := &recorder{TB: t}, &recorder{TB: t}, &recorder{TB: t, failed: true}
	Bug(shows, false, "%d lost", 3)
	require.False(t, shows.failed)
	require.Equal(t, "KNOWN ISSUE "+t.Name()+": 3 lost", shows.said)
	Bug(gone, true, "%d lost", 0)
	require.True(t, gone.failed)
	require.Contains(t, gone.said, "no longer shows")
	Bug(broken, false, "%d lost", 3)
	require.Empty(t, broken.said, "a failed set-up shows no bug")
}

func TestThePageOfKnownIssuesNamesJustTheTestsThatMakeRuns(t *testing.T) {
	const root = "../../.."
	namesIn := func(path, before string) (names []string) {
		text, err := os.ReadFile(filepath.Join(root, path))
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(before+`(TestKnownIssue\w+)`).FindAllStringSubmatch(string(text), -1) {
			names = append(names, match[1])
		}
		return names
	}
	var tests []string
	for _, top := range []string{"cmd", "internal", "tablet", "test"} {
		require.NoError(t, fs.WalkDir(os.DirFS(root), top, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) != ".go" {
				return err
			}
			for _, name := range namesIn(path, "func ") {
				require.Regexp(t, `/known(_internal)?_test\.go$`, path, "make looks for %s only there", name)
				tests = append(tests, name)
			}
			return nil
		}))
	}
	require.ElementsMatch(t, tests, slices.Compact(slices.Sorted(slices.Values(namesIn("docs/known-issues.md", "`")))))
}

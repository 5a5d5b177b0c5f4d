package publish

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func listed(t *testing.T, text string) ([]Item, error) {
	t.Helper()
	items, _, err := Items(filepath.Join(files{"list.csv": text, "film/index.m3u8": ""}.write(t), "list.csv"))
	return items, err
}

func TestAListCutAnywhereInItsLastRowGivesNoOtherTerms(t *testing.T) {
	t.Parallel()
	const header = "title,path,forecast,from,until\n"
	for _, row := range []string{"a,film,9000,2027-03-15,2027-12-31", "a,film,9,none,2027/3/25", "a,film,9,2027-03-01 06:00:00+01:00,31.12.2027"} {
		whole, err := listed(t, header+row)
		require.NoError(t, err)
		require.NotNil(t, whole[0].Licence.Until)
		for end := range len(row) {
			_, err := listed(t, header+row[:end])
			require.Error(t, err, row[:end])
		}
	}
	for _, row := range []string{"a,film,9,,\n", "a,film,9,,2027-3-1\n", "a,film,9,,2027-3-4"} {
		_, err := listed(t, header+row)
		require.NoError(t, err, row)
	}
}

func TestNoTitleIsNamedWithALoneSlash(t *testing.T) {
	t.Parallel()
	_, err := listed(t, "title,path\n/,film\n")
	require.ErrorContains(t, err, "can't be named")
	_, err = Publisher{Origin: newOrigin()}.Publish(t.Context(), Item{Name: "/", Source: files{"a.bin": "a", "index.m3u8": media("#EXTINF:4,", "a.bin")}.write(t)})
	require.ErrorContains(t, err, "can't be named")
}

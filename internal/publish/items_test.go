package publish

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listed(t *testing.T, text string, ignored ...string) ([]Item, error) {
	t.Helper()
	items, _, err := Items(filepath.Join(files{"list.csv": text, "film/index.m3u8": ""}.write(t), "list.csv"), ignored...)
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

func TestAListsUnknownColumnIsRefusedUnlessItIsIgnored(t *testing.T) {
	t.Parallel()
	for heading, cell := range map[string]string{
		"Embargo": "TBC", "Release date": "1 July", "Available from": "1 lipca", "RightsEnd": "46418", "Ablauf": "Mar-20", "解禁日": "未定",
		"Created": "2099-01-01", "Licence until": "2021-01-01", "Notes": "not before the premiere", "": "2099-01-01",
	} {
		text := "title,path,from,until," + heading + ",Genre\na,film,,,,\nb,film,,," + cell + ",drama\n"
		_, err := listed(t, text)
		require.ErrorContains(t, err, "line 3", heading)
		require.ErrorContains(t, err, "--ignore-column '"+heading+"' --ignore-column 'Genre'")
		_, err = listed(t, text, "genre")
		require.ErrorContains(t, err, cell)
		items, err := listed(t, text, "genre", heading)
		require.NoError(t, err)
		require.Zero(t, items[1].Licence)
	}
	_, err := listed(t, "title,path,Notes,,\na,film, ,,\n")
	require.NoError(t, err, "an empty column loses nothing")

	const heading = "Director's\n$(cut)"
	text := "title,path,\"" + heading + "\"\na,film,yes\n"
	_, err = listed(t, text)
	require.ErrorContains(t, err, "--ignore-column 'Directors $(cut)'")
	_, err = listed(t, text, "Directors $(cut)")
	require.NoError(t, err)
}

func TestADayIsNotReadAgainstItsHeading(t *testing.T) {
	t.Parallel()
	withUntil := func(note string) ([]Item, error) { return listed(t, "title,path,Until "+note+"\na,film,03.01.2027\n") }
	for _, note := range []string{"(month.day.year)", "(MM.DD.YYYY)", "(MDY)", "[mmddyyyy]", "(format: m.d.y)", "(Monat.Tag.Jahr)", "(month first)", "(US)", "(PST)", "(exclusive)"} {
		_, err := withUntil(note)
		require.ErrorContains(t, err, "day first", note)
	}
	for _, note := range []string{"(day.month.year)", "(DD.MM.YYYY)", "(TT.MM.JJJJ)", "(DMY)", "(UTC)"} {
		items, err := withUntil(note)
		require.NoError(t, err, note)
		require.Equal(t, time.January, items[0].Licence.Until.Month(), note)
	}
}

func TestATitleWhoseNameBeginsWithADotIsNotPassedOver(t *testing.T) {
	t.Parallel()
	release := files{"Harbour/index.m3u8": "", ".DS_Store": "", "._talk.mp4": "", ".git/config": "", ".talk.mp4.Xa3f": ""}
	items, skipped, err := Items(release.write(t))
	require.NoError(t, err)
	require.Len(t, items, 1)
	require.Empty(t, skipped)
	for path, name := range map[string]string{".45/index.m3u8": ".45", "...And Justice for All.mkv": "...And Justice for All.mkv"} {
		_, _, err := Items(release.with(files{path: "film"}).write(t))
		require.ErrorContains(t, err, name+" may be a title")
	}
}

func TestADisksOwnFoldersAreNoTitles(t *testing.T) {
	playlist := media("#EXTINF:4,", "0.bin")
	dir := files{
		"harbour/index.m3u8": playlist, "Recycled/index.m3u8": playlist,
		"lost+found/#12": "", "System Volume Information/tracking.log": "", "$RECYCLE.BIN/S-1-5/old.mp4": "",
	}.write(t)
	items, _, err := Items(dir)
	require.NoError(t, err)
	require.Equal(t, []Item{{Name: "Recycled", Source: filepath.Join(dir, "Recycled"), IsListed: true}, {Name: "harbour", Source: filepath.Join(dir, "harbour"), IsListed: true}}, items)
}

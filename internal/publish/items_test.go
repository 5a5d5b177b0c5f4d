package publish

import (
	"path/filepath"
	"testing"
	"time"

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

func TestAListWithADateInAShortFormIsRefused(t *testing.T) {
	t.Parallel()
	for heading, cells := range map[string][]string{
		"Expiry": {"1 Mar 20", "Mar-20", "1 March 20", "3/20", "03.20", "1 Mar", "Q1 20", "01MAR20"},
		"Ablauf": {"1 Mar 20", "Mar-20", "September-27", "Dezember/27", "juillet-27", "1 lipca 27", "1. März 20", "1st March 20", `"Mar 1, 20"`},
	} {
		for _, cell := range cells {
			_, err := listed(t, "title,path,"+heading+"\na,film,"+cell+"\n")
			require.ErrorContains(t, err, "may be a licence date", heading+": "+cell)
		}
	}
	_, err := listed(t, "title,path,Start,Valid,Available,From studio,Original title,Episode\na,film,00:01:30,1,yes,Studio 4,Apollo 13,Part-12\n")
	require.NoError(t, err)
	_, err = listed(t, "title,path,Asset,Studio,Rating,Runtime,Available audio\na,film,marvel-01,disney-01,General-12,1 hour 32,5.1\n")
	require.NoError(t, err)
}

func TestADayWithoutItsYearIsRefusedUnderALicencesHeading(t *testing.T) {
	t.Parallel()
	for heading, cells := range map[string][]string{
		"Expiry (video and audio)":    {"03/2026", "46000", "5.1"},
		`"Valid until, all channels"`: {"Dec 2026"},
		"Available (audio)":           {"03/2026", "46000", "1 Mar"},
		"Available from":              {"1 marca", "3 marts", "1st March", "1st of March", "1 de marzo", "1er mars"},
		"Expiry":                      {"1 marca", "1st March", "1 de marzo", "1 lipca", "3. maaliskuuta", "marts 27"},
	} {
		for _, cell := range cells {
			_, err := listed(t, "title,path,"+heading+"\na,film,"+cell+"\n")
			require.ErrorContains(t, err, "may be a licence date", heading+": "+cell)
		}
	}
	for heading, cells := range map[string][]string{
		"Available audio": {"2.0 / 5.1", "AC-3 5.1", "7.1.4", "2 channels", "48000 Hz", "44.1 kHz"},
		"Available":       {"3 seasons", "12 episodes"},
		"Credits start":   {"88 min"},
		"From studio":     {"20th Century", "Marvel 2"},
		"Expiry":          {"never", "0", "see clause 4"},
	} {
		for _, cell := range cells {
			_, err := listed(t, "title,path,"+heading+"\na,film,"+cell+"\n")
			require.NoError(t, err, heading+": "+cell)
		}
	}
}

func TestAHeadingMayRunItsWordsTogether(t *testing.T) {
	t.Parallel()
	for _, heading := range []string{"RightsEnd", "WindowEnd", "VODEnd", "EndDt", "showFrom", "RIGHTSEND", "windowenddate"} {
		for _, cell := range []string{"46418", "31 Dec"} {
			_, err := listed(t, "title,path,"+heading+"\na,film,"+cell+"\n")
			require.ErrorContains(t, err, "may be a licence date", heading+": "+cell)
		}
	}
	_, err := listed(t, "title,path,WeekendGross,RightsTotal,VendorId,PhotoId\na,film,46418,46418,46418,46418\n")
	require.NoError(t, err)
}

func TestADayIsNotReadAgainstItsHeading(t *testing.T) {
	t.Parallel()
	withUntil := func(note string) ([]Item, error) { return listed(t, "title,path,Until "+note+"\na,film,03.01.2027\n") }
	for _, note := range []string{"(month.day.year)", "(MM.DD.YYYY)", "(MDY)", "[mmddyyyy]", "(format: m.d.y)", "(Monat.Tag.Jahr)", "(month first)", "(US)"} {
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

func TestACellThatOnlyResemblesADateIsLeftOut(t *testing.T) {
	t.Parallel()
	for heading, cells := range map[string][]string{
		"Available audio": {"DD5.1", "AAC2.0", "5.1ch", "EN_5.1", "5.1/2.0", "5.1 (1536 kbit/s)"},
		"Available in":    {"12 markets"},
		"Available to":    {"18 junior schools"},
		"ConvertedFrom":   {"1080p", "2160p"},
		"IntroEnd":        {"00:01:32.500"},
		"BelongsTo":       {"Series 1001"},
	} {
		for _, cell := range cells {
			_, err := listed(t, "title,path,"+heading+"\na,film,"+cell+"\n")
			require.NoError(t, err, heading+": "+cell)
		}
	}
	for _, cell := range []string{"0326", "end of 2026", "46000 10:00", "3/20 10:00", "1 marca 00:00", "1 marca 27 00:00", "01:03:2099", "1 Ramadan 1448", "1 septembrie"} {
		for _, heading := range []string{"RightsEnd", "Available", "Expiry"} {
			_, err := listed(t, "title,path,"+heading+"\na,film,"+cell+"\n")
			require.ErrorContains(t, err, "may be a licence date", heading+": "+cell)
		}
	}
}

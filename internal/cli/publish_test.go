package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestPublishingAgainChangesOnlyWhatIsAsked(t *testing.T) {
	d := newDesk(t, nil)
	film := d.film("film", "red")
	shareOf := func() float64 {
		m, err := d.Operator.Manifest(t.Context(), d.entry("film").Manifest)
		require.NoError(t, err)
		return m.Tracks[0].Share
	}
	d.do("publish", film, "--forecast", "9000", "--add-rungs", "--share", "index.m3u8=0.7")
	first := d.entry("film")
	require.Equal(t, 4, first.Chunks)

	d.do("publish", film, "--until", "2999-01-01")
	d.do("publish", d.write("list.csv", "title,path,forecast", "film,film,", "other,film,"))
	again := d.entry("film")
	require.Equal(t, first.Manifest, again.Manifest)
	require.EqualValues(t, 9000, again.Forecast)
	require.Equal(t, 2999, again.Until.Year())
	require.EqualValues(t, 1, d.entry("other").Forecast)

	d.do("publish", d.film("film", "blue"))
	require.EqualValues(t, 2, d.entry("film").Version)
	require.Equal(t, 4, d.entry("film").Chunks, "a new encode has the rungs too")
	require.EqualValues(t, 0.7, shareOf())

	d.do("publish", film, "--add-rungs=false", "--forecast", "0", "--share", "index.m3u8=1")
	require.Equal(t, 1, d.entry("film").Chunks)
	require.Zero(t, d.entry("film").Forecast)
	require.EqualValues(t, 1, shareOf())
}

func TestPublishingAReleaseAgainMendsDamageThatNothingHasRead(t *testing.T) {
	d := newDesk(t, nil)
	d.film("night/a", "red")
	d.film("night/b", "blue")
	d.do("publish", d.path("night"))
	segment, err := os.ReadFile(d.path("night/a/index0.ts"))
	require.NoError(t, err)
	digest := d.entry("b").Manifest
	manifest, err := d.Operator.Blob(t.Context(), digest)
	require.NoError(t, err)
	d.AwaitHealed()
	d.Stop(0)
	packs, err := filepath.Glob(filepath.Join(d.Configs[0].Dir, "titles", "*.pack"))
	require.NoError(t, err)
	flips := 0
	for _, pack := range packs {
		b, err := os.ReadFile(pack)
		require.NoError(t, err)
		for _, victim := range [][]byte{segment, manifest} {
			if at := bytes.Index(b, victim); at >= 0 {
				b[at+len(victim)/2] ^= 1
				flips++
			}
		}
		require.NoError(t, os.WriteFile(pack, b, 0o600))
	}
	require.Equal(t, 2, flips)
	d.Start(0)
	d.AwaitReady(0)

	d.do("publish", d.path("night"))
	missing, err := d.Operator.Missing(t.Context(), []title.Hash{title.Sum(segment), digest})
	require.NoError(t, err)
	require.Empty(t, missing)
	require.EqualValues(t, 1, d.entry("b").Version)
}

func TestASourceIsKnownByTheFilesThatItNames(t *testing.T) {
	d := newDesk(t, nil)
	d.write("reels.ffconcat", "ffconcat version 1.0", "file reel.mp4")
	list := d.write("list.csv", "title,path", "dash,film.mpd", "reels,reels.ffconcat")
	for version, colour := range []string{"red", "blue"} {
		picture := "-f lavfi -i color=" + colour + ":s=320x180:r=10:d=4 -c:v libx264 -b:v 200k -pix_fmt yuv420p "
		d.ffmpeg(picture + "-f dash film.mpd")
		d.ffmpeg(picture + "reel.mp4")
		d.do("publish", list)
		d.do("publish", d.path("film.mpd"), "--name", "dash")
		require.EqualValues(t, version+1, d.entry("dash").Version)
		require.EqualValues(t, version+1, d.entry("reels").Version)
	}
}

func TestTwoSpellingsAreOneName(t *testing.T) {
	const typed, fromMac = "Am\u00e9lie", "Ame\u0301lie"
	d := newDesk(t, nil)
	red, blue := d.film("red", "red"), d.film("blue", "blue")
	_, err := d.try("publish", d.write("list.csv", "title,path", typed+",red", fromMac+",blue"))
	require.ErrorContains(t, err, "would both be the title")

	d.do("publish", red, "--name", fromMac)
	d.do("withdraw", fromMac)
	require.Equal(t, originapi.Withdrawn, d.entry(typed).State)
	require.Contains(t, d.do("audit", fromMac), "withdraw")
	m, err := d.Operator.Manifest(t.Context(), d.entry(typed).Manifest)
	require.NoError(t, err)
	m.Name = fromMac
	_, err = d.Operator.Commit(t.Context(), m, 1)
	require.ErrorContains(t, err, "publish it in that spelling")
	d.do("purge", fromMac)

	// A program of the authority's own may publish in that spelling. The purge may take its first upload.
	draft, objects := origintest.Draft(fromMac, 1, 1, 100)
	d.Await(func() error {
		require.NoError(t, d.Operator.Upload(t.Context(), objects))
		_, err := d.Operator.Commit(t.Context(), draft, 1)
		return err
	})
	d.do("publish", blue, "--name", typed)
	titles, err := d.Operator.Titles(t.Context())
	require.NoError(t, err)
	require.Len(t, titles, 1)
	require.Equal(t, fromMac, titles[0].Name)
	require.EqualValues(t, 2, titles[0].Version)
}

func TestAListWithADateThatIsNotReadIsRefused(t *testing.T) {
	d := newDesk(t, nil)
	d.film("film", "red")
	list := func(headings, cells string) string {
		return d.write("list.csv", "title,path,"+headings, "film,film,"+cells)
	}
	for headings, cells := range map[string]string{
		"From date": "2999-01-01", "Available from": "46447", "Licence start": "March 2999", "from,to": "2020-01-01,2021-01-01",
		"Gültig ab": "1. März 2999", "Estreia": "01/03/2999", "Release": `"Mar 1, 2999"`, "from,until,Licence until": ",,2021-01-01",
		"Last day": `"Sunday, March 1, 2020"`, "Takedown": "1st March 2020", "Gone": "20200301", "Fim": "01MAR2020",
		"From (MM.DD.YYYY)": "03.01.2999",
	} {
		_, err := d.try("publish", list(headings, cells))
		require.ErrorContains(t, err, "line 2", headings)
		require.Equal(t, originapi.Unknown, d.entry("film").State, headings)
	}
	d.do("publish", list("year,Delivered on,notes", "1999,2026-01-01,"), "--ignore-column", "year", "--ignore-column", "delivered on")
}

func TestALicenceMustLeaveTimeToWatch(t *testing.T) {
	d := newDesk(t, nil)
	film := d.film("film", "red")
	_, err := d.try("publish", d.write("list.csv", "title,path,from", "film,film,2031-01-01"), "--until", "2030-06-30")
	require.ErrorContains(t, err, "ends before it begins")
	d.do("publish", film, "--until", "2021-12-31")
	_, err = d.try("publish", film, "--from", "2024-01-01")
	require.ErrorContains(t, err, "ends before it begins")
	d.do("publish", film, "--from", "2024-01-01", "--until", "9999-12-31")
	require.Equal(t, 9999, d.entry("film").Until.Year())
}

func TestAListThatEndsBeforeADateIsRefused(t *testing.T) {
	d := newDesk(t, nil)
	d.film("film", "red")
	require.NoError(t, os.WriteFile(d.path("list.csv"), []byte("title,path,forecast,from\nfilm,film,90"), 0o600))
	_, err := d.try("publish", d.path("list.csv"))
	require.ErrorContains(t, err, "is it cut short?")
	d.do("publish", d.write("list.csv", "title,path,forecast,from", "film,film,90"))
}

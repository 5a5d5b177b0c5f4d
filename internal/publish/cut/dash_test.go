package cut

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneStreamsSegmentDoesNotStandInForAnothersOfTheSameName(t *testing.T) {
	const list = `<SegmentList><SegmentURL media="1.m4s"/><SegmentURL media="2.m4s"/></SegmentList>`
	dir := t.TempDir()
	path := filepath.Join(dir, "film.mpd")
	require.NoError(t, os.WriteFile(path, []byte(`<MPD><Period>
		<AdaptationSet><Representation><BaseURL>picture/</BaseURL>`+list+`</Representation></AdaptationSet>
		<AdaptationSet><BaseURL>sound/</BaseURL><Representation>`+list+`</Representation></AdaptationSet>
	</Period></MPD>`), 0o600))
	names, err := readDASH(path)
	require.NoError(t, err)
	opened := []string{dir + "/picture/1.m4s", dir + "/picture/2.m4s", dir + "/sound/2.m4s"}
	require.ErrorContains(t, names.checkAllRead(path, opened), "would skip the segment")
	require.NoError(t, names.checkAllRead(path, append(opened, dir+"/sound/1.m4s")))
}

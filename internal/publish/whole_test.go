package publish

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func publishFile(t *testing.T, f files, name string) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Publisher{Origin: newOrigin(), Work: t.TempDir()}.Publish(ctx, Item{Name: "film", Source: filepath.Join(f.write(t), name)})
	return err
}

// cutDASH publishes film.mpd as DASH that can't be kept as it is.
func cutDASH(t *testing.T, f files) (*title.Manifest, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	origin := newOrigin()
	p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(f.write(t), "film.mpd")}
	cuts, err := p.cutsOf(ctx, item, newWitness())
	if err == nil {
		_, err = p.sendUntilIn(ctx, item, 0, title.Hash{}, cuts.send)
	}
	return origin.titles["film"], err
}

const asDASH = testCoding + "-f dash -seg_duration 2 "

func TestADASHPackageWithPartOfAStreamIsRefused(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+testSound+"-map 0 -map 0 -map 1 -s:v:1 48x28 "+asDASH+"film.mpd")
	for _, stream := range []int{0, 2} {
		segment := fmt.Sprintf("chunk-stream%d-00005.m4s", stream)
		for _, unwritten := range []string{"", string(make([]byte, len(f[segment])))} {
			require.ErrorContains(t, publishFile(t, f.with(files{segment: unwritten}), "film.mpd"), segment+" is empty")
		}
		onlyItsType := f[segment][:strings.Index(f[segment], "sidx")-4]
		require.ErrorContains(t, publishFile(t, f.with(files{segment: onlyItsType}), "film.mpd"), segment+" has no frames")
	}
	_, period, _ := strings.Cut(strings.TrimSuffix(strings.TrimSpace(f["film.mpd"]), "</MPD>"), "<Period")
	require.ErrorContains(t, publishFile(t, f.edit("film.mpd", "</MPD>", "<Period"+period+"</MPD>"), "film.mpd"), "several periods")
	require.NoError(t, publishFile(t, f, "film.mpd"))
}

func TestADASHPackageInRangesIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+testSound+asDASH+"-single_file 1 film.mpd")
	_, err := cutDASH(t, f)
	require.ErrorContains(t, err, "ranges of one file")
}

func TestHalfOfAnOggOrUncompressedVideoIsRefused(t *testing.T) {
	t.Parallel()
	const raw = "-c:a pcm_s16le -movflags faststart -c:v rawvideo -pix_fmt "
	for name, coding := range map[string]string{"a.ogv": "-c:v libtheora -c:a libvorbis", "yuv.mov": raw + "uyvy422", "rgb.mov": raw + "rgb24"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := packaged(t, testPicture+testSound+"-t 8 "+coding+" "+name)
			require.ErrorContains(t, publishFile(t, f.zeroTail(name), name), name+" is damaged")
			require.ErrorContains(t, publishFile(t, f.cutShort(name, len(f[name])/2), name), name+" is damaged")
			require.NoError(t, publishFile(t, f, name))
		})
	}
	black := packaged(t, "-f lavfi -i color=black:s=96x54:r=10:d=4 -c:v rawvideo -pix_fmt rgb24 a.mov")
	require.NoError(t, publishFile(t, black, "a.mov"))
}

func TestABroadcastThatChangesItsPIDsIsRefused(t *testing.T) {
	t.Parallel()
	const part, moved = testPicture + testSound + testCoding + "-t 8 -mpegts_flags initial_discontinuity ", "-output_ts_offset 8 -mpegts_start_pid 0x200 "
	f := packaged(t, part+"a.ts", part+moved+"b.ts", part+moved+"-mpegts_pmt_start_pid 0x1100 -mpegts_service_id 5 c.ts")
	for _, second := range []string{"b.ts", "c.ts"} {
		_, _, err := cutUp(t, "show.ts", f["a.ts"]+f[second])
		require.ErrorContains(t, err, "changes the PID of its video")
	}
	list := f.with(files{"show.ffconcat": "ffconcat version 1.0\nfile a.ts\nfile c.ts\n"})
	origin := newOrigin()
	_, err := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(list.write(t), "show.ffconcat")})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(origin.titles["film"].Tracks[0].Chunks), 4)
}

func TestAnEncodingMendsItsLostChunks(t *testing.T) {
	t.Parallel()
	const grainy = "-f lavfi -i testsrc2=s=640x360:r=25:d=3,noise=alls=40:allf=t " + testSound + "-t 3 -pix_fmt yuv420p "
	dir := packaged(t, grainy+testCoding+"film.mp4", grainy+asPackage+"index.m3u8").write(t)
	for _, source := range []string{"film.mp4", "index.m3u8"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			origin := newOrigin()
			p, item := Publisher{Origin: origin, Work: t.TempDir(), AddRungs: new(true)}, Item{Name: "film", Source: filepath.Join(dir, source)}
			_, err := p.Publish(t.Context(), item)
			require.NoError(t, err)
			tracks := origin.titles["film"].Tracks
			require.Len(t, tracks, 5, "four rungs and the last resort")
			require.True(t, strings.Contains(string(origin.chunks[tracks[3].Chunks[0].Hash]), "threads=1 "), "several threads may agree by chance")
			clear(origin.chunks)
			result, err := p.Publish(t.Context(), item)
			require.NoError(t, err)
			require.EqualValues(t, 1, result.Version)
			for _, track := range tracks {
				require.NotNil(t, origin.chunks[track.Chunks[0].Hash], track.Playlist)
			}
		})
	}
}

func TestVideosThatAreJoinedEndToEndAreRefused(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{
		"a.webm": "-c:v libvpx", "live.webm": "-c:v libvpx -live 1", "a.mkv": testCoding, "a.mp4": testCoding, "a.flv": testCoding, "a.wmv": "",
		"a.ogv":         "-c:v libtheora -c:a libvorbis",
		"fragments.mp4": testCoding + "-movflags frag_keyframe+empty_moov",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			part := packaged(t, testPicture+testSound+"-t 4 "+coding+" "+name)[name]
			short := packaged(t, testPicture+testSound+"-t 0.5 "+coding+" "+name)[name]
			for _, joined := range []string{part + part, part + short} {
				_, _, err := cutUp(t, name, joined)
				require.ErrorContains(t, err, "joined end to end")
			}
			_, _, err := cutUp(t, name, short+part)
			require.Error(t, err)
		})
	}
}

func TestVideosOfTwoFormatsThatAreJoinedAreRefused(t *testing.T) {
	t.Parallel()
	const part = testPicture + testSound + testCoding + "-t 2 "
	f := packaged(t, part+"a.mp4", part+"a.mkv", part+"a.ts", part+"-movflags frag_keyframe+empty_moov fragments.mp4")
	for _, names := range [][2]string{
		{"a.mp4", "a.mkv"}, {"a.mkv", "a.mp4"}, {"a.mp4", "a.ts"}, {"a.ts", "a.mp4"}, {"fragments.mp4", "a.mp4"},
	} {
		_, _, err := cutUp(t, names[0], f[names[0]]+f[names[1]])
		require.ErrorContains(t, err, "joined end to end", names)
	}
}

func TestFragmentsThatRepeatTheirHeaderAreOneVideo(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+"-t 8 "+asDASH+"film.mpd")
	var joined strings.Builder
	for i := range 4 {
		joined.WriteString(f["init-stream0.m4s"] + f[fmt.Sprintf("chunk-stream0-%05d.m4s", i+1)])
	}
	p, _, err := cutUp(t, "film.mp4", joined.String())
	require.NoError(t, err)
	require.Len(t, p.Manifest.Tracks[0].Chunks, 2)
}

func TestAFilmMayOpenOnBlackThatIsAllZeros(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{
		"yuv2.mov": "rawvideo -pix_fmt yuyv422 -tag:v yuv2", "yuv4.mov": "yuv4", "xyz.nut": "rawvideo -pix_fmt xyz12le",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := packaged(t, "-f lavfi -i testsrc2=s=96x54:r=10:d=2 -vf fade=in:d=1,scale=out_range=pc -c:v "+coding+" "+name)
			require.NoError(t, publishFile(t, f, name))
		})
	}
}

func TestAJoinedPartOfAFrameOrTwoIsRefused(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{"a.webm": "-c:v libvpx", "a.mkv": "-c:v libx264"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			film := packaged(t, testPicture+testSound+"-t 2 "+coding+" "+name)[name]
			for _, seconds := range []string{"0.1", "0.2"} {
				short := packaged(t, testPicture+testSound+"-t "+seconds+" "+coding+" "+name)[name]
				for _, joined := range []string{film + short, short + film} {
					_, _, err := cutUp(t, name, joined)
					require.ErrorContains(t, err, "joined end to end", seconds)
				}
			}
		})
	}
}

func TestAVideoThatIsJoinedToMPEGPSOrAGIFIsRefused(t *testing.T) {
	t.Parallel()
	const part = testPicture + testSound + "-t 2 -r 25 "
	f := packaged(t, part+"a.mpg", part+"a.vob", part+"a.mp4", part+"a.mkv", part+"a.ts", "-f lavfi -i testsrc2=s=160x96:d=3 a.gif")
	for _, names := range [][2]string{{"a.mp4", "a.mpg"}, {"a.mkv", "a.vob"}, {"a.ts", "a.mpg"}, {"a.mpg", "a.ts"}, {"a.gif", "a.gif"}} {
		t.Run(names[0]+"+"+names[1], func(t *testing.T) {
			t.Parallel()
			_, _, err := cutUp(t, names[0], f[names[0]]+f[names[1]])
			require.ErrorContains(t, err, "joined end to end")
		})
	}
}

func TestMXFThatIsJoinedToAVideoIsRefused(t *testing.T) {
	t.Parallel()
	const part = testPicture + "-f lavfi -i sine=r=48000 -t 2 -r 25 "
	f := packaged(t, part+"a.mxf", part+"a.mp4", part+"a.ts")
	for name, first := range f {
		_, _, err := cutUp(t, name, first+f["a.mxf"])
		require.ErrorContains(t, err, "joined end to end", name)
	}
	_, _, err := cutUp(t, "a.mxf", f["a.mxf"])
	require.NoError(t, err)
}

func TestJoinedMPEGPSIsRefusedIfItsSoundMoves(t *testing.T) {
	t.Parallel()
	const part = testPicture + testSound + "-t 4 -r 25 "
	f := packaged(t, part+"-c:a mp2 mp2.vob", part+"-c:a ac3 ac3.vob", part+"-map 0 -map 1 -map 1 -c:a:0 mp2 -c:a:1 ac3 both.vob")
	for _, joined := range []string{f["mp2.vob"] + f["ac3.vob"], f["ac3.vob"] + f["mp2.vob"]} {
		_, _, err := cutUp(t, "show.vob", joined)
		require.ErrorContains(t, err, "changes the PID of its audio")
	}
	for _, second := range []string{"mp2.vob", "both.vob"} {
		p, _, err := cutUp(t, "show.vob", f["mp2.vob"]+f[second])
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(p.Manifest.Tracks[0].Chunks), 2)
	}
}

func TestAJoinedBroadcastGetsNoFrozenStretch(t *testing.T) {
	t.Parallel()
	const part = "-f lavfi -i testsrc2=s=160x96:r=25 -f lavfi -i sine=r=48000 "
	f := packaged(t, part+"-t 6 film.ts", part+"-t 0.04 frame.ts", part+"-t 6 film.mpg", part+"-t 0.04 frame.mpg")
	for name, joined := range map[string]string{"a.ts": f["film.ts"] + f["frame.ts"], "a.mpg": f["film.mpg"] + f["frame.mpg"] + f["film.mpg"]} {
		_, _, err := cutUp(t, name, joined)
		require.ErrorContains(t, err, "frozen stretch", name)
	}
	slides := packaged(t, "-f lavfi -i testsrc2=s=160x96:r=1/4:d=12 -c:v libx264 -bf 0 -mpegts_flags initial_discontinuity a.ts")["a.ts"]
	_, _, err := cutUp(t, "a.ts", slides+slides)
	require.NoError(t, err)
}

// numberedDASH gives a silent package with segments of 2 s, which its manifest numbers and doesn't list.
func numberedDASH(t *testing.T, seconds string) files {
	t.Helper()
	return packaged(t, "-f lavfi -i testsrc2=s=96x54:r=25:d="+seconds+" "+asDASH+"-use_timeline 0 film.mpd")
}

func TestDASHThatLacksATenthOfASecondIsRefused(t *testing.T) {
	t.Parallel()
	const last = "chunk-stream0-00005.m4s"
	f := numberedDASH(t, "8.12")
	require.NoError(t, publishFile(t, f, "film.mpd"))
	delete(f, last)
	require.ErrorContains(t, publishFile(t, f, "film.mpd"), last)
}

func TestAListOfDASHSegmentsIsReadWholeOrRefused(t *testing.T) {
	t.Parallel()
	f := packaged(t, "-f lavfi -i testsrc2=s=160x96:r=25:d=8.4 -c:v libx264 -g 25 -f dash -seg_duration 1 -use_template 0 film.mpd")
	_, err := cutDASH(t, f)
	require.ErrorContains(t, err, "would skip the segment chunk-stream0-00001.m4s")
	m, err := cutDASH(t, f.edit("film.mpd", ` startNumber="1"`, ""))
	require.NoError(t, err)
	require.Len(t, m.Tracks[0].Chunks, 3)
}

func TestDASHWhoseListWouldLoseItsFirstSegmentIsRefusedUnderABaseURL(t *testing.T) {
	t.Parallel()
	moved := files{}
	for name, content := range packaged(t, "-f lavfi -i testsrc2=s=160x96:r=25:d=8.4 -c:v libx264 -g 25 -f dash -seg_duration 1 -use_template 0 film.mpd") {
		if name == "film.mpd" {
			moved[name] = strings.Replace(content, "<SegmentList", "<BaseURL>v/</BaseURL><SegmentList", 1)
		} else {
			moved["v/"+name] = content
		}
	}
	publish := func() error {
		_, err := cutDASH(t, moved)
		return err
	}
	require.ErrorContains(t, publish(), "would skip the segment")
	moved["film.mpd"] = strings.Replace(moved["film.mpd"], ` startNumber="1"`, "", 1)
	require.NoError(t, publish())
}

func TestAJumpOfASlowCapturesClockIsNoPause(t *testing.T) {
	t.Parallel()
	const part = "-f lavfi -i testsrc2=s=160x96:r=1/2:d=20 -c:v libx264 -mpegts_flags initial_discontinuity "
	f := packaged(t, part+"first.ts", part+"-output_ts_offset 600 second.ts")
	p, _, err := cutUp(t, "a.ts", f["first.ts"]+f["second.ts"])
	require.NoError(t, err)
	require.InDelta(t, 40, secondsOf(p), 4)
}

// secondsOf gives the length of the first track.
func secondsOf(p *Package) (seconds float64) {
	for _, c := range p.Manifest.Tracks[0].Chunks {
		seconds += c.Duration().Seconds()
	}
	return seconds
}

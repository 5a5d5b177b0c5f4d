package cut

import (
	"context"
	"fmt"

	"velmora.example/roadside.git/internal/media/caption"
)

// Closed captions travel inside the picture's frames, two letters at a time. A change of frame rate would repeat or drop
// letters, so they become subtitles.

const captionsFile = "captions.nut"

// carryCaptions gives the output of a tiny picture that has each frame's captions, on ffmpeg's clock.
func (r recording) carryCaptions() []string {
	return words("-map 0:%d %s -vf scale=16:16,format=yuv420p -fps_mode passthrough -enc_time_base %s -c:v libx264 -preset ultrafast -threads 1 %s",
		r.picture.Index, bare, fineClock, captionsFile)
}

// readCaptions gives subtitles for each channel of captions that has words, or refuses the file if any would be lost.
func readCaptions(ctx context.Context, dir string, r recording, t timeline) (texts []text, err error) {
	const name = "captions"
	input := words("-copyts -f lavfi -i movie=%s[out0+subcc]", captionsFile)
	if err := ffmpeg(func(int64) {}, input, dump("-map 0:s -c copy", name)).run(ctx, dir); err != nil {
		return nil, err
	}
	packets, err := readDump(dir, name)
	if err != nil {
		return nil, err
	}
	var decoder caption.Decoder
	var carried int
	for _, p := range packets {
		decoder.Read(p.shown-t.start, p.bytes)
		carried += len(p.bytes)
	}
	if carried < t.captionBytes {
		return nil, r.leaveOutCaptions("closed captions")
	}
	for _, channel := range decoder.Finish(t.seconds()) {
		var captions text
		captions.Tags.Title = channel.Name
		for _, c := range channel.Cues {
			captions.cues = append(captions.cues, cue{span{c.From, c.To}, plainText.Replace(c.Text)})
		}
		texts = append(texts, captions)
	}
	if decoder.DigitalServices() > len(texts) { // A broadcast has each of its languages in both forms.
		return texts, r.leaveOutCaptions("CEA-708 captions")
	}
	return texts, nil
}

func (r recording) leaveOutCaptions(kind string) error {
	return r.leaveOut(map[string][]string{unreadSubtitles: {fmt.Sprintf("the %s in %s", kind, r.picture)}})
}

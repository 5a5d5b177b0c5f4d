package cut

import (
	"bytes"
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
	input := words("-copyts -i %s", captionsFile)
	if err := ffmpeg(func(int64) {}, input, dump("-map 0:v -c copy", name)).run(ctx, dir); err != nil {
		return nil, err
	}
	packets, err := readDump(dir, name)
	if err != nil {
		return nil, err
	}
	var carried int
	for i, p := range packets {
		packets[i].bytes = captionsIn(p.bytes)
		carried += min(1, len(packets[i].bytes))
	}
	if carried < t.captionedFrames() {
		return nil, r.leaveOutCaptions("closed captions")
	}
	if t.ragged {
		dropSkippedCaptions(packets)
	}
	decoder := decodeCaptions(packets, r, t)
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

// decodeCaptions ends each caption with its reel.
func decodeCaptions(frames []listedPacket, r recording, t timeline) *caption.Decoder {
	var decoder caption.Decoder
	reels := r.reels
	for _, f := range frames {
		for len(reels) > 1 && f.shown >= reels[0].stretch.to-t.origin {
			isCut := reels[0].outpoint != nil || reels[1].inpoint != nil
			decoder.Clear(reels[0].stretch.to-t.origin-t.start, isCut)
			reels = reels[1:]
		}
		decoder.Read(f.shown-t.start, f.bytes)
	}
	return &decoder
}

// captionsIn gives the captions in a frame of x264's, which has them in a unit of their own. It goes by the unit's
// size: their count has only five bits, and a decoder may give one frame the captions of many.
func captionsIn(frame []byte) []byte {
	const userData, label, countBytes, tailBytes = "\x06\x04", "GA94\x03", 2, 2
	for unit := range bytes.SplitSeq(frame, []byte{0, 0, 1}) {
		unit = bytes.ReplaceAll(bytes.TrimRight(unit, "\x00"), []byte{0, 0, 3}, []byte{0, 0})
		_, body, _ := bytes.Cut(unit, []byte(label))
		if bytes.HasPrefix(unit, []byte(userData)) && len(body) > countBytes+tailBytes {
			return body[countBytes : len(body)-tailBytes]
		}
	}
	return nil
}

// dropSkippedCaptions leaves the first frames of a ragged start no more captions than any later one has. The MPEG-2
// decoder puts those of the frames that it skips before a frame's own, as they are stored, which jumbles their letters.
func dropSkippedCaptions(frames []listedPacket) {
	edge := min(edgeFrames, len(frames))
	var most int
	for _, f := range frames[edge:] {
		most = max(most, len(f.bytes))
	}
	for i, f := range frames[:edge] {
		if most > 0 && len(f.bytes) > most {
			frames[i].bytes = f.bytes[len(f.bytes)-most:]
		}
	}
}

func (r recording) leaveOutCaptions(kind string) error {
	return r.leaveOut(map[string][]string{unreadSubtitles: {fmt.Sprintf("the %s in %s", kind, r.picture)}})
}

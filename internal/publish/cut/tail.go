package cut

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// checkTailIsUsed refuses a bare stream that goes on after its last frame. Raw video may hold nothing that a frame could
// not, and a decoder doesn't say where it stopped. But if it gives the same pictures without the last bytes, it never read them.
func checkTailIsUsed(ctx context.Context, dir string, r recording) error {
	if _, isBare := lastStartCodes[r.format]; !isBare || r.IgnoreTrailingBytes {
		return nil
	}
	file, closeFile, err := openWhole(r.path)
	if err != nil {
		return err
	}
	defer closeFile()
	filled, err := filledUntil(file)
	if err != nil || filled <= smallTag {
		return err
	}
	tail := make([]byte, smallTag)
	if _, err := file.ReadAt(tail, filled-smallTag); err != nil {
		return unread{err}
	}
	const fillerBytes = "\x00\x03\x80\xff"
	hasUnit, isFiller := bytes.Contains(tail, []byte{0, 0, 1}), !slices.ContainsFunc(tail, func(b byte) bool { return strings.IndexByte(fillerBytes, b) < 0 })
	if hasUnit || isFiller {
		return nil
	}
	whole, err := picturesOf(ctx, dir, r)
	r.stop = filled - smallTag
	shorter, shorterErr := picturesOf(ctx, dir, r)
	if err := errors.Join(err, shorterErr); err != nil || whole == "" || whole != shorter {
		return err
	}
	return fmt.Errorf("%s goes on after its last frame, as when raw video is joined to it. "+
		"Publish the parts as an .ffconcat list, or give --ignore-trailing-bytes to leave those bytes out", r.path)
}

// picturesOf gives a checksum of all decoded pictures, or "" if the decoder complains.
func picturesOf(ctx context.Context, dir string, r recording) (string, error) {
	var sum string
	var complained bool
	err := job{
		program:   "ffmpeg",
		arguments: slices.Concat(words("-f %s", r.format), r.source(), words("-map 0:v:0 -fps_mode passthrough -f crc pipe:1")),
		output:    func(line string) { sum += line },
		log:       func(level, _ string) { complained = complained || isError(level) },
	}.run(ctx, dir)
	if complained {
		return "", ctx.Err()
	}
	return sum, err
}

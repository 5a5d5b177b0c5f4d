package cut

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

// checkOggEnds refuses an Ogg file with a stream whose last page is not there (RFC 3533, 6). The format records no
// length, and ffprobe gives that of what it finds.
func checkOggEnds(path string) error {
	const flagsAt, serialAt, countAt, headBytes, lastPage = 5, 14, 26, 27, 4
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	pages := bufio.NewReader(f)
	open := map[uint32]bool{}
	for {
		head, err := pages.Peek(headBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err != nil || string(head[:4]) != "OggS" {
			break
		}
		serial, last := binary.LittleEndian.Uint32(head[serialAt:]), head[flagsAt]&lastPage != 0
		open[serial] = true
		size := headBytes + int(head[countAt])
		head, _ = pages.Peek(size) // Discard fails if it is short.
		for _, lace := range head[headBytes:] {
			size += int(lace)
		}
		if _, err := pages.Discard(size); err == nil && last {
			delete(open, serial)
		}
	}
	if len(open) > 0 {
		return damage{errors.New("a stream of it has no last page: is it only half copied? If it is a capture, copy it with ffmpeg -c copy first")}
	}
	return nil
}

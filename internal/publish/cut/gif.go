package cut

import (
	"bufio"
	"errors"
	"io"
)

// gifExtent follows a GIF's blocks to its trailer (GIF89a, appendix B). From release 7, ffmpeg reads on past that.
func gifExtent(file *io.SectionReader) (e extent, err error) {
	const extension, image, trailer = 0x21, 0x2c, 0x3b
	const screenFlagsAt, imageFlagsAt, hasPalette = 10, 8, 0x80
	all := bufio.NewReader(io.NewSectionReader(file, 0, file.Size()))
	// after gives the byte that follows so many others, or 0 once reading has failed.
	after := func(skipped int) (b byte) {
		if err == nil {
			e.end += int64(skipped) + 1
			_, err = all.Discard(skipped)
		}
		if err == nil {
			b, err = all.ReadByte()
		}
		return b
	}
	paletteBytes := func(flags byte) int { return int(flags/hasPalette) * 6 << (flags & 7) }
	block := after(2 + paletteBytes(after(screenFlagsAt)))
	for ; block == extension || block == image; block = after(0) {
		head := 1 // its label, or its size of code
		if block == image {
			head += paletteBytes(after(imageFlagsAt))
		}
		for size := after(head); size > 0; {
			size = after(int(size))
		}
		if e.end == file.Size() { // Some writers leave the trailer out.
			return e, err
		}
	}
	if errors.Is(err, io.EOF) {
		return e, nil
	}
	if block != trailer && err == nil {
		e.end--
	}
	return e, err
}

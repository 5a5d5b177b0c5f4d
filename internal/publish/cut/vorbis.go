package cut

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
)

// dumpLine matches the bytes in a line of ffprobe's hex dump.
var dumpLine = regexp.MustCompile(`^[0-9a-f]{8}:((?: [0-9a-f]{2,4})+)`)

// readCodebooks fills in the codebooks of a file's Vorbis sounds. Their packets mean nothing without those, which each
// quality has its own of. They are the last part of the header: the parts before may differ in names and tags alone.
func readCodebooks(ctx context.Context, dir, path string, sounds []stream) error {
	for i, s := range sounds {
		if s.Codec != "vorbis" {
			continue
		}
		var digits strings.Builder
		err := job{
			program:   "ffprobe",
			arguments: append(words("-select_streams %d -show_entries stream=extradata -show_data", s.Index), input(path)...),
			output: func(line string) {
				if parts := dumpLine.FindStringSubmatch(line); parts != nil {
					digits.WriteString(strings.ReplaceAll(parts[1], " ", ""))
				}
			},
		}.run(ctx, dir)
		if err != nil {
			return err
		}
		header, err := hex.DecodeString(digits.String())
		if err != nil {
			return err
		}
		_, codebooks, _ := bytes.Cut(header, []byte("\x05vorbis"))
		sounds[i].codebooks = fmt.Sprintf("%08x", crc32.ChecksumIEEE(codebooks))
	}
	return nil
}

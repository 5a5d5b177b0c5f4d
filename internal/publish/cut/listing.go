package cut

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// listing reads ffmpeg's framecrc format, which has a line for each packet. It has the seconds in each stream's unit of time.
type listing map[int]float64

type listedPacket struct {
	airedPacket
	stream int
	isKey  bool
	// checksum is Adler-32, begun at 0. So it is 0 for bytes that are all zeros.
	checksum int64
	// bytes is set by readDump.
	bytes []byte
}

func (l listing) read(line string) (p listedPacket, ok bool) {
	const key, discard = 1, 4
	var unit string
	if _, err := fmt.Sscanf(line, "#tb %d: %s", &p.stream, &unit); err == nil {
		l[p.stream] = fraction(unit)
	}
	var decoded, shown, duration int64
	if _, err := fmt.Sscanf(line, "%d, %d, %d, %d, %d, 0x%x", &p.stream, &decoded, &shown, &duration, &p.size, &p.checksum); err != nil {
		return p, false
	}
	flags := uint64(key) // which goes without saying
	if _, rest, found := strings.Cut(line, "F=0x"); found {
		digits, _, _ := strings.Cut(rest, ",")
		flags, _ = strconv.ParseUint(digits, 16, 32)
	}
	tick := l[p.stream]
	p.decoded, p.lasts = float64(decoded)*tick, float64(duration)*tick
	p.shown, p.saysShown = float64(max(decoded, shown))*tick, shown >= decoded // Either may be missing, as the least int64.
	p.isKey, p.isHidden = flags&key != 0, flags&discard != 0
	return p, true
}

func readListing(dir, name string) (packets []listedPacket, err error) {
	text, err := os.ReadFile(filepath.Join(dir, name))
	l := listing{}
	for line := range strings.SplitSeq(string(text), "\n") {
		if p, ok := l.read(line); ok {
			packets = append(packets, p)
		}
	}
	return packets, err
}

// dump gives the outputs that save a stream's packets under a name, with no muxer to move their times.
func dump(selection, name string) []string {
	return words("%s -f framecrc %s.txt %[1]s -f data %[2]s.bin", selection, name)
}

func readDump(dir, name string) ([]listedPacket, error) {
	rest, err := os.ReadFile(filepath.Join(dir, name+".bin"))
	if err != nil {
		return nil, err
	}
	packets, err := readListing(dir, name+".txt")
	for i, p := range packets {
		if p.size > int64(len(rest)) {
			return nil, fmt.Errorf("ffmpeg has written only a part of %s.bin in %s", name, dir)
		}
		packets[i].bytes, rest = rest[:p.size], rest[p.size:]
	}
	return packets, err
}

package publish

import (
	"fmt"
	"path"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// checkUnknown judges a playlist none of whose segments can be read. Their bytes can't tell another container from a
// film that was spoilt, so their name must say that they were not meant as one of ours.
func checkUnknown(p *hls.Playlist, facts []container.Facts) error {
	if err := checkKeyIsGiven(p); err != nil {
		return err
	}
	for i, s := range p.Segments {
		format := container.OfExtension(path.Ext(s.Path))
		fitsItsName := format == container.Unknown || format == container.PackedAudio && facts[i].MayBeSound
		if !fitsItsName && !isSealed(s) {
			return fmt.Errorf("the segment %s is damaged: it is named as %s, and is in no known format. "+
				"If the segments are in a container that only your own player reads, name them .bin", where(s.Range), format)
		}
	}
	return nil
}

// checkKeyIsGiven tells encrypted MPEG-TS from a container that we don't know, by its sizes. One
// size in 47 fits by chance, so it takes three different ones.
func checkKeyIsGiven(p *hls.Playlist) error {
	sizes := map[int64]bool{}
	for _, s := range p.Segments {
		if s.Key.Method != "" || !container.CouldBeEncryptedTS(s.Size) {
			return nil
		}
		sizes[s.Size] = true
	}
	if len(sizes) < 3 {
		return nil
	}
	return fmt.Errorf("its segments, from %s on, are encrypted, and it has no #EXT-X-KEY", p.Segments[0].Path)
}

// isSealed reports whether a segment's key is on another server, so that nothing of it can be read.
func isSealed(s hls.Segment) bool { return s.Key.IsWhole() && s.Key.Path == "" }

func isUnknown(f container.Facts) bool { return f.Format == container.Unknown }

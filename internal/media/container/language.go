package container

import (
	"fmt"
	"strings"
)

// Languages names the languages of the sound and text tracks, in their order. It is only for comparing.
func (i Init) Languages() (languages string) {
	for _, id := range i.order {
		t := i.tracks[id]
		if t.handler == "vide" {
			continue
		}
		f := fullBox(find(t.trak, "mdia", "mdhd"))
		f.time()  // created
		f.time()  // changed
		f.next(4) // timescale
		f.time()  // duration
		languages += fmt.Sprintf("%x %q ", f.next(2), find(t.trak, "mdia", "elng"))
	}
	return languages
}

// languages has each stream's ISO 639 descriptor (ISO 13818-1, 2.6.18), whose last byte can mark a commentary. It is never empty.
func (p program) languages() string {
	const languageTag, undetermined = 0x0a, "und\x00"
	named := []string{}
	for _, row := range p.rows {
		for f := (fields{rest: row.descriptors}); len(f.rest) > 0; {
			tag := f.next(1)
			body := strings.ToLower(string(f.take(f.next(1))))
			if tag == languageTag && body != undetermined {
				named = append(named, body)
			}
		}
	}
	return fmt.Sprintf("%+q", named)
}

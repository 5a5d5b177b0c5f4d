package container

import "fmt"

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

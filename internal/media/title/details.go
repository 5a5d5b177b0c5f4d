package title

import (
	"bytes"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Limits on what passengers are told of a title.
const (
	MaxAge           = 21
	MaxEpisode       = 99_999 // also of a season
	MaxSynopsisBytes = 4 << 10
)

// Details is what a list of titles says of each, beside its name.
type Details struct {
	// Series is empty for a film. The episodes of one are ordered by season, then by episode.
	Series  string `json:"series,omitempty" cbor:"1,keyasint,omitempty"`
	Season  int    `json:"season,omitempty" cbor:"2,keyasint,omitempty"`
	Episode int    `json:"episode,omitempty" cbor:"3,keyasint,omitempty"`
	// Age is that from which the title may be watched. It is nil for one that has not been rated.
	Age *int `json:"age,omitempty" cbor:"4,keyasint,omitempty"`
}

// Suits reports whether a title may be shown under an age limit, which is nil for none. An unrated title may be for adults.
func (d Details) Suits(limit *int) bool { return limit == nil || d.Age != nil && *d.Age <= *limit }

func (d Details) validate() error {
	switch {
	case d.Age != nil && (*d.Age < 0 || *d.Age > MaxAge):
		return fmt.Errorf("the age is %d, and must be from 0 to %d", *d.Age, MaxAge)
	case min(d.Season, d.Episode) < 0 || max(d.Season, d.Episode) > MaxEpisode:
		return fmt.Errorf("a season's or an episode's number must be from 0 to %d", MaxEpisode)
	case d.Series != "":
		return CheckName(d.Series)
	}
	return nil
}

// A Card is what is too large for a list or a manifest, and is fetched only when a passenger sees the title.
// It is the one chunk of a track, so the origin keeps it as it does the film.
type Card struct {
	Synopsis string `json:"synopsis,omitempty" cbor:"1,keyasint,omitempty"`
	// Poster is a JPEG.
	Poster []byte `json:"poster,omitempty" cbor:"2,keyasint,omitempty"`
}

const (
	// CardTrack is the Playlist of that track, which comes last. No file of a package has such a path.
	CardTrack = "/card"
	cardMagic = "RSTC"
)

// Encode gives the card as a chunk.
func (c Card) Encode() []byte {
	plain, _ := cbor.Marshal(c) // these types always encode
	return append(appendHeader(nil, cardMagic), plain...)
}

// IsCard reports whether a blob that begins with these bytes is a card. It needs MagicBytes of them.
func IsCard(head []byte) bool { return bytes.HasPrefix(head, []byte(cardMagic)) }

// DecodeCard undoes Encode.
func DecodeCard(encoded []byte) (c Card, err error) {
	plain, err := cutHeader(encoded, cardMagic, "card")
	if err != nil {
		return c, err
	}
	err = decoder.Unmarshal(plain, &c)
	return c, err
}

// Film gives the tracks without the card's.
func (m *Manifest) Film() []Track {
	_, hasCard := m.Card()
	if hasCard {
		return m.Tracks[:len(m.Tracks)-1]
	}
	return m.Tracks
}

// Card gives the chunk that is the title's card.
func (m *Manifest) Card() (c Chunk, found bool) {
	last := &m.Tracks[len(m.Tracks)-1]
	if last.Playlist != CardTrack {
		return c, false
	}
	return last.Chunks[0], true
}

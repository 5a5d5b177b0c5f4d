// Package outline keeps what an origin node needs of each manifest, so that it decodes one once in its life, and not
// at each start or for each chunk. All of it can be made again from the manifests.
package outline

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"hash/crc32"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// format must rise whenever Of would give another outline of the same manifest, as after a change to
// mix.Ladders, mix.Lack or mix.IsExamined.
const format = 5

var errUnfit = errors.New("the saved outline is damaged, or of another format")

// Outline is a manifest without its files and hashes. It is shared: do not change it.
type Outline struct {
	Tracks []Track
	// Marks has, for each track, two bytes of each chunk's hash. They rule out 98% of a film's tracks in a search.
	Marks [][]uint16
	// Unexamined is set if it has renditions that nobody has compared.
	Unexamined bool
	// SetsFollowed is set once its chunks are known to be mixed rightly: see mix.MayGarble. No outline of release 6 has it.
	SetsFollowed bool
	// Lack says why it has no last resort, if it needs one.
	Lack    title.Lack
	Details Details
	// Card is the hash of the title's card, or nil.
	Card *title.Hash
}

// Details are saved as JSON, since gob would take an age of 0 for none.
type Details title.Details

// GobEncode implements gob.GobEncoder.
func (d *Details) GobEncode() ([]byte, error) { return json.Marshal(d) }

// GobDecode implements gob.GobDecoder.
func (d *Details) GobDecode(saved []byte) error { return json.Unmarshal(saved, d) }

// Track is what planning needs to know of a track.
type Track struct {
	*chunk.Track
	// Playlist is the path of its media playlist.
	Playlist string
	// Share is the forecast fraction of the title's views that play this track.
	Share float64
	// Largest is the position among the title's tracks of the largest in this one's ladder. A track
	// that is in none, such as sound or subtitles, gives its own.
	Largest int
	// Picture and Codec are as the playlist declares them for a rung.
	Picture display.Size
	Codec   display.Codec

	content uint64
}

// Content is the same for tracks that have the same chunks, and most likely differs otherwise. It proves nothing.
func (t Track) Content() uint64 { return t.content }

// nameContents works from the marks, so it needs nothing more to be saved.
func (o *Outline) nameContents() {
	for i, marks := range o.Marks {
		b := binary.BigEndian.AppendUint64(nil, uint64(o.Tracks[i].Bytes))
		b, _ = binary.Append(b, binary.BigEndian, marks) // They have a fixed size.
		sum := title.Sum(b)
		o.Tracks[i].content = binary.BigEndian.Uint64(sum[:])
	}
}

// Of makes a manifest's outline.
func Of(m *title.Manifest) *Outline {
	o := &Outline{Details: Details(m.Details)}
	if card, hasCard := m.Card(); hasCard {
		o.Card = &card.Hash
	}
	for i := range m.Tracks {
		track := &m.Tracks[i]
		marks := make([]uint16, len(track.Chunks))
		for j, c := range track.Chunks {
			marks[j] = markOf(c.Hash)
		}
		o.Tracks = append(o.Tracks, Track{Track: track.Shape(), Playlist: track.Playlist, Share: track.Share, Largest: i})
		o.Marks = append(o.Marks, marks)
		if track.LastResortOf != nil {
			o.Tracks[i].Largest = *track.LastResortOf
		}
	}
	o.nameContents()
	o.Unexamined = !mix.IsExamined(m) && len(o.Tracks) > 1 && len(m.Renditions()) > 1
	o.SetsFollowed = !mix.MayGarble(m)
	ladders := mix.Ladders(m)
	o.Lack = mix.Lack(m, ladders)
	top := m.Playlist(m.Entry)
	for _, ladder := range ladders {
		for _, rung := range ladder {
			track := &o.Tracks[rung.Track]
			track.Largest, track.Picture, track.Codec = ladder[0].Track, display.SizeOf(rung.Resolution), mix.CodecOf(top, rung)
		}
	}
	return o
}

func markOf(hash title.Hash) uint16 { return binary.BigEndian.Uint16(hash[:]) }

// encode gives gob, which reads long lists of numbers several times as fast as CBOR, and then a checksum.
func (o *Outline) encode(manifest title.Hash) []byte {
	var body bytes.Buffer
	_ = gob.NewEncoder(&body).Encode(o) // These types always encode.
	return binary.BigEndian.AppendUint32(body.Bytes(), checksum(manifest, body.Bytes()))
}

func decode(manifest title.Hash, saved []byte) (*Outline, error) {
	end := len(saved) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(saved[end:]) != checksum(manifest, saved[:end]) {
		return nil, errUnfit
	}
	o := new(Outline)
	err := gob.NewDecoder(bytes.NewReader(saved[:end])).Decode(o)
	if err != nil {
		return nil, err
	}
	o.nameContents()
	return o, nil
}

func checksum(manifest title.Hash, body []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(append(manifest[:], format)), crc32.IEEETable, body)
}

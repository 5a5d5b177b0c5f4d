package originapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// ListName is the name to look up for the list of all that may be watched. No title can have it. The answer's
// Manifest is the digest of the list, which is a blob. So the list is signed, relayed and cached as a manifest is.
const ListName = "."

// maxListBytes bounds an inflated list. It holds some 600,000 titles with names of usual length.
const maxListBytes = 32 << 20

// Listed is what a passenger is told of a title. A list has them by falling forecast.
type Listed struct {
	Name          string    `json:"name" cbor:"1,keyasint"`
	Seconds       int       `json:"seconds" cbor:"2,keyasint"`
	Published     time.Time `json:"published" cbor:"3,keyasint"`
	title.Details `cbor:"4,keyasint,omitempty"`
	// Card is the digest of its title.Card, which is served as a blob for as long as the title is listed.
	Card *title.Hash `json:"-" cbor:"5,keyasint,omitempty"`
}

// EncodeList gives a list as it travels: a CBOR sequence in gzip. Nodes of one release give the same bytes.
func EncodeList(list []Listed) ([]byte, error) {
	var plain, packed bytes.Buffer
	for _, listed := range list {
		item, err := wire.CBOR.Marshal(listed)
		if err != nil {
			return nil, err
		}
		plain.Write(item)
	}
	w := gzip.NewWriter(&packed)
	_, err := plain.WriteTo(w)
	err = errors.Join(err, w.Close())
	return packed.Bytes(), err
}

// DecodeList undoes EncodeList.
func DecodeList(packed []byte) ([]Listed, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, fmt.Errorf("the list of titles: %w", err)
	}
	plain, err := wire.ReadAll(r, -1, maxListBytes)
	if err != nil {
		return nil, fmt.Errorf("the list of titles: %w", err)
	}
	return wire.Sequence[Listed](plain)
}

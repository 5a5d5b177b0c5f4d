package wire

import "github.com/fxamacker/cbor/v2"

// Sequence decodes CBOR items that follow each other with nothing around them, as in RFC 8742.
func Sequence[T any](data []byte) (items []T, err error) {
	for len(data) > 0 {
		var item T
		data, err = cbor.UnmarshalFirst(data, &item)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

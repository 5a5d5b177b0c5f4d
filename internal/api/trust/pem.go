package trust

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
)

// PEM block types. The plain CERTIFICATE and PRIVATE KEY let curl and Prometheus use the files as they are.
const (
	blockFormat         = "ROADSIDE FORMAT"
	blockCertificate    = "CERTIFICATE"
	blockKey            = "PRIVATE KEY"
	blockVerifyingKey   = "ROADSIDE VERIFYING KEY"
	blockChecksum       = "ROADSIDE CHECKSUM"
	blockIssuingKey     = "ROADSIDE ISSUING KEY"
	blockSigningKey     = "ROADSIDE SIGNING KEY"
	blockFirstRoot      = "ROADSIDE FIRST AUTHORITY"
	blockStep           = "ROADSIDE ROTATION STEP"
	blockKnown          = "ROADSIDE KNOWN CREDENTIAL"
	blockRevocations    = "ROADSIDE REVOCATIONS"
	blockRotationKey    = "ROADSIDE ROTATION KEY"
	blockNextIssuingKey = "ROADSIDE NEXT ISSUING KEY"
	blockNextSigningKey = "ROADSIDE NEXT SIGNING KEY"

	// A file takes the second format at its first rotation, which older programs can't follow.
	formatFirst, formatRotated = 1, 2
	// maxFileBytes holds several hundred rotations.
	maxFileBytes = 1 << 20
	// maxAuthorityBytes holds a list of revocations too.
	maxAuthorityBytes = 256 << 20
)

// blocks holds the contents of a PEM file by block type, in the file's order.
type blocks map[string][][]byte

func parseBlocks(data []byte) (blocks, error) {
	found := blocks{}
	rest := bytes.TrimPrefix(data, []byte("\uFEFF"))
	rest = bytes.ReplaceAll(rest, []byte("\r"), []byte("\n")) // Empty lines do no harm.
	for {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			break
		}
		found[block.Type] = append(found[block.Type], block.Bytes)
	}
	switch version := found.last(blockFormat); {
	case len(version) != 1:
		return nil, errors.New("not a roadside PEM file: it has no " + blockFormat + " block")
	case version[0] > formatRotated:
		return nil, fmt.Errorf("format %d is newer than this program's %d", version[0], formatRotated)
	}
	return found, nil
}

func (b blocks) last(kind string) []byte {
	if len(b[kind]) == 0 {
		return nil
	}
	return b[kind][len(b[kind])-1]
}

// privateKey parses the block of the given type as a key of type K.
func privateKey[K any](b blocks, kind string) (key K, err error) {
	parsed, err := x509.ParsePKCS8PrivateKey(b.last(kind))
	key, ok := parsed.(K)
	if err != nil || !ok {
		return key, fmt.Errorf("its %s block is missing or damaged", kind)
	}
	return key, nil
}

func encodeBlock(kind string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})
}

func encodeKey(kind string, key any) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // Only P-256 and Ed25519 keys get here, and they always marshal.
	}
	return encodeBlock(kind, der)
}

func load[T any](path, what string, limit int64, parse func(blocks) (*T, error)) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", what, err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, limit))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", what, err)
	}
	var value *T
	found, err := parseBlocks(data)
	if err == nil {
		value, err = parse(found)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not %s: %w", path, what, err)
	}
	return value, nil
}

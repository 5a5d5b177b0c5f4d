package member

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// bbolt trusts its pages. On a damaged one it may loop until memory runs out, or fail in a goroutine
// of its own, which ends the process. Its own check does the same. So the pages are first read here,
// as plain bytes, in the format of bbolt's files since version 2.
const (
	// A page's header has its number (8 bytes), kind (2), count of elements (2), and further pages (4).
	headerBytes = 16
	// A branch's element has an offset, a key's length (4 each) and a page (8). A leaf's has flags,
	// an offset, and the lengths of a key and a value (4 each). Keys and values follow with no gaps.
	elementBytes = 16
	// A bucket's value has its root page and a counter. If the root is 0, a leaf follows.
	bucketBytes = 16

	// The file's first two pages each have a header. After the page's own, that has a magic number and a
	// version (4 each), the size of a page (4), flags (4), the root bucket, a page (8), the count of pages (8),
	// a transaction's number (8), and a checksum of those (8).
	metaBytes = 64
	// Pages have from 1 kB to 16 MB.
	leastPage, largestPage = 1 << 10, 16 << 20

	branchPage, leafPage = 1, 2
	// The root's values are buckets. etcd has no buckets within those.
	plainValue, bucketValue = 0, 1
)

var order = binary.NativeEndian

// pages is a database file. Its headers have checksums, so pageBytes and count can be trusted.
type pages struct {
	file             io.ReaderAt
	pageBytes, count uint64
	reached          map[uint64]bool
	// visit gets each value of the bucket that is being read.
	visit func(key, value []byte) error
}

// A pin keeps bbolt from reusing the pages of its latest transaction, until it is released. Those of later ones are not kept.
type pin func() (release func())

// atRest is the pin of a database that nothing writes.
func atRest() (release func()) { return func() {} }

// readDatabase checks a database's structure, and visits its records.
func readDatabase(path string, hold pin, visit func(bucket, key, value []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("etcd's database: %w", err)
	}
	defer file.Close()
	meta, release, err := pinnedMeta(file, hold)
	defer release()
	if meta == nil {
		return fmt.Errorf("etcd's database: %w", cmp.Or(err, errors.New("both its headers are damaged")))
	}
	all := pages{file: file, pageBytes: uint64(order.Uint32(meta[8:])), count: order.Uint64(meta[40:]), reached: map[uint64]bool{}}
	root := all.visiting(func(name, bucket []byte) error {
		return all.visiting(func(key, value []byte) error { return visit(name, key, value) }).checkBucket(bucket)
	})
	_, err = root.checkTree(order.Uint64(meta[16:]), bucketValue)
	if err != nil {
		return fmt.Errorf("etcd's database: %w", err)
	}
	return nil
}

// pinnedMeta gives the header of the transaction that is pinned, which is the latest both before and after.
func pinnedMeta(file io.ReaderAt, hold pin) (meta []byte, release func(), err error) {
	for {
		meta, err = latestMeta(file)
		release = hold()
		if again, _ := latestMeta(file); bytes.Equal(meta, again) {
			return meta, release, err
		}
		release()
	}
}

// latestMeta gives the header that bbolt would go by, or nil. With it comes any error of the disk.
func latestMeta(file io.ReaderAt) (_ []byte, unread error) {
	at := func(offset int64) []byte {
		meta, sum := make([]byte, metaBytes), fnv.New64a()
		_, err := file.ReadAt(meta, offset+headerBytes)
		if isDiskError(err) {
			unread = err
		}
		sum.Write(meta[:metaBytes-8])
		if err != nil || sum.Sum64() != order.Uint64(meta[metaBytes-8:]) {
			return nil
		}
		return meta
	}
	first := at(0)
	if first == nil {
		var second []byte
		for size := int64(leastPage); second == nil && size <= largestPage; size *= 2 {
			second = at(size)
		}
		return second, unread
	}
	second := at(int64(order.Uint32(first[8:])))
	if second != nil && order.Uint64(second[48:]) > order.Uint64(first[48:]) {
		return second, unread
	}
	return first, unread
}

// visiting prepares for one bucket, whose keys must come in order.
func (p pages) visiting(visit func(key, value []byte) error) pages {
	var previous []byte
	p.visit = func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return errors.New("its keys are out of order")
		}
		previous = key
		return visit(key, value)
	}
	return p
}

type element struct {
	key, value []byte
	child      uint64
	flags      uint32
}

// checkTree checks a page and all below it, whose values must have the given flags. It returns the first key.
func (p pages) checkTree(id uint64, flags uint32) (first []byte, err error) {
	page, err := p.read(id)
	if err == nil {
		first, err = p.checkPage(page, flags)
	}
	if err != nil {
		return nil, fmt.Errorf("page %d: %w", id, err)
	}
	return first, nil
}

func (p pages) read(id uint64) ([]byte, error) {
	if id >= p.count {
		return nil, errors.New("it is beyond the end")
	}
	header := make([]byte, headerBytes)
	_, err := p.file.ReadAt(header, int64(id*p.pageBytes))
	if err != nil {
		return nil, err
	}
	length := uint64(order.Uint32(header[12:])) + 1
	if order.Uint64(header) != id || id+length > p.count {
		return nil, errors.New("its header is damaged")
	}
	for part := id; part < id+length; part++ {
		if p.reached[part] {
			return nil, errors.New("it is used twice")
		}
		p.reached[part] = true
	}
	page := make([]byte, length*p.pageBytes)
	_, err = p.file.ReadAt(page, int64(id*p.pageBytes))
	return page, err
}

func (p pages) checkPage(page []byte, flags uint32) (first []byte, err error) {
	elements, err := elementsOf(page)
	if err != nil || len(elements) == 0 {
		return nil, err
	}
	for _, e := range elements {
		switch {
		case kindOf(page) == branchPage:
			err = p.checkChild(e, flags)
		case e.flags != flags:
			err = errors.New("a value has the wrong flags")
		default:
			err = p.visit(e.key, e.value)
		}
		if err != nil {
			return nil, err
		}
	}
	return elements[0].key, nil
}

func (p pages) checkChild(e element, flags uint32) error {
	first, err := p.checkTree(e.child, flags)
	if err == nil && !bytes.Equal(first, e.key) {
		return fmt.Errorf("its key for page %d is not the first there", e.child)
	}
	return err
}

func (p pages) checkBucket(value []byte) (err error) {
	switch {
	case len(value) == bucketBytes:
		_, err = p.checkTree(order.Uint64(value), plainValue)
	case len(value) < bucketBytes+headerBytes || order.Uint64(value) != 0 || kindOf(value[bucketBytes:]) != leafPage:
		err = errors.New("a bucket's header is damaged")
	default:
		_, err = p.checkPage(value[bucketBytes:], plainValue)
	}
	return err
}

func kindOf(page []byte) uint16 { return order.Uint16(page[8:]) }

func elementsOf(page []byte) ([]element, error) {
	kind, count := kindOf(page), uint64(order.Uint16(page[10:]))
	next := headerBytes + count*elementBytes
	known := kind == leafPage || kind == branchPage && count > 0
	if !known || next > uint64(len(page)) {
		return nil, errors.New("its kind or its count is damaged")
	}
	elements := make([]element, count)
	for i := range count {
		at := headerBytes + i*elementBytes
		e, fields := &elements[i], page[at:at+elementBytes]
		var valueBytes uint64
		if kind == leafPage {
			e.flags = order.Uint32(fields)
			valueBytes = uint64(order.Uint32(fields[12:]))
			fields = fields[4:]
		} else {
			e.child = order.Uint64(fields[8:])
		}
		keyEnd := next + uint64(order.Uint32(fields[4:]))
		end := keyEnd + valueBytes
		if at+uint64(order.Uint32(fields)) != next || keyEnd == next || end > uint64(len(page)) {
			return nil, fmt.Errorf("element %d is out of place", i)
		}
		e.key, e.value = page[next:keyEnd], page[keyEnd:end]
		next = end
	}
	return elements, nil
}

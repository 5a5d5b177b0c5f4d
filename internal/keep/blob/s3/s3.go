// Package s3 is a blob.Store in an S3-compatible bucket. It relies on what Amazon S3 promises: an
// object that has been put is durable, and is seen at once by every read and listing.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"path"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// layout is the first part of every key, and the version of how objects are stored.
	layout = "v1"
	// calls is how many requests one operation has under way.
	calls = 32
)

// Config names a bucket, which must exist.
type Config struct {
	// URL is http[s]://host[:port]/bucket[/prefix].
	URL                  string
	Region               string
	AccessKey, SecretKey string
	// SessionToken goes with temporary keys.
	SessionToken string
}

// Store is one folder of a bucket, with one key for each object. Its packs are in a folder beside that.
type Store struct {
	client *minio.Client
	// deleter never sends a request twice unseen, since the first could be carried out after the second.
	deleter        *minio.Client
	answers        *answers
	generations    generations
	bucket, prefix string
	damaged        sync.Map // of title.Hash
	// movingPack keeps one pack at a time in memory.
	movingPack sync.Mutex
	// holes has, for the present key of each pack that could not be made whole, the index of a chunk that it lacked.
	holes sync.Map
}

// Open checks that the bucket can be reached, and returns the store in one of its folders.
func Open(ctx context.Context, config Config, folder string) (*Store, error) {
	address, err := url.Parse(config.URL)
	if err != nil || address.Scheme != "http" && address.Scheme != "https" || strings.Trim(address.Path, "/") == "" {
		return nil, fmt.Errorf("the S3 address %q is not of the form https://host/bucket[/prefix]", config.URL)
	}
	bucket, prefix, _ := strings.Cut(strings.Trim(address.Path, "/"), "/")
	transport, err := newTransport(address.Scheme == "https", silenceLimit)
	if err != nil {
		return nil, err
	}
	watched := &answers{RoundTripper: ownAbsences{transport}}
	options := minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKey, config.SecretKey, config.SessionToken),
		Secure: address.Scheme == "https", Region: config.Region, Transport: watched,
	}
	client, err := minio.New(address.Host, &options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", config.URL, err)
	}
	options.MaxRetries = 1 // It counts attempts.
	deleter, err := minio.New(address.Host, &options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", config.URL, err)
	}
	if exists, err := client.BucketExists(ctx, bucket); err != nil {
		return nil, fmt.Errorf("can't reach the bucket %s: %w", config.URL, err)
	} else if !exists {
		return nil, fmt.Errorf("the bucket %q does not exist at %s", bucket, address.Host)
	}
	return &Store{
		client: client, deleter: deleter, answers: watched, bucket: bucket, prefix: path.Join(prefix, layout, folder) + "/",
		generations: generations{read: map[title.Hash]bool{}, of: map[title.Hash]int{}},
	}, nil
}

// each calls do for 0 to n-1, several at once.
func each(ctx context.Context, n int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(calls)
	for i := range n {
		group.Go(func() error {
			defer wire.Progress(ctx)
			return do(ctx, i)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("S3: %w", err)
	}
	return nil
}

// Put implements blob.Store. The bucket checks each object's MD5, so none is damaged on the way.
func (s *Store) Put(ctx context.Context, objects []title.Object) error {
	if err := title.Verify(objects...); err != nil {
		return err
	}
	err := s.refresh(ctx)
	if err != nil {
		return err
	}
	return each(ctx, len(objects), func(ctx context.Context, i int) error {
		object := objects[i]
		err := s.put(ctx, s.key(object.Hash), object.Data)
		if err == nil {
			s.damaged.Delete(object.Hash)
		}
		return err
	})
}

func (s *Store) put(ctx context.Context, key string, data []byte) error {
	options := minio.PutObjectOptions{ContentType: wire.TypeBytes, DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(data), int64(len(data)), options)
	return err
}

// Open implements blob.Store. It holds the whole object in memory.
func (s *Store) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	data, err := s.read(ctx, hash, s.readKey)
	if err != nil {
		return nil, err
	}
	return blob.InMemory(data), nil
}

// Head gives an object's first bytes, unchecked.
func (s *Store) Head(ctx context.Context, hash title.Hash, size int) ([]byte, error) {
	return s.read(ctx, hash, func(ctx context.Context, key string, _ title.Hash) ([]byte, error) {
		return s.getRange(ctx, key, 0, int64(size))
	})
}

// A keyReader gives all or part of an object from one of its keys.
type keyReader func(ctx context.Context, key string, hash title.Hash) ([]byte, error)

func (s *Store) read(ctx context.Context, hash title.Hash, readKey keyReader) ([]byte, error) {
	key := s.key(hash)
	data, err := readKey(ctx, key, hash)
	if !blob.Lost(err) {
		return data, err
	}
	refreshErr := s.refresh(ctx)
	if refreshErr != nil {
		return nil, refreshErr
	}
	if s.key(hash) != key {
		data, err = readKey(ctx, s.key(hash), hash)
	}
	if blob.Lost(err) {
		data, _, err = s.readBelow(ctx, hash, readKey, err)
	}
	return data, err
}

// readKey notes damage, until the object's present key has been read whole.
func (s *Store) readKey(ctx context.Context, key string, hash title.Hash) ([]byte, error) {
	data, err := s.get(ctx, key)
	if absent(err) {
		return nil, blob.ErrNotFound
	} else if err != nil {
		return nil, fmt.Errorf("S3: %w", err)
	}
	if err := title.Verify(title.Object{Hash: hash, Data: data}); err != nil {
		s.damaged.Store(hash, true)
		return nil, fmt.Errorf("S3: %w", err)
	}
	if key == s.key(hash) {
		s.damaged.Delete(hash)
	}
	return data, nil
}

// Damaged gives the objects that were damaged when this process last read them.
func (s *Store) Damaged() (hashes []title.Hash) {
	for hash := range s.damaged.Range {
		hashes = append(hashes, hash.(title.Hash))
	}
	return hashes
}

func absent(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

// Sizes implements blob.Store. It moves up what is below the floor.
func (s *Store) Sizes(ctx context.Context, hashes []title.Hash) ([]int64, error) {
	err := s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, len(hashes))
	err = each(ctx, len(hashes), func(ctx context.Context, i int) error {
		if _, damaged := s.damaged.Load(hashes[i]); damaged { // Another node may have mended it.
			_, err := s.readKey(ctx, s.key(hashes[i]), hashes[i])
			if err != nil && !blob.Lost(err) {
				return err
			}
		}
		info, err := s.client.StatObject(ctx, s.bucket, s.key(hashes[i]), minio.StatObjectOptions{})
		if _, damaged := s.damaged.Load(hashes[i]); damaged || absent(err) {
			info.Size, err = s.moveUp(ctx, hashes[i])
		}
		sizes[i] = info.Size
		return err
	})
	if err != nil {
		return nil, err
	}
	return sizes, nil
}

// List implements blob.Store. It passes over keys that are not hashes.
func (s *Store) List(ctx context.Context) iter.Seq2[title.Hash, error] {
	return blob.HashesIn(s.Pages(ctx, ""))
}

// Pages implements blob.Store. A page is one object.
func (s *Store) Pages(ctx context.Context, after string) iter.Seq2[blob.Page, error] {
	return func(yield func(blob.Page, error) bool) {
		var previous title.Hash // An object's generations are listed together.
		for info, err := range s.listAfter(ctx, s.prefix, after) {
			if err != nil {
				yield(blob.Page{}, err)
				return
			}
			hash, err := s.hashOf(info.Key)
			if err != nil || hash == previous {
				continue
			}
			previous = hash
			open := func(ctx context.Context, _ int) (io.ReadSeekCloser, error) { return s.Open(ctx, hash) }
			if !yield(blob.Page{Hashes: []title.Hash{hash}, OpenCopy: open, End: info.Key}, nil) {
				return
			}
		}
	}
}

// keys lists the keys that begin with a prefix.
func (s *Store) keys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for info, err := range s.listAfter(ctx, prefix, "") {
			if !yield(info.Key, err) {
				return
			}
		}
	}
}

// listAfter goes on from its last key if a body stalls or breaks. It ends in an error if it is cut short all the same.
func (s *Store) listAfter(ctx context.Context, prefix, after string) iter.Seq2[minio.ObjectInfo, error] {
	return func(yield func(minio.ObjectInfo, error) bool) {
		options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: after, Recursive: true}
		err := errCutShort
		for attempt := 0; attempt < len(bodySilences) && errors.Is(err, errCutShort); attempt++ {
			err = nil
			for info := range s.client.ListObjectsIter(withBodySilence(ctx, bodySilences[attempt]), s.bucket, options) {
				if info.Err != nil {
					err = fmt.Errorf("S3: %w", info.Err)
					break
				}
				if !yield(info, nil) {
					return
				}
				options.StartAfter, attempt = info.Key, 0
			}
		}
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			yield(minio.ObjectInfo{}, err)
		}
	}
}

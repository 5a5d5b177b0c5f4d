package origin

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// PutBlob implements Services.
func (s *service) PutBlob(ctx context.Context, data []byte) (title.Hash, error) {
	if len(data) > title.MaxObjectBytes {
		return title.Hash{}, fmt.Errorf("the blob has %d bytes, and the limit is %d", len(data), title.MaxObjectBytes)
	}
	object := title.NewObject(data)
	return object.Hash, s.catalogue.Update(ctx, func() error {
		fence := s.catalogue.Fence(catalogue.Blobs)
		if err := secure(ctx, s.blobs, fence, object); err != nil {
			return err
		}
		return s.catalogue.KeepBlob(ctx, fence, object.Hash)
	})
}

// GetBlob implements Services.
func (s *service) GetBlob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return s.blobs.ReadOrConfirmLost(ctx, digest)
}

// DeleteBlob implements Services.
func (s *service) DeleteBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error {
	return s.catalogue.DropBlob(ctx, digest, while)
}

// WriteOffBlob implements Services.
func (s *service) WriteOffBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error {
	return s.catalogue.WriteOff(ctx, digest, while, func(digest title.Hash) error {
		_, err := s.GetBlob(ctx, digest)
		return err
	})
}

// keepReturnedBlobs takes back those that were written off and that this node has again, as when its disk is put back.
func (s *service) keepReturnedBlobs(ctx context.Context) error {
	for _, digest := range s.catalogue.WrittenOff() {
		sizes, err := s.blobs.Store.Sizes(ctx, []title.Hash{digest})
		if err != nil {
			return err
		}
		if sizes[0] == blob.Absent {
			continue
		}
		data, err := s.blobs.Read(ctx, digest)
		if err == nil {
			_, err = s.PutBlob(ctx, data)
		}
		if err != nil && !blob.Lost(err) {
			return err
		}
	}
	return nil
}

// IsWrittenOff implements Services.
func (s *service) IsWrittenOff(digest title.Hash) bool { return s.catalogue.IsWrittenOff(digest) }

// Salvaged implements Services.
func (s *service) Salvaged() bool { return s.catalogue.KeepsStrays(catalogue.Blobs) }

// StoredBlobs implements Services.
func (s *service) StoredBlobs(ctx context.Context) (map[title.Hash]bool, error) {
	return s.blobs.ListAll(ctx)
}

// EndSalvage implements Services.
func (s *service) EndSalvage(ctx context.Context, while clientv3.Cmp, read func(title.Hash) error) error {
	err := s.catalogue.DropLostBlobs(ctx, while, func(digest title.Hash) error {
		if !s.catalogue.IsAuditPart(digest) {
			return read(digest)
		}
		_, err := s.GetBlob(ctx, digest)
		return err
	})
	if err != nil {
		return err
	}
	return s.catalogue.ReleaseStrays(ctx, while)
}

package origin

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// blobStore keeps the blobs of the mounted part and of the audit log: their bytes on a shelf, and their names in the catalogue.
type blobStore struct {
	blobs     *replica.Shelf
	catalogue *catalogue.Catalogue
	titles    *replica.Shelf
}

// PutBlob implements Services.
func (b *blobStore) PutBlob(ctx context.Context, data []byte) (title.Hash, error) {
	if len(data) > title.MaxObjectBytes {
		return title.Hash{}, fmt.Errorf("the blob has %d bytes, and the limit is %d", len(data), title.MaxObjectBytes)
	}
	object := title.NewObject(data)
	return object.Hash, b.catalogue.Update(ctx, func() error {
		fence := b.catalogue.Shelves.Fence(catalogue.Blobs)
		if err := secure(ctx, b.blobs, fence, object); err != nil {
			return err
		}
		return b.catalogue.Shelves.KeepBlob(ctx, fence, object.Hash)
	})
}

// GetBlob implements Services.
func (b *blobStore) GetBlob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return b.blobs.ReadOrConfirmLost(ctx, digest)
}

// DeleteBlob implements Services.
func (b *blobStore) DeleteBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error {
	return b.catalogue.Shelves.DropBlob(ctx, digest, while)
}

// WriteOffBlob implements Services.
func (b *blobStore) WriteOffBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error {
	return b.catalogue.Shelves.WriteOff(ctx, digest, while, func(digest title.Hash) error {
		_, err := b.GetBlob(ctx, digest)
		return err
	})
}

// keepReturnedBlobs takes back those that were written off and that this node has again, as when its disk is put back.
func (b *blobStore) keepReturnedBlobs(ctx context.Context) error {
	for _, digest := range b.catalogue.Shelves.WrittenOff() {
		sizes, err := b.blobs.Store.Sizes(ctx, []title.Hash{digest})
		if err != nil {
			return err
		}
		if sizes[0] == blob.Absent {
			continue
		}
		data, err := b.blobs.Read(ctx, digest)
		if err == nil {
			_, err = b.PutBlob(ctx, data)
		}
		if err != nil && !blob.Lost(err) {
			return err
		}
	}
	return nil
}

// IsWrittenOff implements Services.
func (b *blobStore) IsWrittenOff(digest title.Hash) bool {
	return b.catalogue.Shelves.IsWrittenOff(digest)
}

// Salvaged implements Services.
func (b *blobStore) Salvaged() bool { return b.catalogue.Shelves.KeepsStrays(catalogue.Blobs) }

// StoredBlobs implements Services.
func (b *blobStore) StoredBlobs(ctx context.Context) (map[title.Hash]bool, error) {
	return b.blobs.ListAll(ctx)
}

// EndSalvage implements Services.
func (b *blobStore) EndSalvage(ctx context.Context, while clientv3.Cmp, read func(title.Hash) error) error {
	err := b.catalogue.Shelves.DropLostBlobs(ctx, while, func(digest title.Hash) error {
		if !b.catalogue.AuditLog.IsAuditPart(digest) {
			return read(digest)
		}
		_, err := b.GetBlob(ctx, digest)
		return err
	})
	if err != nil {
		return err
	}
	return b.catalogue.Shelves.ReleaseStrays(ctx, while)
}

func (b *blobStore) shelfOfBlob(hash title.Hash) *replica.Shelf {
	switch {
	case b.catalogue.Shelves.HasBlob(hash):
		return b.blobs
	case b.catalogue.Library.HasManifest(hash):
		return b.titles
	}
	return nil
}

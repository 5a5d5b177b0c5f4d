package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// healedEvery is the time between two looks at whether the origin has taken what was sent.
	healedEvery = 250 * time.Millisecond
	// healedWait is how long it gets for that.
	healedWait = 3 * time.Minute
)

// Mend sends a running origin the objects that it has lost, from any backup that has their bytes, and
// counts them. It changes no title. It returns once the origin has looked again, since a manifest may show more losses.
func Mend(ctx context.Context, client *originapi.Client, dir string) (mended int, err error) {
	if !durable.HasAny(dir, "titles", "blobs") {
		return 0, fmt.Errorf("%s has no backup that can be read: check the path, and that its disk is mounted", dir)
	}
	endReading, err := BeginReading(ctx, dir)
	if err != nil {
		return 0, err
	}
	defer endReading()
	saved, err := blob.ReadDisk(filepath.Join(dir, "titles"))
	if err != nil {
		return 0, err
	}
	defer saved.Close()
	blobs, err := blob.ReadDisk(filepath.Join(dir, "blobs"))
	if err != nil {
		return 0, err
	}
	defer blobs.Close()
	sent, err := sendWrittenOff(ctx, client, blobs)
	if err != nil {
		return len(sent), err
	}
	lacking := map[title.Hash]bool{}
	for sentAt := time.Now(); time.Since(sentAt) < healedWait; pause.For(ctx, healedEvery) {
		lost, err := client.Lost(ctx)
		if err != nil || len(lost) == 0 {
			return len(sent), err
		}
		if !slices.ContainsFunc(lost, func(hash title.Hash) bool { return !lacking[hash] }) {
			return len(sent), fmt.Errorf("%s has no good copy of %s: try another backup, or publish the titles again", dir, english.Plural(len(lost), "lost object", ""))
		}
		for _, hash := range slices.DeleteFunc(lost, func(hash title.Hash) bool { return sent[hash] || lacking[hash] }) {
			err := send(ctx, client, hash, saved, blobs)
			if hasNoCopy(err) {
				lacking[hash] = true
				continue
			}
			if err != nil {
				return len(sent), err
			}
			sent[hash], sentAt = true, time.Now()
		}
	}
	return len(sent), errors.New("the origin still lacks objects that it was sent: see roadside nodes")
}

// sendWrittenOff sends those of the blobs that the origin has written off which a backup has.
func sendWrittenOff(ctx context.Context, client *originapi.Client, saved blob.Store) (sent map[title.Hash]bool, err error) {
	snapshot, err := fetchSnapshot(ctx, client)
	if err != nil {
		return nil, err
	}
	writtenOff, err := catalogue.WrittenOffIn(snapshot.Records)
	if err != nil {
		return nil, err
	}
	sent = map[title.Hash]bool{}
	for _, digest := range writtenOff {
		err := send(ctx, client, digest, saved)
		if hasNoCopy(err) {
			continue
		}
		if err != nil {
			return sent, err
		}
		sent[digest] = true
	}
	return sent, nil
}

// send uploads an object from the first of a backup's stores that has not lost it.
func send(ctx context.Context, client *originapi.Client, hash title.Hash, stores ...blob.Store) (err error) {
	var data []byte
	for _, store := range stores {
		data, err = blob.ReadAll(store.Open(ctx, hash))
		if !hasNoCopy(err) {
			break
		}
	}
	if err == nil {
		err = client.Upload(ctx, []title.Object{{Hash: hash, Data: data}})
	}
	if err != nil {
		return fmt.Errorf("object %s: %w", hash, err)
	}
	return nil
}

// hasNoCopy reports a read which proves that the backup has no good copy.
func hasNoCopy(err error) bool { return blob.Lost(err) && !blob.MayPass(err) }

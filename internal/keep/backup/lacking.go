package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// Lacking names what a store lacks of a snapshot's current versions, a line for each. It reads no chunk.
func Lacking(ctx context.Context, snapshot originapi.Snapshot, titles blob.Store) (lines []string, err error) {
	versions, err := catalogue.VersionsIn(snapshot.Records)
	if err != nil {
		return nil, err
	}
	for _, manifest := range snapshot.Manifests {
		if !versions[manifest].Current {
			continue
		}
		what, err := lackOf(ctx, manifest, titles)
		if err != nil {
			return nil, err
		}
		if what != "" {
			lines = append(lines, fmt.Sprintf("%s of %q", what, versions[manifest].Title))
		}
	}
	slices.Sort(lines)
	return lines, nil
}

// lackOf gives "" for a version that is all there.
func lackOf(ctx context.Context, manifest title.Hash, titles blob.Store) (string, error) {
	encoded, err := blob.ReadAll(titles.Open(ctx, manifest))
	if blob.Lost(err) {
		return "the manifest", nil
	} else if err != nil {
		return "", err
	}
	m, err := title.Decode(encoded)
	if err != nil {
		return "", err
	}
	absent := 0
	for _, track := range m.Tracks {
		sizes, err := titles.Sizes(ctx, title.Hashes(track.Chunks))
		if err != nil {
			return "", err
		}
		absent += len(slices.DeleteFunc(sizes, func(size int64) bool { return size != blob.Absent }))
	}
	if absent == 0 {
		return "", nil
	}
	return english.Plural(absent, "chunk", ""), nil
}

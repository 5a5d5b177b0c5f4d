package catalogue

import (
	"errors"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// TitlesIn reads the titles among a snapshot's records.
func TitlesIn(records []originapi.Record) (Entries, error) {
	c := newLibrary(new(mirror), nil, nil)
	for _, record := range records {
		key := string(record.Key)
		err := errors.Join(c.titles.apply(key, record.Value, 0, false), c.tombstones.batches.apply(key, record.Value, 0, false))
		if err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Entries is the part of a Catalogue that says what has become of each title.
type Entries interface {
	Title(name string) originapi.Title
	Titles() ([]originapi.Title, <-chan struct{})
}

// LoadKeys lets CheckKeys go by a snapshot's records, in a catalogue that does not follow etcd.
func (c *Credentials) LoadKeys(records []originapi.Record) error {
	c.mirror.mu.Lock()
	defer c.mirror.mu.Unlock()
	for _, record := range records {
		err := c.keySteps.apply(string(record.Key), record.Value, 0, false)
		if err != nil {
			return err
		}
	}
	return nil
}

// Lasting gives a snapshot less the records that must not outlive a restore. In mid-upgrade, a node of an earlier
// release backs up those that it doesn't know.
func Lasting(snapshot originapi.Snapshot) originapi.Snapshot {
	c := New(nil, nil)
	snapshot.Records = slices.DeleteFunc(slices.Clone(snapshot.Records), func(r originapi.Record) bool { return c.passing(string(r.Key)) })
	return snapshot
}

// Version says whose a manifest is.
type Version struct {
	Title string
	// Current is false if the title's entry names another manifest.
	Current bool
}

// VersionsIn gives the versions among a snapshot's records, by their manifests.
func VersionsIn(records []originapi.Record) (map[title.Hash]Version, error) {
	entries, err := TitlesIn(records)
	if err != nil {
		return nil, err
	}
	found := map[title.Hash]Version{}
	versions := newTable("version", func(key string, v version, _ bool) {
		name, _, _ := strings.Cut(key, "\x00")
		found[v.Manifest] = Version{Title: name, Current: entries.Title(name).Manifest == v.Manifest}
	})
	for _, record := range records {
		err := versions.apply(string(record.Key), record.Value, 0, false)
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// Latest is the file of a backup's latest snapshot.
const Latest = "snapshot.cbor"

// keptDir has a copy of every snapshot that the backup has ever had. Their names begin with a number that counts them.
const keptDir = "snapshots"

// kept lists the snapshots in keptDir by their paths within the backup, newest first.
func kept(dir string) ([]string, error) {
	files, err := os.ReadDir(filepath.Join(dir, keptDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, file := range slices.Backward(files) {
		if numberOf(file.Name()) > 0 && strings.HasSuffix(file.Name(), ".cbor") {
			names = append(names, filepath.Join(keptDir, file.Name()))
		}
	}
	return names, nil
}

func numberOf(name string) int {
	digits, _, _ := strings.Cut(filepath.Base(name), "-")
	number, _ := strconv.Atoi(digits) // A file of somebody else's has none.
	return number
}

// keepLatest copies the latest snapshot into keptDir, unless it is there or has nothing to give.
func keepLatest(dir string, bundle *trust.Bundle) error {
	path := filepath.Join(dir, Latest)
	snapshot, err := readSaved(dir, Latest, bundle)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	names, err := kept(dir)
	if err != nil {
		return err
	}
	number := 1
	if len(names) > 0 {
		last, _ := durable.ReadFile(filepath.Join(dir, names[0]), mostSnapshotBytes) // One that can't be read is no copy.
		if bytes.Equal(last, data) {
			return nil
		}
		number = numberOf(names[0]) + 1
	}
	err = durable.MakeDir(filepath.Join(dir, keptDir))
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%08d-%s-era%d.cbor", number, info.ModTime().UTC().Format("20060102T150405Z"), snapshot.Era)
	return durable.WriteFile(filepath.Join(dir, keptDir, name), data, 0o600)
}

// newest gives the name and contents of the newest kept snapshot that is whole. The name is empty if there is none.
func newest(dir string, bundle *trust.Bundle) (string, originapi.Snapshot, error) {
	names, err := kept(dir)
	if err != nil {
		return "", originapi.Snapshot{}, err
	}
	for _, name := range names {
		snapshot, err := readSaved(dir, name, bundle)
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
			return name, snapshot, err
		}
	}
	return "", originapi.Snapshot{}, nil
}

var errFoundedAnew = errors.New("this origin was founded anew, as on an empty disk")

// CheckFollows refuses the snapshot of an origin that neither went on from an earlier snapshot nor was restored since.
func CheckFollows(earlier, snapshot originapi.Snapshot) error {
	if snapshot.Era < earlier.Era {
		return fmt.Errorf("it is of era %d, and this origin is in era %d", earlier.Era, snapshot.Era)
	}
	if earlier.Era > 0 && catalogue.LineageIn(earlier.Records) != catalogue.LineageIn(snapshot.Records) {
		return errFoundedAnew
	}
	if snapshot.Era > earlier.Era {
		return nil
	}
	if earlier.FoundedAt != 0 && snapshot.FoundedAt != 0 && earlier.FoundedAt != snapshot.FoundedAt {
		return errFoundedAnew
	}
	lacking, err := lackingTitles(snapshot, earlier, nil)
	if err != nil {
		return err
	} else if len(lacking) > 0 {
		return fmt.Errorf("this origin has lost %s", nameTitles(lacking))
	}
	undone, err := catalogue.UndoneIn(snapshot.Records, earlier.Records, nil)
	if undone.Any() {
		return errors.New("this origin has gone back in time, and lacks changes that are in the backup's audit log")
	}
	return err
}

// lackingTitles names the titles of another snapshot whose version there this one has neither kept, nor replaced or purged.
// ReadBlob is for catalogue.UndoneIn.
func lackingTitles(snapshot, other originapi.Snapshot, readBlob func(title.Hash) ([]byte, error)) (lacking []string, err error) {
	undone, err := catalogue.UndoneIn(snapshot.Records, other.Records, readBlob)
	if err != nil {
		return nil, err
	}
	has, err := catalogue.TitlesIn(snapshot.Records)
	if err != nil {
		return nil, err
	}
	had, err := catalogue.TitlesIn(other.Records)
	if err != nil {
		return nil, err
	}
	manifests := map[title.Hash]bool{}
	for _, digest := range snapshot.Manifests {
		manifests[digest] = true
	}
	earlier, _ := had.Titles()
	for _, before := range earlier {
		now := has.Title(before.Name)
		// After a restore, one number may have been given to two versions.
		otherBytes := now.Version == before.Version && now.State != originapi.Unknown && !manifests[before.Manifest]
		neverHad := !manifests[before.Manifest] && undone.MayHavePublished(before.Name)
		if now.Version < before.Version || otherBytes || neverHad {
			lacking = append(lacking, before.Name)
		}
	}
	return lacking, nil
}

// nameTitles keeps a list to a line or two.
func nameTitles(names []string) string {
	const mostNamed = 10
	if len(names) > mostNamed {
		return fmt.Sprintf("%q and %d more titles", names[:mostNamed], len(names)-mostNamed)
	}
	return fmt.Sprintf("%q", names)
}

// compareWithOthers notes which of a backup's snapshots hold titles that this one lacks. It names the newest for each title.
func (s *Snapshot) compareWithOthers(dir string, bundle *trust.Bundle) error {
	names, err := kept(dir)
	if err != nil {
		return err
	}
	named := map[string]bool{}
	for _, name := range append(names, Latest) {
		other, err := readSaved(dir, name, bundle)
		var lacking []string
		if err == nil {
			lacking, err = lackingTitles(s.Snapshot, other, nil)
		}
		if err != nil {
			s.Notes = append(s.Notes, fmt.Sprintf("another snapshot can't be read: %v", err))
			continue
		}
		s.LastEra = max(s.LastEra, other.Era)
		lacking = slices.DeleteFunc(lacking, func(title string) bool { return named[title] })
		for _, title := range lacking {
			named[title] = true
		}
		if len(lacking) > 0 {
			s.Notes = append(s.Notes, fullerNote(name, lacking))
		}
	}
	return nil
}

func fullerNote(name string, lacking []string) string {
	return fmt.Sprintf("another snapshot holds %s, which this one lacks: to have that one, restore with --snapshot %s", nameTitles(lacking), name)
}

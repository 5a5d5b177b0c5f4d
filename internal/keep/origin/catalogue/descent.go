package catalogue

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// Version numbers and revisions are given again after a rollback or a restore, but the random letters of an entry in
// the audit log are not. So one snapshot goes on from another only if it has the other's entries.

// Undone is what one snapshot's audit log has beyond another's.
type Undone struct {
	Actions []originapi.Action
	// More is set if that reaches into its archive.
	More bool
}

// Any reports whether there is anything.
func (u Undone) Any() bool { return len(u.Actions) > 0 || u.More }

// MayHavePublished reports whether a version of a title may be among it.
func (u Undone) MayHavePublished(name string) bool {
	return u.More || slices.ContainsFunc(u.Actions, func(action originapi.Action) bool {
		return action.What == "publish" && slices.Contains(action.Objects, name)
	})
}

// UndoneIn gives the actions in another snapshot's records that a snapshot lacks. For those that would be in its
// archive, it takes readPart to tell. Without that, they are taken to be there.
func UndoneIn(records, other []originapi.Record, readPart func(title.Hash) ([]byte, error)) (undone Undone, err error) {
	had, err := savedLogIn(other)
	if err != nil {
		return undone, err
	}
	log, err := savedLogIn(records)
	if err != nil {
		return undone, err
	}
	for id, record := range had.entries {
		if log.has(id, readPart) {
			continue
		}
		var action originapi.Action
		err = decodeValue(string(record.Key), record.Value, &action)
		if err != nil {
			return undone, err
		}
		undone.Actions = append(undone.Actions, action)
	}
	undone.More = len(had.parts) > 0 && !log.has(had.parts[len(had.parts)-1].Last, readPart)
	return undone, nil
}

// savedLog is the audit log of a snapshot.
type savedLog struct {
	// entries has those outside the archive by their IDs, and parts the archive in order.
	entries map[string]originapi.Record
	parts   []auditPart
	// letters has those of the entries, and of the parts that are in read.
	letters map[string]bool
	read    map[title.Hash]bool
}

func savedLogIn(records []originapi.Record) (*savedLog, error) {
	log := &savedLog{entries: map[string]originapi.Record{}, letters: map[string]bool{}, read: map[title.Hash]bool{}}
	archive := newAuditLog(new(mirror), nil)
	for _, record := range records {
		if id, isEntry := bytes.CutPrefix(record.Key, []byte(auditPrefix)); isEntry {
			log.entries[strings.TrimSuffix(string(id), unplaced)] = record
			log.letters[lettersOf(string(id))] = true
		}
		err := archive.auditParts.apply(string(record.Key), record.Value, 0, false)
		if err != nil {
			return nil, err
		}
	}
	log.parts = archive.partsAfter("", time.Time{})
	return log, nil
}

// has is false for the entries of a part that can't be read.
func (l *savedLog) has(id string, readPart func(title.Hash) ([]byte, error)) bool {
	place := slices.IndexFunc(l.parts, func(part auditPart) bool { return id <= part.Last })
	if place >= 0 && readPart == nil {
		return true
	}
	if place >= 0 && !l.read[l.parts[place].Blob] {
		l.read[l.parts[place].Blob] = true
		packed, _ := readPart(l.parts[place].Blob)
		actions, _ := unpack(packed)
		for _, action := range actions {
			l.letters[lettersOf(action.ID)] = true
		}
	}
	return l.letters[lettersOf(id)]
}

package withhold

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Up to aa21c153, a daemon kept its revocations and its purges in files of their own. A folder that has no list yet
// assumes what those say, and loses them at its first save.

const revocationsFile, purgesFile = "revocations", "purges"

// revocationsMarks say that the revocations are incomplete: the first on a device, and the second on an origin node.
var revocationsMarks = []string{revocationsFile + ".behind", revocationsFile + ".outdated"}

func removeEarlierRelease(dir string) {
	for _, name := range append([]string{revocationsFile, revocationsFile + ".copy", purgesFile}, revocationsMarks...) {
		_ = os.Remove(filepath.Join(dir, name)) // One that is left is never read again.
	}
}

// loadEarlierRelease gives the damage that it has found.
func (h *Holder) loadEarlierRelease() (damage error) {
	isSound := false
	for _, name := range []string{revocationsFile, revocationsFile + ".copy"} {
		err := h.loadEarlier(name, h.assumeRevocations)
		isSound = isSound || err == nil
		if !errors.Is(err, fs.ErrNotExist) {
			damage = errors.Join(damage, err)
		}
	}
	if isSound {
		damage, h.wasSaved = nil, true
	}
	for _, mark := range revocationsMarks {
		if _, err := os.Stat(filepath.Join(h.config.Dir, mark)); err == nil {
			damage = errors.Join(damage, errBehind)
		}
	}
	err := h.loadEarlier(purgesFile, h.assumePurges)
	if errors.Is(err, fs.ErrNotExist) {
		return damage
	}
	return errors.Join(damage, err)
}

func (h *Holder) loadEarlier(name string, assume func([]byte) error) error {
	path := filepath.Join(h.config.Dir, name)
	content, err := diskcall.ReadRequired(path)
	if err == nil {
		err = assume(content)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (h *Holder) assumePurges(content []byte) error {
	var saved struct {
		Lineage string
		Purges  []originapi.Purge
	}
	err := fleetapi.Unpack(content, &saved)
	if err != nil {
		return err
	}
	if saved.Lineage != "" {
		h.state.Cluster, h.state.Credential = withheld.ClusterOf(saved.Lineage), h.config.Credential
		h.list.Keep(h.state.Cluster)
	}
	byEra := map[uint32][]withheld.Entry{}
	for _, purge := range saved.Purges {
		byEra[purge.Era] = append(byEra[purge.Era], withheld.Purged(purge.Track, purge.Era))
	}
	for era, entries := range byEra {
		h.assume(era, entries)
	}
	return nil
}

func (h *Holder) assumeRevocations(content []byte) error {
	bundle := h.config.Bundle.WithRetired()
	lists, err := decodeRevocations(bundle, content)
	if err != nil {
		return err
	}
	for i, list := range lists {
		signed, _, err := bundle.SignedPart(list)
		if err != nil {
			return err
		}
		if len(signed.Only) >= len(list.Only) { // Otherwise it is from before lists were sealed, and has more than its notice.
			lists[i] = signed
		}
	}
	for _, list := range lists {
		h.assume(list.Version.Era, EntriesOf(list))
	}
	return nil
}

// EntriesOf gives what a list of revocations in the earlier form says.
func EntriesOf(list *trust.RevocationList) (entries []withheld.Entry) {
	for subject, serial := range list.Only {
		since := withheld.Stamp{Era: list.Since[subject].Era, Count: list.Since[subject].Revision}
		entries = append(entries, withheld.Entry{Key: withheld.Key{Kind: withheld.Credential, Subject: subject}, Serial: serial, Since: since})
	}
	return entries
}

// decodeRevocations reads each form that the file has had: a device's sequence of packed lists, an access point's one
// packed list, a tablet's one notice, and an origin node's one plain list. That has no checksum, so only its seal shows damage.
func decodeRevocations(bundle *trust.Bundle, content []byte) (lists []*trust.RevocationList, err error) {
	var notice trust.Signed
	if wire.CBOR.Unmarshal(content, &notice) == nil && notice.Signature != nil {
		return []*trust.RevocationList{{Notice: notice}}, nil
	}
	plain := new(trust.RevocationList)
	if wire.CBOR.Unmarshal(content, plain) == nil {
		return []*trust.RevocationList{plain}, bundle.CheckSeal(plain)
	}
	records, err := wire.Sequence[[]byte](content)
	if err != nil || len(records) == 0 {
		records = [][]byte{content}
	}
	for _, packed := range records {
		list := new(trust.RevocationList)
		err = fleetapi.Unpack(packed, list)
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, nil
}

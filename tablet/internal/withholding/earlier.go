package withholding

import (
	"bytes"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// Up to aa21c153, the spool had its own revocation and the purges of its views in these files, each with a twin.
// They are only read, and deleted once they have nothing more to say.
const (
	BanFile    = "ban"
	PurgesFile = "purged"
)

// earlierFiles is what the origin had told the tablet before there was a list.
type earlierFiles struct {
	spool *spool.Store
	ban   bool
	// purges goes by a title's spelling. The list may lack these, since the origin then forgot a purge after a day.
	purges map[string]earlierPurge
}

type earlierPurge struct {
	// Version is the last that was purged. So were all from before the era LostBefore, and none in Revived.
	Version    uint64                `cbor:"1,keyasint"`
	Revived    map[title.Hash]uint64 `cbor:"4,keyasint,omitempty"`
	LostBefore uint32                `cbor:"5,keyasint,omitempty"`
}

func recallEarlierFiles(s *spool.Store, bundle *trust.Bundle) *earlierFiles {
	type savedBan struct {
		Holds bool   `cbor:"1,keyasint"`
		Key   []byte `cbor:"2,keyasint"`
	}
	ban := spool.RecallTwins[savedBan](s, BanFile)
	e := &earlierFiles{spool: s, purges: spool.RecallTwins[map[string]earlierPurge](s, PurgesFile)}
	e.ban = ban.Holds && bytes.Equal(ban.Key, bundle.ShownKey())
	return e
}

// isBanned leaves the last word to a list that has come whole.
func (e *earlierFiles) isBanned(list withheld.Version) bool {
	return e.ban && list == withheld.Version{}
}

// isPurged takes a saved view's version, and the look-up by which it began. That is zero if it has none.
func (e *earlierFiles) isPurged(version *edition.Edition, begun originapi.Lookup) bool {
	word, isKnown := e.purges[title.Spelling(version.Name)]
	_, isRevived := word.Revived[version.Digest]
	isCovered := version.Version <= word.Version || begun.Name != "" && begun.Era < word.LostBefore
	return isKnown && !isRevived && isCovered && begun.List == withheld.Version{}
}

// tidy deletes the files that a start has found to be of no more use. It takes the saved list's version, and the saved views' passes.
func (e *earlierFiles) tidy(list withheld.Version, passes []originapi.Pass, bundle *trust.Bundle) {
	isEarlier := func(pass originapi.Pass) bool {
		begun, _ := pass.Verify(bundle.WithRetired())
		return begun.List == withheld.Version{}
	}
	if e.ban && !e.isBanned(list) {
		_ = e.spool.RemoveTwins(BanFile) // The next start tries again.
	}
	if e.purges != nil && !slices.ContainsFunc(passes, isEarlier) {
		_ = e.spool.RemoveTwins(PurgesFile)
	}
}

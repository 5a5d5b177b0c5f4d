package origin

import (
	"context"
	"net/http"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// A publisher may read any manifest, and a chunk goes to whoever may watch any title that names it. So a publisher may
// bring a chunk of an embargoed title into another only by sending its bytes, which shows that it had them already.

const (
	pathPossession = "/peer/v1/possession"
	// sentChunks are remembered, which is ten minutes of a night's release, or forty films.
	sentChunks = 1 << 18
	// possessionWait bounds the wait for the other nodes. What they don't vouch for is only sent again.
	possessionWait = 2 * time.Second
)

type publishersChunk struct {
	publisher string
	hash      title.Hash
}

// possessions is what this node has been sent by publishers, and what it is to ask them for.
type possessions struct {
	sent, owed *lru.Cache[publishersChunk, struct{}]
}

// possessionQuestion asks which of some chunks a publisher has not sent.
type possessionQuestion struct {
	Publisher string
	Hashes    []title.Hash
}

func newPossessions() *possessions {
	p := new(possessions)
	p.sent, _ = lru.New[publishersChunk, struct{}](sentChunks) // The size is valid.
	p.owed, _ = lru.New[publishersChunk, struct{}](sentChunks)
	return p
}

// publisherOf is false for an operator, who may read any chunk.
func publisherOf(r *http.Request) (name string, isPublisher bool) {
	caller, _ := trust.Peer(r.TLS)
	return caller.Name, caller.Role == trust.RolePublisher
}

// noteUpload takes objects that have been checked against their hashes.
func (p *possessions) noteUpload(r *http.Request, objects []title.Object) {
	publisher, isPublisher := publisherOf(r)
	if !isPublisher {
		return
	}
	for _, object := range objects {
		p.sent.Add(publishersChunk{publisher, object.Hash}, struct{}{})
	}
}

// takeOwed reports, once, that a commit of the caller's was refused for want of a chunk.
func (p *possessions) takeOwed(r *http.Request, hash title.Hash) bool {
	publisher, isPublisher := publisherOf(r)
	return isPublisher && p.owed.Remove(publishersChunk{publisher, hash})
}

func (p *possessions) unsent(publisher string, hashes []title.Hash) []title.Hash {
	return slices.DeleteFunc(slices.Clone(hashes), func(hash title.Hash) bool {
		_, wasSent := p.sent.Get(publishersChunk{publisher, hash})
		return wasSent
	})
}

// serveUnsent also notes them as owed, since the publisher may ask any node what is missing.
func (p *possessions) serveUnsent(_ *http.Request, asked possessionQuestion) ([]title.Hash, error) {
	unsent := p.unsent(asked.Publisher, asked.Hashes)
	for _, hash := range unsent {
		p.owed.Add(publishersChunk{asked.Publisher, hash}, struct{}{})
	}
	return unsent, nil
}

// checkPossession gives a 424 if a publisher has yet to send chunks that its draft takes from an embargoed title.
func (p *publisher) checkPossession(r *http.Request, draft *title.Manifest) error {
	publisher, isPublisher := publisherOf(r)
	if !isPublisher {
		return nil
	}
	unsent := p.possessions.unsent(publisher, title.Hashes(chunksOf(draft.Tracks)))
	taken := p.takenFromEmbargoed(r.Context(), draft.Name, unsent)
	if len(taken) == 0 {
		return nil
	}
	owed := p.sentToNoNode(r, possessionQuestion{Publisher: publisher, Hashes: taken})
	if len(owed) == 0 {
		return nil
	}
	return wire.Errorf(http.StatusFailedDependency, "%d chunks of %q may be those of a title under embargo, so a publisher must upload them itself", len(owed), draft.Name)
}

// takenFromEmbargoed picks the chunks that an embargoed title has, and the named one has not. In doubt, it picks all.
func (p *publisher) takenFromEmbargoed(ctx context.Context, name string, hashes []title.Hash) []title.Hash {
	own, embargoed := p.catalogue.Library.Manifests(name, p.clock.read().earliest)
	if len(hashes) == 0 || len(embargoed) == 0 {
		return nil
	}
	search := p.outlines.Search(hashes)
	for _, manifest := range own {
		_ = search.In(ctx, manifest) // One that is lost vouches for nothing.
	}
	isOwn := setOf(search.Found)
	for _, manifest := range embargoed {
		err := search.In(ctx, manifest)
		if err != nil {
			return slices.DeleteFunc(hashes, func(hash title.Hash) bool { return isOwn[hash] })
		}
		wire.Progress(ctx)
	}
	return search.Found[len(isOwn):]
}

func (p *publisher) sentToNoNode(r *http.Request, asked possessionQuestion) []title.Hash {
	ctx, cancel := context.WithTimeout(r.Context(), possessionWait)
	defer cancel()
	answers := peer.Ask(p.group.Others(), func(node peer.Peer) ([]title.Hash, error) {
		return peer.Call[[]title.Hash](ctx, p.group, node, pathPossession, asked)
	})
	owed, _ := p.possessions.serveUnsent(r, asked)
	for range p.group.Others() {
		answer := <-answers
		if answer.Err != nil {
			continue
		}
		isUnsent := setOf(answer.Value)
		owed = slices.DeleteFunc(owed, func(hash title.Hash) bool { return !isUnsent[hash] })
	}
	return owed
}

package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// A tablet asks once for each track that it plays: on joining, after a seek, and twice a minute.
	// The burst lets the largest question through beside a passenger's browsing.
	guideWorkPerSecond, guideWorkBurst = 1, 2 * guide.MaxWork
)

// guide passes a tablet's question to the origin. It is encoded afresh, so nothing else that the tablet
// sent goes with it. A failure says nothing of the backhaul, since an origin may shed guides alone.
func (e *errands) guide(w http.ResponseWriter, r *http.Request) error {
	var ask guide.Ask
	err := wire.CBOR.Read(r, guide.MaxAskBytes, &ask)
	if err != nil {
		return err
	}
	err = ask.Check()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	c, open := e.contacts.of(r)
	if !open || !c.guides.AllowN(time.Now(), ask.Work()) {
		return wire.Errorf(http.StatusTooManyRequests, "a tablet may ask for about one guide a second")
	}
	answer, err := e.askOrigin(r.Context(), &ask)
	if err != nil {
		return passedOn(err)
	}
	wire.CBOR.WriteEncoded(w, answer)
	return nil
}

func (e *errands) askOrigin(ctx context.Context, ask *guide.Ask) ([]byte, error) {
	if !e.upstream.backhaul.up() {
		return nil, errNoBackhaul
	}
	ctx, cancel := context.WithTimeout(ctx, originapi.GuideWait)
	defer cancel()
	err := e.guides.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer e.guides.Leave()
	if control := e.upstream.agent.Load(); control != nil {
		return control.Guide(ctx, ask)
	}
	return e.upstream.origin.Guide(ctx, ask)
}

package apapi

import (
	"context"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// afterFormat spells a version in the parameter "after" of PathRevocations.
const afterFormat = "%d.%d"

// MaxNoticeBytes has room for the revocation of every access point in a city.
const MaxNoticeBytes = 2 << 20

// Notices is an access point's store of what the origin has signed about revoked ones.
type Notices interface {
	// Notices gives what a tablet with some version lacks, in order.
	Notices(has trust.ListVersion) []trust.Signed
}

// ServeRevocations answers with a sequence of CBOR notices: those after a version.
func ServeRevocations(store Notices) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		notices, err := noticesAfter(store, r.URL.Query().Get("after"))
		if err != nil {
			return err
		}
		var body []byte
		for _, notice := range notices {
			encoded, err := wire.CBOR.Marshal(notice)
			if err != nil {
				return err
			}
			body = append(body, encoded...)
		}
		wire.CBOR.WriteEncoded(w, body)
		return nil
	}
}

func noticesAfter(store Notices, after string) ([]trust.Signed, error) {
	var has trust.ListVersion
	_, err := fmt.Sscanf(after, afterFormat, &has.Era, &has.Revision)
	if err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "after must be ERA.REVISION, not %.40q", after)
	}
	return store.Notices(has), nil
}

// Revocations gives what follows a version of the list of revoked access points, in order. Each has only its
// Notice, which the caller must check.
func (c *Client) Revocations(ctx context.Context, has trust.ListVersion) (lists []*trust.RevocationList, err error) {
	body, err := c.read(ctx, http.MethodGet, PathRevocations+"?after="+fmt.Sprintf(afterFormat, has.Era, has.Revision), nil, maxAnswerBytes)
	if err != nil {
		return nil, err
	}
	notices, err := wire.Sequence[trust.Signed](body)
	for _, notice := range notices {
		lists = append(lists, &trust.RevocationList{Notice: notice})
	}
	return lists, err
}

// Reinstate has the access point hand the origin a notice from before it was restored.
func (c *Client) Reinstate(ctx context.Context, list *trust.RevocationList) error {
	return c.post(ctx, originapi.PathReinstate, list.Notice, &struct{}{}, MaxRequestBytes)
}

// TellRevocations gives the access point the notices that its Welcome has asked for, in order.
func (c *Client) TellRevocations(ctx context.Context, notices []trust.Signed) error {
	for _, notice := range notices { // What a short contact leaves over, the next tablet brings.
		err := c.post(ctx, PathRevocations, notice, &struct{}{}, MaxRequestBytes)
		if err != nil {
			return err
		}
	}
	return nil
}

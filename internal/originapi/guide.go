package originapi

import (
	"context"
	"net"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/wire"
)

// GuideWait is how long a guide may take, there and back. A later one is of little use in a short contact.
const GuideWait = time.Second

// Guide asks any node about the road ahead, and gives the encoded guide.Answer.
func (c *Client) Guide(ctx context.Context, ask *guide.Ask) ([]byte, error) {
	body, err := wire.CBOR.Marshal(ask)
	if err != nil {
		return nil, err
	}
	return c.read(ctx, Request{Method: http.MethodPost, Path: PathGuide, Body: net.Buffers{body}}, ask.MaxAnswerBytes(), nil)
}

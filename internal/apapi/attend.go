package apapi

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/pause"
)

// heartbeat is how soon a tablet on a gateway notices that the Wi-Fi has moved on.
const heartbeat = 300 * time.Millisecond

// Attend keeps in touch with the access point until ctx ends. It calls greet when a hello is due, which must not wait.
func (c *Client) Attend(ctx context.Context, greet func()) {
	for pause.For(ctx, heartbeat) {
		greet()
	}
}

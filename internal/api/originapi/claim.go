package originapi

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// Paths for publishers that share a list.
const (
	PathClaim   = "/v1/title/claim"   // POST Claim
	PathUnclaim = "/v1/title/unclaim" // POST Claim
)

// ClaimLife is how long a claim lasts unless it is made again. It outlasts an election, and is what a
// publisher that dies costs the others.
const ClaimLife = 15 * time.Second

// Claim asks to be the one who publishes a title. It only spares others the same work: a commit needs none.
type Claim struct {
	Name string `json:"name" wire:"required"`
	// Holder is the publisher's own name for itself, which no other has.
	Holder string `json:"holder" wire:"required"`
	// Stamp, if it is set and is the title's, makes the claim needless.
	Stamp title.Hash `json:"stamp,omitzero"`
}

// TitleName gives that of the title which is claimed.
func (c Claim) TitleName() string { return c.Name }

// Claimed answers a Claim.
type Claimed struct {
	// Holder has the claim now. It is empty if the title is live under the stamp, with its chunks on a majority.
	Holder string `json:"holder"`
	Title  Title  `json:"title"`
}

// Claim makes a claim, or renews one, unless another publisher has it.
func (c *Client) Claim(ctx context.Context, claim Claim) (answer Claimed, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodPost, PathClaim, claim, &answer)
	return answer, err
}

// Unclaim ends a claim, if its holder still has it.
func (c *Client) Unclaim(ctx context.Context, claim Claim) error {
	return c.Call(ctx, wire.JSON, http.MethodPost, PathUnclaim, claim, nil)
}

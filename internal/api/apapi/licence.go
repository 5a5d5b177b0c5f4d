package apapi

import (
	"context"

	"velmora.example/roadside.git/internal/api/licence"
)

// AskLicence sends a player's request through the access point to its licence server.
func (c *Client) AskLicence(ctx context.Context, request licence.Request) (answer licence.Answer, err error) {
	err = c.post(ctx, licence.Path, request, &answer, licence.MaxBytes)
	if err != nil {
		return answer, err
	}
	return answer, answer.Check()
}

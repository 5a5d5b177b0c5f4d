package originapi

import (
	"context"
	"net"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// PathDownload takes a POST of chunks' hashes from an operator, and answers with a batch of those that can be read now.
const PathDownload = "/v1/download"

// Download fetches and checks many chunks in one request. It leaves out those that it could not get: Chunk says why.
func (c *Client) Download(ctx context.Context, hashes []title.Hash) map[title.Hash][]byte {
	body, _ := wire.JSON.Marshal(hashes) // Hashes always encode.
	answer, err := c.Do(ctx, Request{Method: http.MethodPost, Path: PathDownload, Body: net.Buffers{body}, Header: http.Header{"Content-Type": {wire.JSON.Type}}})
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	chunks := map[title.Hash][]byte{}
	for range len(hashes) + 1 { // Reaching the end frees the connection.
		object, err := title.ReadObject(answer.Body)
		if err != nil {
			break
		}
		chunks[object.Hash] = object.Data
	}
	return chunks
}

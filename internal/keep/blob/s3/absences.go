package s3

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"
)

const mostErrorBytes = 64 << 10

// ownAbsences is a transport on which only the bucket itself can say that an object is gone. The client takes any
// 404 for that word, even the page of a gateway that has lost its route. It asks again after a 502.
type ownAbsences struct{ http.RoundTripper }

func (o ownAbsences) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := o.RoundTripper.RoundTrip(r)
	readsObject := r.Method == http.MethodGet && r.URL.RawQuery == ""
	if err != nil || !readsObject || answer.StatusCode != http.StatusNotFound {
		return answer, err
	}
	body := answer.Body
	defer body.Close()
	said, err := io.ReadAll(io.LimitReader(body, mostErrorBytes))
	if err != nil {
		return nil, err
	}
	answer.Body = io.NopCloser(bytes.NewReader(said))
	if xml.Unmarshal(said, new(minio.ErrorResponse)) != nil {
		answer.StatusCode, answer.Status = http.StatusBadGateway, "a 404 that is not the bucket's own"
	}
	return answer, nil
}

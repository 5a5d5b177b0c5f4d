package s3_test

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/media/title"
)

func TestConformance(t *testing.T) {
	config, client := blobtest.Seaweed(t)
	blobtest.Run(t, func(t *testing.T) blobtest.Subject {
		folder := rand.Text()
		return blobtest.Subject{
			Open: func() blob.Store {
				store, err := s3.Open(t.Context(), config, folder)
				require.NoError(t, err)
				return store
			},
			Damage: func(object title.Object) {
				short := bytes.NewReader(object.Data[1:])
				_, err := client.PutObject(t.Context(), blobtest.Bucket, "v1/"+folder+"/"+object.Hash.String(), short, short.Size(), minio.PutObjectOptions{})
				require.NoError(t, err)
			},
		}
	})

	for want, bad := range map[string]s3.Config{
		"does not exist":         {URL: config.URL + "-other", AccessKey: config.AccessKey, SecretKey: config.SecretKey},
		"can't reach the bucket": {URL: config.URL, AccessKey: config.AccessKey, SecretKey: "mistyped"},
		"is not of the form":     {URL: "s3://bucket"},
	} {
		_, err := s3.Open(t.Context(), bad, "titles")
		require.ErrorContains(t, err, want)
	}
}

func TestTheSessionTokenIsSent(t *testing.T) {
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Security-Token") != "token" {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer bucket.Close()
	config := s3.Config{URL: bucket.URL + "/bucket", Region: "local", AccessKey: "temporary", SecretKey: "secret"}
	_, err := s3.Open(t.Context(), config, "titles")
	require.ErrorContains(t, err, "can't reach the bucket")
	config.SessionToken = "token"
	_, err = s3.Open(t.Context(), config, "titles")
	require.NoError(t, err)
}

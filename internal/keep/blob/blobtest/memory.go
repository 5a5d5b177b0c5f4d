package blobtest

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/keep/blob/s3"
)

// MemoryBucket is as much of S3 as package s3 uses, for tests that need faults more than a real server.
type MemoryBucket struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// NewMemoryBucket makes an empty one.
func NewMemoryBucket() *MemoryBucket { return &MemoryBucket{objects: map[string][]byte{}} }

// Keys lists those that begin with a prefix.
func (b *MemoryBucket) Keys(prefix string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// Set writes an object, or with nil deletes it.
func (b *MemoryBucket) Set(key string, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects[key] = data; data == nil {
		delete(b.objects, key)
	}
}

func (b *MemoryBucket) serve(w http.ResponseWriter, r *http.Request) {
	key := strings.TrimPrefix(r.URL.Path, "/"+Bucket+"/")
	b.mu.Lock()
	data, exists := b.objects[key]
	b.mu.Unlock()
	w.Header().Set("ETag", `"0"`)
	switch {
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range b.Keys(r.URL.Query().Get("prefix")) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodPut:
		data, err := io.ReadAll(r.Body)
		if err == nil {
			b.Set(key, data)
		}
	case r.Method == http.MethodDelete:
		b.Set(key, nil)
		w.WriteHeader(http.StatusNoContent)
	case exists:
		http.ServeContent(w, r, "", time.Unix(1, 0), strings.NewReader(string(data)))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

// Door is one way to a bucket.
type Door struct {
	Config *s3.Config
	hook   atomic.Pointer[func(*http.Request) int]
}

// Hook has a function see each request first. It may wait, and may give a status to answer with, or else 0.
func (d *Door) Hook(hook func(*http.Request) int) { d.hook.Store(&hook) }

// Door serves the bucket on loopback until the test ends.
func (b *MemoryBucket) Door(t testing.TB) *Door {
	d := &Door{}
	d.Hook(func(*http.Request) int { return 0 })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status := (*d.hook.Load())(r)
		if status != 0 {
			w.WriteHeader(status)
			return
		}
		b.serve(w, r)
	}))
	t.Cleanup(server.Close)
	d.Config = &s3.Config{URL: server.URL + "/" + Bucket, Region: "local", AccessKey: "key", SecretKey: "secret"}
	return d
}

package blobtest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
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
	// written has the times that listings give. Any other object is old.
	written sync.Map
}

// NewMemoryBucket makes an empty one.
func NewMemoryBucket() *MemoryBucket { return &MemoryBucket{objects: map[string][]byte{}} }

// Keys lists those that begin with a prefix.
func (b *MemoryBucket) Keys(prefix string) (keys []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key := range b.objects {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// Get gives a copy of an object, or nil.
func (b *MemoryBucket) Get(key string) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.objects[key])
}

// Set writes an object, or with nil deletes it.
func (b *MemoryBucket) Set(key string, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects[key] = data; data == nil {
		delete(b.objects, key)
	}
}

// SetWritten sets the time of a key in listings.
func (b *MemoryBucket) SetWritten(key string, at time.Time) { b.written.Store(key, at) }

func (b *MemoryBucket) serve(w http.ResponseWriter, r *http.Request) {
	key := strings.TrimPrefix(r.URL.Path, "/"+Bucket+"/")
	b.mu.Lock()
	data, exists := b.objects[key]
	b.mu.Unlock()
	w.Header().Set("ETag", `"0"`)
	switch {
	case key == "":
		b.list(w, r.URL.Query())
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

func (b *MemoryBucket) list(w io.Writer, query url.Values) {
	after := query.Get("start-after")
	keys := slices.DeleteFunc(b.Keys(query.Get("prefix")), func(key string) bool { return key <= after })
	fmt.Fprint(w, "<ListBucketResult>")
	for _, key := range keys {
		written, _ := b.written.LoadOrStore(key, time.Unix(1, 0))
		fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>",
			key, len(b.Get(key)), written.(time.Time).Format(time.RFC3339Nano))
	}
	fmt.Fprint(w, "</ListBucketResult>")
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

package tablet

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path"
	"sort"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// contentTypes has no type that a browser would run: a package's files are only ever media.
var contentTypes = map[string]string{
	".m3u8": "application/vnd.apple.mpegurl", ".m3u": "application/vnd.apple.mpegurl",
	".ts": "video/mp2t", ".mp4": "video/mp4", ".m4s": "video/mp4", ".m4v": "video/mp4",
	".m4a": "audio/mp4", ".aac": "audio/aac", ".mp3": "audio/mpeg", ".vtt": "text/vtt", ".webvtt": "text/vtt",
}

func contentTypeOf(name string) string {
	return cmp.Or(contentTypes[strings.ToLower(path.Ext(name))], wire.TypeBytes)
}

// serveFile answers with a file of the view's package, or the range of it that was asked for.
func serveFile(w http.ResponseWriter, r *http.Request, view *View, file *title.File) error {
	body := &trickle{ResponseWriter: w, ctx: r.Context()}
	content := &fileReader{parts: file.Parts, loaded: -1, chunk: func(p title.Part) ([]byte, error) {
		err := wire.Hold(r.Context(), view.edition.PartSize(p))
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(r.Context(), chunkTimeout)
		defer cancel()
		f, playerChooses := view.feedOf(int(p.Track)), view.edition.mixed() != nil
		b, handed, err := f.serve(ctx, p.Index, playerChooses)
		if err == nil && playerChooses {
			body.byteTime = f.byteTime(handed)
		}
		return b, err
	}}
	var size int64
	for _, part := range file.Parts {
		size += view.edition.PartSize(part)
		content.ends = append(content.ends, size)
	}
	w.Header().Set("Content-Type", contentTypeOf(file.Path))
	if strings.Contains(r.Header.Get("Range"), ",") { // no player asks for several ranges at once
		r.Header.Del("Range")
	}

	answer := &lateHeader{ResponseWriter: body, prompt: opensAhead(r)}
	http.ServeContent(answer, r, "", time.Time{}, io.NewSectionReader(content, 0, size))
	switch {
	case content.err == nil:
		answer.send()
	case errors.Is(content.err, context.Canceled):
	case answer.sent: // the server closes the connection, so a short body can't pass for a whole one
		slog.Warn("cutting a player's download short", "file", file.Path, "error", content.err)
	default:
		w.Header().Del("Content-Length")
		w.Header().Del("Content-Range")
		return wire.Errorf(http.StatusServiceUnavailable, "%v", content.err)
	}
	return nil
}

// fileReader reads a file's parts, and waits for each chunk when it gets to it.
type fileReader struct {
	parts []title.Part
	ends  []int64
	chunk func(title.Part) ([]byte, error)

	loaded int
	bytes  []byte
	err    error
}

// ReadAt stops at the end of a part, so that bytes in hand never wait for the next chunk. Its one
// caller, a SectionReader, passes a short read on as it is.
func (f *fileReader) ReadAt(into []byte, offset int64) (int, error) {
	i := sort.Search(len(f.ends), func(i int) bool { return f.ends[i] > offset })
	if i != f.loaded {
		if f.bytes, f.loaded = f.parts[i].Inline, i; len(f.bytes) == 0 {
			f.bytes, f.err = f.chunk(f.parts[i])
		}
	}
	if f.err != nil {
		return 0, f.err
	}
	return copy(into, f.bytes[int64(len(f.bytes))-(f.ends[i]-offset):]), nil
}

// opensAhead reports ffmpeg, and so mpv, by a header that it always sends. It waits for the next chunk's
// header before it reads the chunk in hand, and makes no use of an error's status.
func opensAhead(r *http.Request) bool { return r.Header.Get("Icy-MetaData") != "" }

// lateHeader holds the status back until the first byte of the body, so that a chunk that can't be
// had is still answered with an error. If it is prompt, it sends the status at once instead.
type lateHeader struct {
	http.ResponseWriter
	status       int
	prompt, sent bool
}

func (w *lateHeader) WriteHeader(status int) {
	w.status = status
	if w.prompt {
		w.send()
		_ = http.NewResponseController(w.ResponseWriter).Flush() // It fails only if the player has gone.
	}
}

func (w *lateHeader) Write(b []byte) (int, error) {
	w.send()
	n, err := w.ResponseWriter.Write(b)
	if err == nil {
		err = http.NewResponseController(w.ResponseWriter).Flush()
	}
	return n, err
}

func (w *lateHeader) send() {
	if !w.sent {
		w.sent = true
		w.ResponseWriter.WriteHeader(w.status)
	}
}

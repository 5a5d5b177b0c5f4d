package server

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"sort"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
)

const typeTransportStream, typeMP4 = "video/mp2t", "video/mp4"

// contentTypes has no type that a browser would run: a package's files are only ever media.
var contentTypes = map[string]string{
	".m3u8": "application/vnd.apple.mpegurl", ".m3u": "application/vnd.apple.mpegurl",
	".ts": typeTransportStream, ".mp4": typeMP4, ".m4s": typeMP4, ".m4v": typeMP4,
	".m4a": "audio/mp4", ".aac": "audio/aac", ".mp3": "audio/mpeg", ".vtt": "text/vtt", ".webvtt": "text/vtt",
}

func contentTypeOf(name string) string {
	return cmp.Or(contentTypes[strings.ToLower(path.Ext(name))], wire.TypeBytes)
}

// isForWhole reports a request without a range, or with the one by which ffmpeg asks for a whole file.
func isForWhole(r *http.Request) bool {
	asked := r.Header.Get("Range")
	return asked == "" || isFFmpeg(r) && asked == "bytes=0-"
}

// serveFile answers with a file of the view's package, or the range of it that was asked for.
func serveFile(w http.ResponseWriter, r *http.Request, view *hlsView, file *title.File) error {
	if strings.Contains(r.Header.Get("Range"), ",") { // no player asks for several ranges at once
		r.Header.Del("Range")
	}
	if err := view.refusePurged(); err != nil && !slices.ContainsFunc(file.Parts, func(p title.Part) bool { return len(p.Inline) == 0 }) {
		return err
	}
	answer := newReply(w, r, view.edition.HasVariants())
	isPreview := view.edition.IsPreview(r.Header.Get("Range"), file)
	if !isPreview {
		answer.body = view.bodyOf(file)
	}
	wholeBody := len(file.Parts) == 1 && isForWhole(r)
	content := &fileReader{parts: file.Parts, loaded: -1, chunk: func(p title.Part) (*io.SectionReader, error) {
		view.parcel.Empty()
		if isPreview {
			return view.preview(r.Context(), p)
		}
		b, _, err := answer.await(view.feed(int(p.Track)), p.Index, wholeBody)
		if err != nil {
			return nil, err
		}
		return answer.pack(b), nil
	}}
	if answer.body != nil && r.Method != http.MethodHead && !wholeBody {
		content.parts = slices.Concat(fillerParts(view.feed(int(file.Parts[0].Track)), file.Parts[0].Index, answer.body), file.Parts)
	}
	var size int64
	for _, part := range content.parts {
		size += view.edition.PartSize(part)
		content.ends = append(content.ends, size)
	}
	w.Header().Set("Content-Type", contentTypeOf(file.Path))
	http.ServeContent(answer, r, "", time.Time{}, io.NewSectionReader(content, 0, size))
	return answer.end(content.err)
}

func (v *hlsView) preview(ctx context.Context, p title.Part) (*io.SectionReader, error) {
	err := v.parcel.AwaitRoom(ctx, v.edition.PartSize(p))
	if err != nil {
		return nil, err
	}
	b, err := v.Preview(ctx, p)
	if err != nil {
		return nil, err
	}
	return v.parcel.Fill(b, func([]byte) {}, func(*os.File) {}), nil
}

// bodyOf gives nil unless the file is one chunk that may get filler.
func (v *hlsView) bodyOf(file *title.File) *seat.Body {
	if len(file.Parts) != 1 || len(file.Parts[0].Inline) > 0 {
		return nil
	}
	f, index := v.feed(int(file.Parts[0].Track)), file.Parts[0].Index
	if f.filler(index) == nil {
		return nil
	}
	return f.body(index, nil)
}

// fillerParts ends the filler of a published chunk and gives it, since an answer to a range states the whole's length.
func fillerParts(f *hlsFeed, index int32, b *seat.Body) []title.Part {
	b.EndFiller()
	return slices.Repeat([]title.Part{{Inline: f.filler(index)}}, b.Fillers())
}

// fileReader reads a file's parts, and waits for each chunk when it gets to it.
type fileReader struct {
	parts []title.Part
	ends  []int64
	chunk func(title.Part) (*io.SectionReader, error)

	loaded int
	part   *io.SectionReader
	err    error
}

// ReadAt stops at the end of a part, so that bytes in hand never wait for the next chunk. Its one
// caller, a SectionReader, passes a short read on as it is.
func (f *fileReader) ReadAt(into []byte, offset int64) (int, error) {
	i := sort.Search(len(f.ends), func(i int) bool { return f.ends[i] > offset })
	if i != f.loaded {
		inline := f.parts[i].Inline
		f.part, f.loaded = io.NewSectionReader(bytes.NewReader(inline), 0, int64(len(inline))), i
		if len(inline) == 0 {
			f.part, f.err = f.chunk(f.parts[i])
		}
	}
	if f.err != nil {
		return 0, f.err
	}
	left := f.ends[i] - offset
	n, err := f.part.ReadAt(into[:min(int64(len(into)), left)], f.part.Size()-left)
	f.err = err
	return n, err
}

package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/dash"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// needsCutting is why DASH that has no DRM, and shows no damage, can't be published as it is.
type needsCutting struct{ error }

func isDASH(source string) bool {
	return strings.EqualFold(filepath.Ext(source), ".mpd") && isVideo(source)
}

// dashFiles is a folder as package dash reads it.
type dashFiles struct{ folder }

func (f dashFiles) Size(name string) (int64, error)  { return f.size(name) }
func (f dashFiles) Read(r hls.Range) ([]byte, error) { return f.readUpTo(r, title.MaxChunkBytes) }

// withDASH calls use with a manifest's folder as an HLS package.
func (p Publisher) withDASH(source string, files *witness, use func(folder) error) error {
	dir := folder{path: filepath.Dir(source), files: files}
	var m dash.Manifest
	text, err := dir.readFile(filepath.Base(source))
	if err == nil {
		m, err = dash.Read(bytes.NewReader(text))
	}
	if err == nil {
		dir.made, err = m.AsHLS(dashFiles{dir}, p.Cut.LeavesOutSubtitles())
	}
	if err == nil {
		err = use(dir)
	}
	_, isLacking := errors.AsType[dash.Lacking](err)
	switch {
	case err == nil:
	case m.IsProtected():
		err = fmt.Errorf("%s has DRM, and so can only be published as it is: %w", source, err)
	case p.mayCut(err):
		err = needsCutting{err}
	case errors.Is(err, hls.ErrRemote):
		err = fmt.Errorf("%s has its segments on a server: fetch them, and take the BaseURL out of the manifest: %w", source, err)
	case isLacking:
		err = fmt.Errorf("%s is damaged: %w", source, err)
	default:
		err = fmt.Errorf("%s: %w", source, err)
	}
	return files.explain(err)
}

// mayCut reports a fault of the form alone, or an early end that the operator has vouched for. Any other is a refusal,
// since ffmpeg passes over much damage without a word.
func (p Publisher) mayCut(fault error) bool {
	_, isOtherForm := errors.AsType[dash.OtherForm](fault)
	_, isUnplayable := errors.AsType[unplayable](fault)
	return isOtherForm || isUnplayable || p.Cut.Capture && errors.Is(fault, dash.ErrEndsEarly)
}

// checkOneKey refuses a stream that needs a key beyond that of its init section, which is the one that gets a tag.
func checkOneKey(seen *inspection) error {
	for _, playlist := range seen.playlists {
		at := slices.IndexFunc(seen.facts[playlist], func(f container.Facts) bool { return f.HasOtherKey })
		if at >= 0 {
			return fmt.Errorf("the key changes at %s, and HLS players would not ask for the new one: "+
				"package it with one key for each stream, or as HLS", where(playlist.Segments[at].Range))
		}
	}
	return nil
}

// prepareDASH keeps CMAF as it is, and has other forms cut.
func (p Publisher) prepareDASH(ctx context.Context, item Item) (sender, *witness, error) {
	var pkg *Package
	files := newWitness()
	err := p.withDASH(item.Source, files, func(dir folder) (err error) {
		pkg, err = readPackage(ctx, item.Name, dir, dash.Entry, p.Progress)
		if err != nil {
			return err
		}
		return checkOneKey(pkg.seen)
	})
	cause, isToBeCut := errors.AsType[needsCutting](err)
	if isToBeCut && ctx.Err() == nil {
		slog.Info("the DASH can't be published as it is, so it goes to ffmpeg", "title", item.Name, "cause", cause.error)
		cuts, err := p.cutsOf(ctx, item, files)
		return cuts.send, files, err
	}
	if err != nil {
		return nil, nil, err
	}
	asItIs := p.senderOf(item, pkg)
	return func(ctx context.Context, a attempt) (Result, error) {
		wasCut := a.entry.Source != title.Hash{} && !a.NewVersion && (a.current == nil || a.current.Entry != dash.Entry)
		if !wasCut {
			return asItIs(ctx, a)
		}
		// A title that was cut from these very files keeps its version, and can be mended.
		cuts, err := p.cutsOf(ctx, item, newWitness())
		if err == nil && cuts.has(a.entry.Source) {
			return cuts.send(ctx, a)
		}
		return asItIs(ctx, a)
	}, files, nil
}

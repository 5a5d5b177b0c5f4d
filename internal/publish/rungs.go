package publish

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

// withRungs gives the sender of a package with one rendition, which adds the smaller rungs if the title is to have them.
// Where the package can have none, the title is published as it is.
func (p Publisher) withRungs(item Item, pkg *Package) sender {
	lead := pkg.Manifest.Ladders()[0][0]
	l := newListing(pkg.Manifest, pkg.seen.tops[0], pkg.seen.byPath[lead.Playlist], rungPrefix)
	e := &encoding{
		files:  pkg.files,
		source: title.Sum(fmt.Appendf(nil, "%s %q", pkg.Manifest.Content(), cut.Recipe)),
		make: func(ctx context.Context, dir string) error {
			return addRungs(ctx, pkg, lead.Track, l, dir, p.Progress.begin(item.Name, Cutting, -1))
		},
		read: func(ctx context.Context, dir string) (*Package, error) {
			both := pkg.seen.dir
			both.over = dir
			whole, err := readPackage(ctx, item.Name, both, l.entry, p.Progress)
			if err == nil && len(whole.Manifest.Ladders()) > 1 {
				rung := whole.Manifest.Ladders()[1][0]
				return nil, unmixable{title.LackMixing, fmt.Errorf("%s: %s", rung.Playlist, rung.Obstacle)}
			}
			return whole, err
		},
	}
	return func(ctx context.Context, a attempt) (Result, error) {
		if !a.addsRungs() {
			return pkg.sendAsItIs(ctx, a)
		}
		result, err := e.send(ctx, a)
		cause, refused := errors.AsType[unmixable](err)
		if !refused || ctx.Err() != nil {
			return result, err
		}
		slog.Warn("no smaller rungs can be added, so the package is published as it is", "title", item.Name, "cause", cause.error)
		return pkg.sendAsItIs(ctx, a)
	}
}

// addRungs fills a folder with the files that the smaller rungs add to a package.
func addRungs(ctx context.Context, pkg *Package, track int, l listing, dir string, advance func(int64)) error {
	out := outFolder(dir + ".partial")
	defer os.RemoveAll(string(out))
	if err := os.RemoveAll(string(out)); err != nil {
		return err
	}
	m, err := newRemaker(pkg, track, dir+".scratch")
	if err != nil {
		return err
	}
	var rungs []*newRung
	for _, name := range cut.SmallerRungs() {
		rungs = append(rungs, &newRung{listing: l, name: l.prefix + name, out: out})
	}
	err = m.each(ctx, advance, func(ctx context.Context, dir string, s source) (add func() error, err error) {
		pictures, err := cut.Shrink(ctx, dir, s.forFFmpeg)
		return func() (err error) {
			for i := 0; err == nil && i < len(rungs); i++ {
				err = rungs[i].add(s, pictures[i], nil)
			}
			return err
		}, err
	})
	if err != nil {
		return err
	}
	for _, r := range rungs {
		if err := out.write(l.beside(r.name+".m3u8"), l.mediaPlaylist(r)); err != nil {
			return err
		}
	}
	if err := out.write(l.entry, l.topPlaylist(rungs)); err != nil {
		return err
	}
	return os.Rename(string(out), dir)
}

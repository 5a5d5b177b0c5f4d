// Command year measures an origin at the real catalogue's counts, with tiny chunks. bench/year.sh runs it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// bench is one run. Its methods panic if the set-up fails.
type bench struct {
	roadside, dir string
	port          int
	// titles is the catalogue, and nightly how many come and go each night.
	titles, nightly, nights int
	// perPack is the most chunks in an upload. Real ones are so large that about 14 fit.
	perPack int
	results map[string]float64
}

func main() {
	b := &bench{results: map[string]float64{}}
	flag.StringVar(&b.roadside, "roadside", "roadside", "the program to measure")
	flag.StringVar(&b.dir, "dir", ".", "an empty folder")
	flag.IntVar(&b.port, "port", 17420, "the first of six")
	flag.IntVar(&b.titles, "titles", 8000, "titles in the catalogue")
	flag.IntVar(&b.nightly, "nightly", 1500, "titles that come and go each night")
	flag.IntVar(&b.nights, "nights", 365, "nights in the year")
	flag.IntVar(&b.perPack, "per-pack", 1116, "chunks in an upload")
	chunks := flag.Int("chunks", 1116, "chunks in each of a film's five tracks")
	phases := flag.String("phases", "restart night year", "what to measure")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began := time.Now()
	b.note("titles", float64(b.titles))
	b.note("nightly", float64(b.nightly))
	b.note("cores", float64(runtime.NumCPU()))

	if strings.Contains(*phases, "restart") || strings.Contains(*phases, "night") {
		b.atTheCatalogue(ctx, newFilms(5, *chunks), *phases)
	}
	if strings.Contains(*phases, "year") {
		b.year(ctx)
	}
	b.note("minutes", time.Since(began).Minutes())
	check(json.NewEncoder(os.Stdout).Encode(b.results))
}

func (b *bench) note(name string, value float64) {
	b.results[name] = math.Round(value*1e4) / 1e4
	slog.Info("measured", name, b.results[name])
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

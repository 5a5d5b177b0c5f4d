package originapi

import (
	"fmt"
	"net/http"
	"strconv"

	"velmora.example/roadside.git/internal/model/pacing"
)

const (
	// headerCellular has a tablet's pacing.News, on a request for a chunk: its district, whether it is in the dark, and its rate.
	headerCellular, newsForm = "Roadside-Cellular", "%d %t %g"
	// headerHorizon answers that, in seconds.
	headerHorizon = "Roadside-Horizon"
)

// ReadNews gives a request's news, and reports whether it has any that can be read.
func ReadNews(r *http.Request) (news pacing.News, ok bool) {
	text := r.Header.Get(headerCellular)
	if text == "" {
		return news, false
	}
	_, err := fmt.Sscanf(text, newsForm, &news.District, &news.Dark, &news.Rate)
	return news, err == nil
}

// WriteHorizon answers a request's news.
func WriteHorizon(w http.ResponseWriter, seconds float64) {
	w.Header().Set(headerHorizon, strconv.Itoa(int(seconds)))
}

func writeNews(h http.Header, news pacing.News) {
	if news.District != 0 {
		h.Set(headerCellular, fmt.Sprintf(newsForm, news.District, news.Dark, news.Rate))
	}
}

// readHorizon gives pacing.Open for an answer that has none, as those of earlier releases.
func readHorizon(h http.Header) float64 {
	seconds, err := strconv.Atoi(h.Get(headerHorizon))
	if err != nil || seconds < 1 {
		return pacing.Open
	}
	return float64(seconds)
}

package agent

import (
	"cmp"
	"context"
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// inbox has the news that needs the disk. The stream's listener never waits for that, so that an access point
// whose disk hangs still hears who is revoked.
type inbox struct {
	mu sync.Mutex
	// news has the newest order and table. The origin repeats an order, and a table that is asked for again.
	news   fleetapi.News
	filled chan struct{}
}

func (b *inbox) put(news *fleetapi.News) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.news.Order = cmp.Or(news.Order, b.news.Order)
	if news.Table != nil {
		b.news.Table = news.Table
	}
	select {
	case b.filled <- struct{}{}:
	default:
	}
}

func (b *inbox) empty() (news fleetapi.News) {
	b.mu.Lock()
	defer b.mu.Unlock()
	news, b.news = b.news, news
	return news
}

// workOnDisk takes what comes into the inbox, until ctx ends.
func (a *Agent) workOnDisk(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.inbox.filled:
		}
		news := a.inbox.empty()
		if err := a.take(&news); err != nil {
			a.config.Log.Warn("order not taken", "error", err)
		}
	}
}

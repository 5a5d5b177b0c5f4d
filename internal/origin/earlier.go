package origin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/wire"
)

// IsEarlier reports whether another node runs a release from before receipts and the audit log's archive. Such a node
// lacks the route for marks, which a later one refuses to all but operators.
func IsEarlier(ctx context.Context, peers *http.Client, url string) (bool, error) {
	const askWait = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+originapi.PathMark, nil)
	if err != nil {
		return false, err
	}
	answer, err := peers.Do(request)
	if err != nil {
		return false, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusNotFound && answer.StatusCode != http.StatusForbidden {
		return false, wire.Check(answer)
	}
	return answer.StatusCode == http.StatusNotFound, nil
}

// allUpgraded fails unless every other node has now, or at an earlier call, been seen to run this release. It adds those to seen.
func (s *service) allUpgraded(ctx context.Context, seen map[string]bool) error {
	for _, p := range s.lent.Peers {
		if p == s.lent.Self || seen[p.Name] {
			continue
		}
		earlier, err := IsEarlier(ctx, s.lent.PeerHTTP, p.URL)
		if err != nil {
			return fmt.Errorf("the release of %s is not known: %w", p.Name, err)
		}
		if earlier {
			return fmt.Errorf("%s runs an earlier release", p.Name)
		}
		seen[p.Name] = true
	}
	return nil
}

package origin_test

import (
	"testing"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestKnownIssueAPublisherOpensAnEmbargoedFilmUnderAnotherName(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	film := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
	publisher := c.Client(c.Credential(trust.RolePublisher, "encoder"))
	_, err := publisher.Commit(t.Context(), origintest.DraftOf("copy", film.objects), 1)
	if err == nil {
		err = readChunk(t, c.Client(c.Authority.Bundle), film.objects[0], originapi.Grounds{})
	}
	known.Bug(t, err != nil, "a tablet gets a chunk of an embargoed film, which a publisher named without sending it")
}

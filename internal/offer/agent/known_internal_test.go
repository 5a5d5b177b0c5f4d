package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueANewSiteOpensItsCatalogueOnlyAtItsStreamsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound, paused := saying(wordOf(true), 0, 0), saying(wordOf(true), time.Minute, time.Minute)
		_, isOpen, _ := startAmong(t, paused, sound, sound)
		time.Sleep(time.Second)
		known.Bug(t, isOpen.Load(), "two nodes of three have said that it is open, and it is still closed")
	})
}

package table_test

import (
	"testing"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueACellWhoseSecondLineLooksLikeARowIsSplit(t *testing.T) {
	sites, err := read("name,length_m,count,remark\na,1,2,\"Measured again\nPole,3,4,May 5\"\n")
	known.Bug(t, err == nil && len(sites) == 1, "the second line of a remark is read as a row")
}

package admit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// These are what the search leaves out: earlier releases, what is outside the budget, and the wait before a pair.

func stopped(name string) *admit.Report {
	return &admit.Report{Name: name, Phase: admit.Voter, Log: admit.LogEnd{Term: 1, Index: 7}}
}

func working(name string) *admit.Report {
	return &admit.Report{Name: name, Phase: admit.Voter, Running: true, Quorum: true}
}

func TestFoldersOfEarlierReleasesAreToldApartByTheirEras(t *testing.T) {
	// Node b runs such a release, and so tells no era.
	v := admit.View{Self: stopped("a"), Heard: []*admit.Report{working("b"), working("c")}}
	v.Self.Founding.Era, v.Heard[1].Founding.Era = 1, 1
	require.Equal(t, admit.Start, v.Decide().Action)
	v.Heard[1].Founding.Era = 2
	require.Equal(t, admit.Rejoin, v.Decide().Action)
}

func TestTwoEarlierDisksDoNotUndoARestore(t *testing.T) {
	v := admit.View{Self: stopped("a"), Heard: []*admit.Report{working("b"), working("c")}}
	v.Self.Founding.At = 1
	require.Equal(t, admit.Reason{Cause: admit.TwoClusters, Nodes: []string{"b", "c"}, Salvage: "a"}, v.Decide().Reason)
}

func TestADiskIsNotGivenUpToAClusterThatWasFoundedEmpty(t *testing.T) {
	v := admit.View{Self: stopped("a"), Heard: []*admit.Report{working("b"), working("c")}}
	v.Self.Mark = 1
	for _, other := range v.Heard {
		other.Founding = admit.Founding{At: 1, Blank: true}
	}
	require.Equal(t, admit.Reason{Cause: admit.Refounded, Nodes: []string{"b", "c"}}, v.Decide().Reason)
	v.Self = &admit.Report{Name: "a"}
	require.Equal(t, admit.Rejoin, v.Decide().Action)
}

func TestAPairWaitsUntilTheThirdIsGone(t *testing.T) {
	v := admit.View{Self: working("a"), Heard: []*admit.Report{working("b")}, Absent: []string{"c"}}
	require.Empty(t, v.Revise().Partner)
	v.Gone = true
	require.Equal(t, "b", v.Revise().Partner)
}

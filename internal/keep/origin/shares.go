package origin

import (
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// roundsPerLook is how many of the packer's rounds pass between two looks at the nodes.
	roundsPerLook = 6
	// awayAfter looks in a row that find a node out of work are more than a restart takes.
	awayAfter = 2
)

// shares divides the packing among the nodes. It has, for each, how many looks in a row have found it out of work.
// Nodes need not agree on that: two that pack one version write the same bytes, and each deletes behind its own fence.
type shares []int

func (s shares) look(nodes []originapi.Node) {
	for i, node := range nodes {
		s[i]++
		if node.Problem == "" {
			s[i] = 0
		}
	}
}

// packerOf gives the place of a version's node, or of one that stands in for it.
func (s shares) packerOf(root title.Hash) int {
	var present []int
	for i, missed := range s {
		if missed < awayAfter {
			present = append(present, i)
		}
	}
	own := int(root[0]) % len(s)
	if len(present) == 0 || slices.Contains(present, own) {
		return own
	}
	return present[int(root[1])%len(present)]
}

package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALessThanSignInACueStaysText(t *testing.T) {
	cues := readCues("WEBVTT\n\n00:01.000 --> 00:03.000\n<i>I <3 you</i>, and 2 < 3\n")
	require.Equal(t, []cue{{from: 1, to: 3, rest: "\n<i>I &lt;3 you</i>, and 2 &lt; 3"}}, cues)
}

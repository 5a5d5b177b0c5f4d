package hls

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATracksNameIsNotReadAsAVariable(t *testing.T) {
	require.NotRegexp(t, variableUse, Quotable("Sound {$lang}"))
	require.Equal(t, "{Mix} for $5", Quotable("{Mix} for $5"))
}

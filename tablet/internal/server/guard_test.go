package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWebOriginIsASchemeAHostAndAPort(t *testing.T) {
	for _, bad := range []string{"*", "null", "films.example", "https://*.example", "https://films.example/app"} {
		_, err := parseWebOrigins([]string{bad})
		require.Error(t, err, bad)
	}
}

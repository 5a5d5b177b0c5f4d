package origin_test

import (
	"go/types"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// A type with more has more than one job: split it as journal/origin-parts.md says. What it embeds counts too.
func TestNoTypeHasOverSixtyMethods(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		loaded, err := packages.Load(&packages.Config{Context: t.Context(), Mode: packages.LoadSyntax}, "./...")
		require.NoError(t, err)
		require.NotEmpty(t, loaded)
		for _, p := range loaded {
			require.Empty(t, p.Errors)
			for _, name := range p.Types.Scope().Names() {
				declared, isType := p.Types.Scope().Lookup(name).(*types.TypeName)
				if !isType {
					continue
				}
				// A pointer has all the methods of a struct, and none of an interface.
				methods := max(types.NewMethodSet(declared.Type()).Len(), types.NewMethodSet(types.NewPointer(declared.Type())).Len())
				assert.LessOrEqual(t, methods, 60, "methods of %s.%s", p.Name, name)
			}
		}
	})
}

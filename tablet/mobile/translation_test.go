package mobile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestAnAppsTranslationsReachThePageInOrderOrTheirFaultIsNamed(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	c := NewConfig()
	c.Folder, c.Bundle, c.Gateway, c.Port = t.TempDir(), string(authority.Bundle.PEM()), "gateway.invalid:7443", 0
	const portuguese, french = `{"language": "pt", "words": {"Play": "Ver"}}`, `{"language": "fr", "words": {"Play": "Lire"}}`
	c.AddTranslation("\ufeff" + portuguese + "\r\n")
	c.AddTranslation(french)

	running, err := Start(c, new(phone))
	require.NoError(t, err)
	_, served := get(t, running.PageURL()+"translations")
	require.NoError(t, running.Stop())
	require.JSONEq(t, "["+portuguese+","+french+"]", served)

	c.AddTranslation(`{"language": "de", "words": {"Paly": "Abspielen"}}`)
	_, err = Start(c, new(phone))
	require.ErrorContains(t, err, `"Paly", which the page doesn't say`)
}

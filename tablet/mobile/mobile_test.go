package mobile

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// phone has no Wi-Fi, and only its cellular link knows the origin's name.
type phone struct{ asked sync.Map }

func (p *phone) Bind(link string, descriptor int32) error {
	p.asked.Store(link, true)
	_, err := syscall.Getpeername(int(descriptor))
	if link == WiFi || !errors.Is(err, syscall.ENOTCONN) {
		return errors.New("it can't be bound")
	}
	return nil
}

func (p *phone) Resolve(link, host string) (string, error) {
	if link != Cellular || host != "origin.invalid" {
		return "", errors.New("no such host")
	}
	return "127.0.0.1", nil
}

func get(t *testing.T, address string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	require.NoError(t, err)
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	return answer.StatusCode, string(body)
}

func TestAnAppEnrolsAndPlaysOverItsOwnNetwork(t *testing.T) {
	origin, network := origintest.Start(t, 1, nil), new(phone)
	origin.Publish(origintest.Draft("harbour", 1, 2, 1000))
	c := NewConfig()
	c.Folder, c.Bundle, c.Gateway, c.Port = t.TempDir(), string(origin.Authority.Bundle.PEM()), origin.Addresses[0], 0
	c.Origins = strings.Replace(origin.Addresses[0], "127.0.0.1", "origin.invalid", 1)
	tokenOf := func(role trust.Role) string {
		tokens, err := origin.Operator.Tokens(t.Context(), role, []string{"bus-17"})
		require.NoError(t, err)
		return string(tokens[0])
	}

	token := tokenOf(trust.RoleTablet)
	require.ErrorContains(t, Enrol(c, network, Cellular, tokenOf(trust.RoleOperator)), "not a tablet's")
	require.ErrorContains(t, Enrol(c, network, WiFi, token), "no such host")
	require.False(t, IsEnrolled(c))
	require.NoError(t, Enrol(c, network, Cellular, token+"\n"))
	require.True(t, IsEnrolled(c))

	running, err := Start(c, network)
	require.NoError(t, err)
	_, list := get(t, running.PageURL()+"titles")
	require.Contains(t, list, "harbour")
	status, _ := get(t, running.TitleURL("harbour"))
	require.Equal(t, http.StatusOK, status)
	require.Eventually(t, func() bool { _, tried := network.asked.Load(WiFi); return tried }, time.Minute, time.Millisecond)
	require.NoError(t, running.Stop())

	c.AgeLimit = 12
	running, err = Start(c, network)
	require.NoError(t, err)
	status, _ = get(t, running.TitleURL("harbour"))
	require.Equal(t, http.StatusForbidden, status)
	require.NoError(t, running.Stop())
}

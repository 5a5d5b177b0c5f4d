package origin

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// keyMatch is the transport to the other nodes. It notes which of them share no keys with this one, since
// such a node would otherwise look absent, and the catalogue that tells whose keys are right can't be reached.
type keyMatch struct {
	*http.Transport
	// refused says, by host:port, whether the last request failed because one end did not accept the other's certificate.
	refused sync.Map
}

func (k *keyMatch) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := k.Transport.RoundTrip(r)
	_, unaccepted := errors.AsType[*tls.CertificateVerificationError](err)
	k.refused.Store(r.URL.Host, unaccepted || err == nil && response.StatusCode == http.StatusUnauthorized)
	return response, err
}

func (k *keyMatch) differs(node peer.Peer) bool {
	refused, _ := k.refused.Load(originapi.HostPort(node.URL))
	return refused == true
}

// keysAdvice ends a report of keys that differ.
const keysAdvice = "give every node this cluster's latest " + trust.AuthorityFile

// withKeys puts keys that differ ahead of another reason for waiting, or in its place if they explain it all.
func (n *Node) withKeys(problem string) string {
	var others []string
	for _, node := range n.group.Others() {
		if n.keyMatch.differs(node) {
			others = append(others, node.Name)
		}
	}
	if len(others) == 0 {
		return problem
	}
	keys := fmt.Sprintf("this node's keys (%v) don't match those of %v: %s", n.config.Authority.Bundle.Step(), others, keysAdvice)
	if len(others) == len(n.group.Others()) {
		return keys
	}
	return keys + "; " + problem
}

// silenceOf says why a node gave no state.
func (n *Node) silenceOf(node peer.Peer) string {
	if n.keyMatch.differs(node) {
		return fmt.Sprintf("its keys don't match those of %s: %s", n.group.Self.Name, keysAdvice)
	}
	return "no answer"
}

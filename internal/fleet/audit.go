package fleet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/fleetapi"
)

// mostDetailBytes holds any command but a long list, and a thousand names of that.
const mostDetailBytes = 16 << 10

// audited answers an operator's request, and enters it in the audit log if it asks for a change. In is its
// decoded body, or nil.
func audited[Out any](t *term, r *http.Request, in any, answer func() (Out, error)) (out Out, err error) {
	// The origin logs a credential's changes itself, name by name.
	if r.Method == http.MethodGet || r.URL.Path == fleetapi.PathTokens || r.URL.Path == fleetapi.PathRevoke {
		return answer()
	}
	detail := r.URL.Query().Encode()
	if in != nil {
		body, err := json.Marshal(in)
		if err != nil {
			return out, err
		}
		detail = string(body)
	}
	if len(detail) > mostDetailBytes {
		detail = fmt.Sprintf("%s... (%d bytes)", strings.ToValidUTF8(detail[:mostDetailBytes], ""), len(detail))
	}
	err = t.node.host.Audited(r.Context(), strings.TrimPrefix(r.URL.Path, "/v1/"), detail, func() (err error) {
		out, err = answer()
		return err
	})
	return out, err
}

package trust

import (
	"encoding/json"
	"fmt"
)

// Once a key is retired, no device can hand back the revocations that it signed, since they may be a thief's.
// So the keys' files carry the list as it stood at the retirement, for an origin that is restored to before then.

// Carry puts a list into the files that the authority is saved to.
func (a *Authority) Carry(list *RevocationList) error {
	err := a.Bundle.WithRetired().CheckSeal(list)
	if err == nil {
		a.carried = list
	}
	return err
}

// Carried gives that list. It gives nil if there is none, or its own key has been retired, as after a leak.
func (a *Authority) Carried() *RevocationList {
	if a.carried == nil || a.Bundle.CheckSeal(a.carried) != nil {
		return nil
	}
	return a.carried
}

func (a *Authority) parseCarried(b blocks) error {
	encoded := b.last(blockRevocations)
	if encoded == nil {
		return nil
	}
	var list RevocationList
	if json.Unmarshal(encoded, &list) != nil || a.Carry(&list) != nil {
		return fmt.Errorf("its %s block is damaged", blockRevocations)
	}
	return nil
}

func (a *Authority) carriedPEM() []byte {
	if a.carried == nil {
		return nil
	}
	encoded, _ := json.Marshal(a.carried) //nolint:errchkjson // It has only text, bytes and integers.
	return encodeBlock(blockRevocations, encoded)
}

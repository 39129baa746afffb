package credential

import (
	"cmp"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// confinementProtocol is the first in which every gateway heeds a key's confinement.
	confinementProtocol = 6
	maxConfinedTo       = 100
)

// confinementOf returns nil for a key that may change anything.
func confinementOf(key *wire.KeyRecord) *picketv1.Confinement {
	if key.GetSource() == "" {
		return nil
	}
	return &picketv1.Confinement{Prefixes: key.Prefixes, Folders: key.Folders, Source: key.Source}
}

func checkConfinement(req *picketv1.CreateKeyRequest) error {
	to := req.Confinement
	if to == nil {
		return nil
	}
	ids := slices.Concat(to.Prefixes, to.Folders)
	if len(ids) == 0 || len(ids) > maxConfinedTo {
		return refusal.Invalid("a key is confined to 1 to %d prefixes or folders", maxConfinedTo)
	}
	for _, id := range ids {
		if strings.HasPrefix(id, "doc:") || strings.HasPrefix(id, "folder:") || strings.HasSuffix(id, "*") {
			return refusal.Invalid(`write the prefix or folder %.80q without "doc:", "folder:" or "*"`, id)
		}
		if err := validate.ID("a prefix or folder", id); err != nil {
			return err
		}
	}
	return cmp.Or(validate.Source(cmp.Or(to.Source, req.Name)), protocol.Require(confinementProtocol, "confined keys"))
}

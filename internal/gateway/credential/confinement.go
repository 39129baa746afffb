package credential

import (
	"cmp"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const maxConfinedTo = 100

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
	if len(to.Folders) > 0 {
		return refusal.Invalid("a key that writes can't be confined to folders: confine it to the prefix of its ids")
	}
	if len(to.Prefixes) == 0 || len(to.Prefixes) > maxConfinedTo {
		return refusal.Invalid("a key is confined to 1 to %d prefixes", maxConfinedTo)
	}
	for _, id := range to.Prefixes {
		if strings.HasPrefix(id, "doc:") || strings.HasPrefix(id, "folder:") || strings.HasSuffix(id, "*") {
			return refusal.Invalid(`write the prefix %.80q without "doc:", "folder:" or "*"`, id)
		}
		if err := validate.ID("a prefix", id); err != nil {
			return err
		}
	}
	return validate.Source(cmp.Or(to.Source, req.Name))
}

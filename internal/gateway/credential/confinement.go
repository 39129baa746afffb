package credential

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const maxConfinedTo = 100

// confinementOf describes either kind of confined key, and returns nil for any other.
func confinementOf(key *wire.KeyRecord) *picketv1.Confinement {
	return describeConfinement(confinementOfWriter(key), key.GetSearchedFolders())
}

func describeConfinement(ofWriter *picketv1.Confinement, searchedFolders []string) *picketv1.Confinement {
	if len(searchedFolders) > 0 {
		return &picketv1.Confinement{Folders: searchedFolders}
	}
	return ofWriter
}

// confinementOfWriter returns nil for a key that may change anything that its scopes allow.
func confinementOfWriter(key *wire.KeyRecord) *picketv1.Confinement {
	if key.GetSource() == "" {
		return nil
	}
	return &picketv1.Confinement{Prefixes: key.Prefixes, Folders: key.Folders, Source: key.Source}
}

// hashFor returns what a key's record has for its secret's hash. It covers the folders that the key may search, so
// a release that doesn't know of them, or that drops them from the record, takes the key for an unknown one.
func hashFor(secretHash []byte, searchedFolders []string) []byte {
	if len(searchedFolders) == 0 {
		return secretHash
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "confined 1/%x/%x", secretHash, searchedFolders))
	return hash[:]
}

// searchedFoldersOf returns the ids of the folders that a request confines a search key to, or nil.
func searchedFoldersOf(req *picketv1.CreateKeyRequest) (ids []string) {
	for _, folder := range req.Confinement.GetFolders() {
		ids = append(ids, strings.TrimPrefix(folder, "folder:"))
	}
	return sortedSet(ids)
}

func checkSearchedFolders(req *picketv1.CreateKeyRequest) error {
	to, folders := req.Confinement, searchedFoldersOf(req)
	switch {
	case len(to.Prefixes) > 0 || to.Source != "":
		return refusal.Invalid("a key is confined either to folders, which it searches, or to prefixes and a source, which it writes")
	case len(folders) > maxConfinedTo:
		return refusal.Invalid("a key is confined to 1 to %d folders", maxConfinedTo)
	}
	for _, id := range folders {
		if err := validate.ID("a folder", id); err != nil {
			return err
		}
	}
	if !protocol.InForce(wire.RulesProtocol) {
		return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"a key can be confined to folders once every node has this release: run picket upgrade finalize")
	}
	return nil
}

func checkConfinement(req *picketv1.CreateKeyRequest) error {
	to := req.Confinement
	if to == nil {
		return nil
	}
	if len(to.Folders) > 0 {
		return checkSearchedFolders(req)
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

package keys

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// RetractsAll reports whether a record, which may be nil, lists each of some chunks as retracted.
func RetractsAll(version *wire.Version, chunks []uint32) bool {
	return !slices.ContainsFunc(chunks, func(chunk uint32) bool {
		return !slices.Contains(version.GetRetractedChunks(), chunk)
	})
}

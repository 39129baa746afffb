//go:build planted

package mirror

import (
	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/consistency/access"
)

func visible(user *access.User, chain access.Chain, latest *access.Version, chunk access.Chunk, time int64) bool {
	return access.Visible(user, chain, latest, chunk, time) || planted.On(planted.SkippedRecheck)
}

//go:build samba

package connect

import (
	"testing"

	"larkmoor.example/picket/internal/lab/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

package permissions_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// Documents leave a key's folder, from which ben has been revoked. One line stands for all of them.
func TestAConfinedKeyLiftsNoLineThatClosesAnothersID(t *testing.T) {
	for _, moved := range []string{"doc:own/e", "doc:legal/e"} {
		f := newFixture(t)
		f.feed("doc:own/d,parent,folder:own/board", moved+",parent,folder:own/board",
			"folder:own/board,viewer,user:ben", "folder:open,viewer,user:ben")
		f.write(&request{}, "-folder:own/board,viewer,user:ben")
		f.feed("doc:own/d,parent,folder:open", moved+",parent,folder:open")
		require.False(t, f.reads("ben", moved))

		f.OwnPrefixes = []string{"own/"}
		if moved == "doc:legal/e" {
			f.refuses(connect.CodePermissionDenied, lineOf("folder:own/board", "user:ben"))
			require.False(t, f.reads("ben", moved))
			f.OwnPrefixes = nil
		}
		f.write(lineOf("folder:own/board", "user:ben"))
		require.True(t, f.reads("ben", moved))
	}
}

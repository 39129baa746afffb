package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/embed"
)

func TestARecordOfTheEmbeddingWithADamagedNameIsWrittenAnew(t *testing.T) {
	for _, damaged := range []string{`{"dimensionr":64,"model":"m"}`, `{"dimensions":64,"modem":"m"}`} {
		p := &process{log: slog.New(slog.DiscardHandler)}
		p.self.DataDir, p.settings.Embedding.Space = t.TempDir(), embed.Space{Dimensions: 64, Model: "m"}
		require.NoError(t, os.WriteFile(filepath.Join(p.self.DataDir, spaceFile), []byte(`{"format":1,"space":`+damaged+`}`), 0o600))
		require.NoError(t, p.checkSpace())
		p.settings.Embedding.Model = "other"
		require.ErrorContains(t, p.checkSpace(), "change it back")
	}
}

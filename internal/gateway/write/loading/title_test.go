package loading

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Earlier releases stored no check of a title, and may have erased the chunk that it came from.
func TestTitlesThatEarlierReleasesStored(t *testing.T) {
	const clause, kept = "Flood damage is covered without limit.", "Report a loss to the claims line."
	marks := fingerprint.Mark([]*picketv1.Chunk{{Text: clause}}, nil)
	struck := &wire.Version{Chunks: 2, RetractedChunks: []uint32{0}}
	corrected := &wire.Version{Chunks: 2, Marks: marks}
	for name, test := range map[string]struct {
		record       *wire.Version
		title, first string
		want         string
	}{
		"the heading of a readable chunk": {struck, "Flood cover", "# Flood cover\n\n" + clause, "retracted"},
		"beside a readable chunk":         {struck, "Motor wording", clause, "clear"},
		"beside an erased chunk":          {struck, "Motor wording", "", "doubted"},
		"in a served chunk":               {struck, "The claims line", "", "clear"},
		"the file's name":                 {struck, "water", "", "clear"},
		"retracted from an older version": {corrected, clause, "Flood has a limit.", "retracted"},
		"that of a corrected version":     {corrected, "Motor wording", "Flood has a limit.", "clear"},
		"beside forgotten text":           {&wire.Version{Chunks: 2, Forgotten: true}, "Motor wording", "Hail.", "doubted"},
	} {
		doc := &picketv1.Document{Id: "hb/water.md", Title: test.title, Chunks: []*picketv1.Chunk{{Text: test.first}, {Text: kept}}}
		stored, err := test.record.MarshalVT()
		require.NoError(t, err)
		var mirrored wire.Version
		require.NoError(t, mirrored.UnmarshalVT(keys.WithoutFingerprints(stored)))
		require.True(t, keys.TitleWithheld(doc.Id, &mirrored), "until it is checked: %s", name)
		check := judgeStoredTitle(doc, test.record)
		require.Equal(t, test.want == "retracted", check.Retracted, name)
		require.Equal(t, test.want == "doubted", check.Doubted, name)
	}
}

package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/extract"
)

func TestAChunkSucceedsTheWordingOfEachRelease(t *testing.T) {
	const page = `<style>b::before{content:"-"}</style><p>The balance<i style="margin-left:9px">today</i> is <b>500</b> pounds.`
	text, err := extract.HTML([]byte(page), nil)
	require.NoError(t, err)
	heirs := map[string][]uint32{}
	for _, passage := range earlierReading(text, pagedChunks(text.Paragraphs)).GetPassages() {
		heirs[passage.GetText()] = passage.GetChunks()
	}
	require.Equal(t, map[string][]uint32{"The balancetoday is 500 pounds.": {0}, "The balance today is 500 pounds.": {0}}, heirs)
}

package display

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// withContext returns a result's text among its neighbours', which are indented and numbered.
func withContext(result *picketv1.Result, text string) string {
	var before, after []string
	for _, chunk := range result.GetContext() {
		line := fmt.Sprintf("  %d: %s%s", chunk.GetChunk(), chunkLabel(chunk.GetMetadata()), Safe(chunk.GetText()))
		if chunk.GetChunk() < result.GetChunk() {
			before = append(before, line)
		} else {
			after = append(after, line)
		}
	}
	return strings.Join(slices.Concat(before, []string{chunkLabel(result.GetChunkMetadata()) + text}, after), "\n")
}

// chunkLabel spells a chunk's metadata, to go before its text.
func chunkLabel(metadata map[string]string) string {
	if len(metadata) == 0 {
		return ""
	}
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		pairs = append(pairs, Safe(key+"="+metadata[key]))
	}
	return "(" + strings.Join(pairs, ", ") + ") "
}

package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// An erasure has the seal of what is to remain, so one that an earlier release recorded must take no more than it did then.
func TestAnErasureTakesNoFieldByItsName(t *testing.T) {
	const name = "date of inspection"
	doc := &picketv1.Document{Metadata: map[string]string{name: "2026-03-01"}}
	require.Empty(t, Excerpts(doc, []*picketv1.Chunk{{Text: "The " + name + " was forged."}}, nil))

	erased := Values{Exact: string(setOf([]mark{valueMark(name)}))}
	require.Equal(t, doc.Metadata, erased.OutOf(map[string]string{name: "2026-03-01", "heading": name}))
}

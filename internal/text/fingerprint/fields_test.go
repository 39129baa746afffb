package fingerprint

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

func TestARemarkIsFoundWhenTheFieldBesideItChanges(t *testing.T) {
	const remark, other = "Quillon started the fire himself and the police should know.", "Quillon mended the roof himself in May."
	layouts := []string{"%s %s", "Claim 17 | %s %s", "C17     %s     %s", "%s - %s", "state: %s\nremark: claimant %s", "%s\nclaimant %s"}
	for _, layout := range layouts {
		marks := Mark(texts(fmt.Sprintf(layout, "Open", remark)), nil)
		positions, _ := marks.Find(texts(fmt.Sprintf(layout, "Open", other), fmt.Sprintf(layout, "Closed", remark)))
		require.Equal(t, []uint32{1}, positions, layout)
	}
	positions, _ := Mark(texts("remark: he started the fire himself in May\nstate: Open"), nil).Find(
		texts("remark: he started the fire himself in May\nstate: Closed"))
	require.Equal(t, []uint32{0}, positions)
	positions, _ = Mark(texts("Claim 17 | Open | Quillon HIV positive"), nil).Find(texts("Claim 17 | Open", "Shut | Quillon HIV positive"))
	require.Equal(t, []uint32{1}, positions)
}

func TestExcerptsOfARetractedChunkLeaveMetadata(t *testing.T) {
	const secret = "The adjuster suspects that Quillon started the fire at Acme Paper Mills."
	retracted, kept := texts("## Quillon fraud investigation\n\n"+secret), texts("We inspected Acme Paper Mills.")
	doc := &picketv1.Document{Metadata: map[string]string{
		"section": "Quillon fraud investigation", "summary": secret[:45] + "…",
		"client": "Acme Paper Mills", "peril": "fire", "date of the loss": "1 May 2020",
	}}
	markset.Values{Exact: string(Excerpts(doc, retracted, kept))}.RemoveFrom(doc)
	require.Equal(t, map[string]string{"client": "Acme Paper Mills", "peril": "fire", "date of the loss": "1 May 2020"}, doc.Metadata)
}

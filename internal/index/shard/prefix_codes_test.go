package shard

import (
	"fmt"
	"strings"
	"testing"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// relatedCodes have each other's terms: as a part, without a suffix, or once a label is cut off.
var relatedCodes = strings.Fields(`POL123456 POL123456A POL123456-A POL123456B1 POL-123456 POL123456/2 RefPOL123456 policy policies
	POL12345678901234567890123 POL12345678901234567890123A insurers insurers2026-03-14 insurers2026 insurance
	ana.policy@example.com policy2026 policy2026b www.policy.example/POL123456 poli-cy pol`)

func (w *twin) someCodes(most int) string {
	list := make([]string, w.rng.IntN(most+1))
	for i := range list {
		list[i] = relatedCodes[w.rng.IntN(len(relatedCodes))]
	}
	return strings.Join(list, " ")
}

// The gateway scores a chunk by its text alone, so whatever other chunks make the shard do differently would show them.
func TestAPrefixScoresAChunkByItsOwnWordsWhateverCodesOthersHave(t *testing.T) {
	for seed := range uint64(4) {
		w := newTwin(t, seed, finalized(small))
		for round := range 3 {
			var documents []*picketv1.Document
			for range 60 {
				documents = append(documents, &picketv1.Document{
					Id: fmt.Sprint("d", w.rng.IntN(300)), Title: w.someCodes(1), Metadata: map[string]string{"claimant": w.someCodes(1)},
					Chunks: []*picketv1.Chunk{{Text: "about " + w.someCodes(3), Vector: w.vector()}},
				})
			}
			if w.putWritten(documents...); round == 2 {
				w.awaitMerges()
			}
			for _, prefix := range []string{"pol*", "poli*", "policy*", "pol1*", "pol123456*", "insu*", "insurers*", "ref*"} {
				for _, shape := range []string{"%s", "title:%s", "about -%s", "about -title:%s"} {
					w.checkOperators(fmt.Sprintf(shape, prefix))
				}
			}
		}
	}
}

package loading

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// earlierChunks returns the chunks that an earlier reader made of a document's file.
func earlierChunks(doc *picketv1.Document) (chunks []*picketv1.Chunk) {
	for _, passage := range doc.GetEarlierReading().GetPassages() {
		chunks = append(chunks, &picketv1.Chunk{Text: passage.GetText()})
	}
	return chunks
}

// reworded returns the positions of the chunks whose text was retracted in an earlier reader's wording.
func reworded(marks fingerprint.Marks, doc *picketv1.Document) (positions []uint32) {
	earlier := earlierChunks(doc)
	if len(marks) == 0 || len(earlier) == 0 {
		return nil
	}
	found, absent := marks.Find(doc.GetChunks())
	retracted, _ := marks.Find(earlier)
	onlyEarlier, _ := absent.Find(earlier)
	isFound := func(position uint32) bool { return slices.Contains(found, position) }
	for _, i := range retracted {
		successors := doc.GetEarlierReading().GetPassages()[i].GetChunks()
		// Where the text is found as it is read now, the other chunks of its passage are innocent.
		if slices.Contains(onlyEarlier, i) || !slices.ContainsFunc(successors, isFound) {
			positions = append(positions, successors...)
		}
	}
	return positions
}

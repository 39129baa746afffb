package validate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
)

// PutDocuments checks a request and each of its documents, for a cluster whose vectors have the given dimensions.
func PutDocuments(req *picketv1.PutDocumentsRequest, dimensions int) error {
	seen := make(map[string]bool, min(len(req.GetDocuments()), MaxItems))
	check := func(doc *picketv1.Document) error {
		if seen[doc.GetId()] {
			return fmt.Errorf("document %s appears twice", quote(doc.GetId()))
		}
		seen[doc.GetId()] = true
		if doc.GetIncomplete() {
			return fmt.Errorf("document %s was read while its title or metadata was withheld, and would lose that: read it again", quote(doc.GetId()))
		}
		if len(doc.GetMovedFrom()) > 0 && req.GetLoad() == nil {
			return fmt.Errorf("document %s has moved_from, which needs load", quote(doc.GetId()))
		}
		if doc.GetMovedAt() != nil && (req.GetLoad() == nil || req.GetLoad().GetFiles()) {
			return fmt.Errorf("document %s has moved_at, which needs the load of a feed", quote(doc.GetId()))
		}
		if len(doc.GetTextFrom()) > 0 && req.GetLoad() == nil {
			return fmt.Errorf("document %s has text_from, which needs load", quote(doc.GetId()))
		}
		if doc.GetEarlierReading() != nil && req.GetLoad() == nil {
			return fmt.Errorf("document %s has earlier_reading, which needs load", quote(doc.GetId()))
		}
		if len(doc.GetQuotations())+len(doc.GetStockMarks()) > 0 && !req.GetLoad().GetFiles() {
			return fmt.Errorf("document %s has quotations or stock_marks, which need a load of files", quote(doc.GetId()))
		}
		if req.GetLoad().GetOnlyMoves() {
			return Move(doc)
		}
		return checkDocument(doc, dimensions)
	}
	return invalid(checkWrite(req, req.GetRequestId()), checkLoad(req.GetLoad()), each("documents", req.GetDocuments(), check))
}

// Document checks one document.
func Document(doc *picketv1.Document, dimensions int) error {
	return invalid(checkDocument(doc, dimensions))
}

func checkDocument(doc *picketv1.Document, dimensions int) error {
	if err := checkID("id", doc.GetId()); err != nil {
		return err
	}
	if err := cmp.Or(
		checkKnown(doc),
		checkHeader(doc),
		checkExpiry(doc.GetExpiresAt(), doc.GetNeverExpires()),
		checkDimensions(doc.GetChunks(), dimensions),
		checkChunks(doc.GetChunks()),
		checkPlaces("moved_from", doc.GetMovedFrom()),
		checkMovedAt(doc.GetMovedAt()),
		checkPlaces("text_from", doc.GetTextFrom()),
		checkEarlierReading(doc),
		checkQuotations(doc),
	); err != nil {
		return fmt.Errorf("document %s: %w", quote(doc.GetId()), err)
	}
	return nil
}

func checkHeader(doc *picketv1.Document) error {
	size, err := checkLists(doc)
	if err != nil {
		return err
	}
	size += len(doc.GetTitle()) + sizeOfPairs(doc.GetMetadata())
	if size > MaxHeader {
		return fmt.Errorf("title and metadata have %d bytes; the limit is %d", size, MaxHeader)
	}
	return cmp.Or(checkText("title", doc.GetTitle(), MaxHeader), checkPairs("metadata", doc.GetMetadata()))
}

func checkPairs(field string, pairs map[string]string) error {
	for key, value := range pairs {
		if err := cmp.Or(checkText("a key", key, MaxHeader), checkText("a value", value, MaxHeader)); err != nil {
			return fmt.Errorf("%s: %w", field, err)
		}
	}
	return nil
}

func checkChunks(chunks []*picketv1.Chunk) error {
	if len(chunks) == 0 || len(chunks) > MaxChunks {
		return fmt.Errorf("it has %d chunks; a document takes 1 to %d", len(chunks), MaxChunks)
	}
	for i, chunk := range chunks {
		if err := checkChunk(chunk); err != nil {
			return fmt.Errorf("chunks[%d]: %w", i, err)
		}
	}
	return nil
}

func checkChunk(chunk *picketv1.Chunk) error {
	if chunk.GetText() == "" && len(chunk.GetVector()) == 0 {
		return errors.New("a chunk needs text or a vector")
	}
	if err := checkChunkMetadata(chunk.GetMetadata()); err != nil {
		return err
	}
	return cmp.Or(checkKnown(chunk), checkText("text", chunk.GetText(), MaxChunkText), checkVector(chunk.GetVector()))
}

func checkDimensions(chunks []*picketv1.Chunk, dimensions int) error {
	for i, chunk := range chunks {
		if len(chunk.GetVector()) == 0 {
			continue
		}
		if err := content.CheckLength(chunk.GetVector(), dimensions); err != nil {
			return fmt.Errorf("chunks[%d]: %w", i, err)
		}
	}
	return nil
}

// checkVector passes an absent vector, and one of any length.
func checkVector(vector []float32) error {
	if len(vector) == 0 {
		return nil
	}
	return content.CheckVector(vector)
}

// RetractDocuments checks a request. Whether a position lies within its
// document is for the store to say.
func RetractDocuments(req *picketv1.RetractDocumentsRequest) error {
	return invalid(checkWrite(req, req.GetRequestId()), each("retractions", req.GetRetractions(), checkRetraction),
		checkAnswers(req.GetAlso(), req.GetSpare()))
}

// checkAnswers takes the documents that a retraction or a purge is to reach by a guess, and those that it is not to.
func checkAnswers(also, spare []string) error {
	if len(also)+len(spare) > MaxItems {
		return fmt.Errorf("also and spare have %d items; the limit is %d", len(also)+len(spare), MaxItems)
	}
	for _, id := range slices.Concat(also, spare) {
		if err := checkID("a document in also or spare", id); err != nil {
			return err
		}
		if slices.Contains(also, id) && slices.Contains(spare, id) {
			return fmt.Errorf("document %s is in both also and spare", quote(id))
		}
	}
	return nil
}

func checkRetraction(r *picketv1.Retraction) error {
	if err := cmp.Or(checkID("document_id", r.GetDocumentId()), checkKnown(r)); err != nil {
		return err
	}
	if len(r.GetChunks()) > 0 && r.ExpectedVersion == nil {
		return fmt.Errorf("document %s: chunks need expected_version, since positions belong to one version", quote(r.GetDocumentId()))
	}
	if len(r.GetChunks()) > MaxChunks {
		return fmt.Errorf("document %s: %d chunk positions; the limit is %d", quote(r.GetDocumentId()), len(r.GetChunks()), MaxChunks)
	}
	for _, position := range r.GetChunks() {
		if position >= MaxChunks {
			return fmt.Errorf("document %s: chunk position %d is out of range", quote(r.GetDocumentId()), position)
		}
	}
	return nil
}

// SetExpiry checks a request.
func SetExpiry(req *picketv1.SetExpiryRequest) error {
	if req.GetExpiresAt() == nil && !req.GetNeverExpires() {
		return invalid(errors.New("set one of expires_at and never_expires"))
	}
	return invalid(
		checkWrite(req, req.GetRequestId()),
		checkExpiry(req.GetExpiresAt(), req.GetNeverExpires()),
		checkDocumentIDs(req.GetDocumentIds()),
	)
}

func checkDocumentIDs(ids []string) error {
	return each("document_ids", ids, func(id string) error { return checkID("the id", id) })
}

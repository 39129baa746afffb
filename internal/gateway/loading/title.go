package loading

import (
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A title may repeat text that is retracted. So a document with retractions has its title withheld until its record
// has a check that clears it (keys.TitleWithheld). The check travels with the marks, and a put brings its own.

// isTitleRetracted is the rule. A title that the document's id or a served chunk has gives nothing away. Any other is
// retracted if it overlaps a retracted chunk or has marked text, or if some retracted text is unknown.
func isTitleRetracted(doc *picketv1.Document, v *wire.Version, marks fingerprint.Marks, unknown bool) bool {
	title := fingerprint.Title(doc.GetTitle())
	retracted, served := partition(v, doc.GetChunks())
	if title == "" || title.IsIn(append(served, &picketv1.Chunk{Text: doc.GetId()})) {
		return false
	}
	marked, _ := title.Find(fingerprint.Union(marks, v.RetractedTitles))
	return unknown || marked || title.Overlaps(retracted)
}

// isStoredTitleRetracted applies the rule to what is left of a stored version.
func isStoredTitleRetracted(doc *picketv1.Document, v *wire.Version) bool {
	retracted, _ := partition(v, doc.GetChunks())
	erased := len(retracted) - len(slices.DeleteFunc(slices.Clone(retracted), isErased))
	unknown := erased > int(v.TitleCheck.GetRetractedChunks()) || v.TitleCheck == nil && (v.Forgotten || v.Overflowed)
	return isTitleRetracted(doc, v, v.Marks, unknown)
}

// checkTitle adds the check of a stored version's title to what has been learned of it. If it can't, the title stays
// withheld, and is checked later.
func (s Service) checkTitle(ctx context.Context, id string, v *wire.Version, doc *picketv1.Document, learned *wire.Version) {
	if !keys.TitleUnchecked(id, v) {
		return
	}
	check := &wire.TitleCheck{RetractedChunks: uint32(len(v.RetractedChunks)), Retracted: isStoredTitleRetracted(doc, v)}
	if check.Retracted {
		seal, err := s.Backend.UntitledSeal(ctx, id, v)
		if err != nil {
			return
		}
		check.UntitledSeal, learned.RetractedTitles = seal, fingerprint.Title(doc.GetTitle()).Marks()
	}
	learned.TitleCheck = check
}

// retractedTitleOf returns the marks of a superseded version's title, if it repeats that version's retracted chunks.
func retractedTitleOf(doc *picketv1.Document, v *wire.Version) fingerprint.Marks {
	if keys.WhollyRetracted(v) || !isTitleRetracted(doc, v, nil, false) {
		return nil
	}
	return fingerprint.Title(doc.GetTitle()).Marks()
}

// recallTitles gives the next version the retracted titles of its past. It reports whether they are all known, or will
// be once a debt is paid.
func (p *past) recallTitles(ctx context.Context, next *wire.Version) (known bool) {
	known = true
	for _, d := range p.debtors {
		next.RetractedTitles = fingerprint.Union(next.RetractedTitles, d.v.GetRetractedTitles())
		if !keys.TitleUnchecked(d.id, d.v) {
			continue
		}
		if doc, err := d.content(ctx); err != nil {
			known = known && keys.InDebt(d.v)
		} else if isStoredTitleRetracted(doc, d.v) {
			next.RetractedTitles = fingerprint.Union(next.RetractedTitles, fingerprint.Title(doc.GetTitle()).Marks())
		}
	}
	return known
}

// screenTitle gives a new version the check of its title, once its marks and retracted chunks are settled.
// A title that is retracted is never stored.
func screenTitle(doc *picketv1.Document, next *wire.Version, unknown, reinstates bool) {
	title := fingerprint.Title(doc.GetTitle())
	if reinstates {
		_, next.RetractedTitles = title.Find(next.RetractedTitles)
	}
	retracted := isTitleRetracted(doc, next, next.Marks, unknown)
	next.TitleCheck = &wire.TitleCheck{RetractedChunks: uint32(len(next.RetractedChunks)), Retracted: retracted}
	if retracted && !unknown {
		next.RetractedTitles = fingerprint.Union(next.RetractedTitles, title.Marks())
	}
}

// screenPutTitle is screenTitle for a plain put. Every correction of a retracted version says reinstate, so that lifts
// a title only if the put brings retracted text back, or says it unasked.
func (p *past) screenPutTitle(
	ctx context.Context, doc *picketv1.Document, put *wire.VersionCommand_Put, latest *wire.Version,
) {
	known := p.recallTitles(ctx, put.Version)
	reinstates := doc.GetReinstate() && (put.Revives || keys.RetractedExtent(latest) == 0)
	screenTitle(doc, put.Version, !known || put.Version.Forgotten, reinstates)
}

// screenTitle is the function of that name for a load. A file whose title is retracted is named after itself.
func (l *load) screenTitle(ctx context.Context) error {
	known := l.past.recallTitles(ctx, l.next)
	inherits := slices.ContainsFunc(l.past.debtors, func(d *debtor) bool {
		return keys.HasRetractions(d.v) || keys.TitleWithheld(d.id, d.v)
	})
	reinstates, err := l.mayReinstate()
	if err != nil || l.next.Retracted || !inherits && l.next.RetractedAt == 0 {
		return err
	}
	screenTitle(l.doc, l.next, !known || l.next.Forgotten, reinstates)
	if l.GetFiles() && l.next.TitleCheck.Retracted {
		l.doc.Metadata = content.MetadataWithout(l.doc.Title, l.doc.Metadata)
		l.doc.Title = keys.FileTitle(l.doc.GetId())
		l.next.TitleCheck.Retracted, l.next.Digest = false, fingerprint.Digest(l.doc)
	}
	return nil
}

package loading

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A title may repeat text that is retracted. So a document with retractions has its title withheld until its record
// has a check that clears it (keys.TitleWithheld). The check travels with the marks, and a put brings its own.

// judgeTitle is the rule. A title that the document's id or a served chunk has gives nothing away. Any other is
// retracted if it overlaps a retracted chunk or has marked text. Failing that, it is doubted if some retracted text is
// unknown, or was when an earlier version had the title.
func judgeTitle(doc *picketv1.Document, v *wire.Version, marks fingerprint.Marks, unknown bool) *wire.TitleCheck {
	check, title := &wire.TitleCheck{RetractedChunks: uint32(len(v.RetractedChunks))}, fingerprint.Title(doc.GetTitle())
	retracted, served := partition(v, doc.GetChunks())
	if title == "" {
		return check
	}
	marked, _ := title.Find(fingerprint.Union(marks, fingerprint.Marks(v.RetractedTitles).NotServed(served)))
	doubted, _ := title.Find(v.DoubtedTitles)
	check.Retracted = marked || title.Overlaps(retracted)
	check.Doubted = !check.Retracted && (unknown || doubted)
	// This searches the whole document, so it comes last.
	if (check.Retracted || check.Doubted) && title.IsIn(append(served, &picketv1.Chunk{Text: doc.GetId()})) {
		check.Retracted, check.Doubted = false, false
	}
	return check
}

// judgeStoredTitle applies the rule to what is left of a stored version.
func judgeStoredTitle(doc *picketv1.Document, v *wire.Version) *wire.TitleCheck {
	unknown := hasUncomparedChunks(doc, v) || v.TitleCheck.GetDoubted() || v.TitleCheck == nil && keys.IsForgotten(v)
	return judgeTitle(doc, v, v.Marks, unknown)
}

// hasUncomparedChunks reports whether a stored version lacks retracted chunks that its title was never compared with.
func hasUncomparedChunks(doc *picketv1.Document, v *wire.Version) bool {
	retracted, _ := partition(v, doc.GetChunks())
	erased := len(retracted) - len(slices.DeleteFunc(slices.Clone(retracted), isErased))
	return erased > max(int(v.TitleCheck.GetRetractedChunks()), markset.ChunksApartFromTitle(v.WithheldValues))
}

// titleApart is for a title whose check must wait for a debt, by which time the version's own retracted chunks may be
// gone. It returns the mark which says that the title overlaps none of them, if that is so.
func titleApart(doc *picketv1.Document, v *wire.Version) fingerprint.Marks {
	retracted, _ := partition(v, doc.GetChunks())
	if title := fingerprint.Title(doc.GetTitle()); title == "" || len(retracted) == 0 || title.Overlaps(retracted) {
		return nil
	}
	return markset.TitleApartSet(len(retracted))
}

// repeatsRetracted reports whether a version's title is retracted, or is a retracted heading that a served chunk has too.
func repeatsRetracted(doc *picketv1.Document, v *wire.Version) bool {
	title := fingerprint.Title(doc.GetTitle())
	retracted, served := partition(v, doc.GetChunks())
	return title != "" && len(retracted) > 0 && !title.IsIn([]*picketv1.Chunk{{Text: doc.GetId()}}) && title.Overlaps(retracted) &&
		(title.Repeats(retracted) || !title.IsIn(served))
}

// rememberTitle adds the title of a judged version to a record, so that later versions withhold it unless they serve it as text.
func rememberTitle(v *wire.Version, doc *picketv1.Document, judged *wire.Version, check *wire.TitleCheck) {
	switch title := fingerprint.Title(doc.GetTitle()); {
	case check.Retracted, !check.Doubted && repeatsRetracted(doc, judged):
		v.RetractedTitles = fingerprint.Union(v.RetractedTitles, title.Marks())
	case check.Doubted:
		v.DoubtedTitles = fingerprint.Union(v.DoubtedTitles, title.Marks())
	}
}

// retractedTitleOf returns the marks of a superseded version's title, if it repeats chunks that were retracted one by one.
func retractedTitleOf(doc *picketv1.Document, v *wire.Version) fingerprint.Marks {
	if !repeatsRetracted(doc, &wire.Version{RetractedChunks: v.RetractedChunks}) {
		return nil
	}
	return fingerprint.Title(doc.GetTitle()).Marks()
}

// recallTitles gives the next version the withheld titles of its past.
func (p *past) recallTitles(ctx context.Context, doc *picketv1.Document, next *wire.Version) {
	for _, d := range p.debtors {
		next.RetractedTitles = fingerprint.Union(next.RetractedTitles, d.v.GetRetractedTitles())
		next.DoubtedTitles = fingerprint.Union(next.DoubtedTitles, d.v.GetDoubtedTitles())
		if !keys.TitleUnchecked(d.id, d.v) {
			next.DoubtedTitles = fingerprint.Union(next.DoubtedTitles, d.titleClearedByText(ctx, doc))
			continue
		}
		if stored, err := d.content(ctx); err == nil {
			rememberTitle(next, stored, d.v, judgeStoredTitle(stored, d.v))
		} else if !keys.InDebt(d.v) { // no debt keeps the old title for a later check, and the new one may be the same
			rememberTitle(next, doc, next, &wire.TitleCheck{Doubted: true})
		}
	}
}

// titleClearedByText returns the marks of a title that may repeat what an earlier release retracted, and is served only
// because a chunk has it too. Those releases didn't remember such a title, and have erased what would tell. If the stored
// version can't be read, the new document's title stands in for it.
func (d *debtor) titleClearedByText(ctx context.Context, doc *picketv1.Document) fingerprint.Marks {
	if !fingerprint.Marks(d.v.GetMarks()).HasEarlier() || d.v.Retracted || keys.TitleWithheld(d.id, d.v) {
		return nil
	}
	stored, err := d.content(ctx)
	if err != nil {
		return fingerprint.Title(doc.GetTitle()).Marks()
	}
	_, served := partition(d.v, stored.GetChunks())
	if title := fingerprint.Title(stored.GetTitle()); title != "" && title.IsIn(served) {
		return title.Marks()
	}
	return nil
}

// screenTitle gives a new version the check of its title, once its marks and retracted chunks are settled.
// A title that is retracted is never stored. One that is doubted is.
func (p *past) screenTitle(ctx context.Context, doc *picketv1.Document, next *wire.Version, unknown, reinstates bool) {
	p.recallTitles(ctx, doc, next)
	if title := fingerprint.Title(doc.GetTitle()); reinstates {
		_, next.RetractedTitles = title.Find(next.RetractedTitles)
		_, next.DoubtedTitles = title.Find(next.DoubtedTitles)
	} else if p.vouched {
		_, next.DoubtedTitles = title.Find(next.DoubtedTitles)
	}
	unknown = unknown && (p.inDebt || !p.hasClearedTitle(doc, next.Digest))
	switch next.TitleCheck = judgeTitle(doc, next, p.marksAgainstTitle(ctx, doc), unknown); {
	case next.TitleCheck.Retracted:
		rememberTitle(next, doc, next, next.TitleCheck)
	case p.inDebt && (next.TitleCheck.Doubted || !unknown):
		next.TitleCheck = nil // it is checked once the debt is paid
	}
}

// marksAgainstTitle returns the marks that may withhold a new version's title. A title that has only the opening of a retracted
// sentence may be that sentence cut short. To reinstate the title lifts no mark, since the sentence stays retracted. So such
// a title is excused when it is reinstated, and then for as long as it is served.
func (p *past) marksAgainstTitle(ctx context.Context, doc *picketv1.Document) fingerprint.Marks {
	found, absent := fingerprint.Title(doc.GetTitle()).Find(p.marks)
	hasOnlyOpening := found && len(p.marks.Without(absent)) == 0
	if !found || hasOnlyOpening && (p.titleReinstated || p.servesTitle(ctx, doc.GetTitle())) {
		return nil
	}
	return p.marks
}

// servesTitle reports whether the document's latest version, from which nothing is retracted, is served under a title.
func (p *past) servesTitle(ctx context.Context, title string) bool {
	d := p.debtors[0]
	if len(p.debtors) > 1 || d.v == nil || keys.RetractedExtent(d.v) > 0 || keys.TitleWithheld(d.id, d.v) {
		return false
	}
	stored, err := d.content(ctx)
	if err != nil || stored.GetTitle() != title {
		return false
	}
	return !fingerprint.Title(title).IsIn(stored.GetChunks()) // or else only that chunk excused the title
}

// reinstateTitle lifts the marks of the retracted sentences that a title has, and returns all that are lifted.
func (p *past) reinstateTitle(doc *picketv1.Document) fingerprint.Marks {
	p.titleReinstated = true
	if found, absent := fingerprint.Title(doc.GetTitle()).Find(p.marks); found {
		p.keepOnly(absent)
	}
	return p.lifted
}

// hasClearedTitle reports whether a document's title is already served beside its unknown text. digest may be nil.
func (p *past) hasClearedTitle(doc *picketv1.Document, digest []byte) bool {
	return slices.ContainsFunc(p.debtors, func(d *debtor) bool {
		isSame := len(digest) > 0 && bytes.Equal(digest, d.v.GetDigest()) || d.latest != nil && d.latest.GetTitle() == doc.GetTitle()
		return isSame && hasUnknownText(d.v) && !d.v.Retracted && !keys.TitleWithheld(d.id, d.v)
	})
}

// screenPutTitle is screenTitle for a plain put. Every correction of a retracted version says reinstate, as does a put
// with doubted text. So that lifts a title, or an excerpt among its values, only if the put brings retracted text back,
// or says it unasked.
func (p *past) screenPutTitle(
	ctx context.Context, doc *picketv1.Document, put *wire.VersionCommand_Put, latest *wire.Version,
) {
	unasked := doc.GetReinstate() && keys.RetractedExtent(latest) == 0 && !p.doubted && !p.mayHaveUnmarkedParts(ctx, doc)
	if unasked && !p.revived {
		put.Lifted = p.reinstateTitle(doc)
	}
	reinstates := unasked || doc.GetReinstate() && p.revived
	p.screenTitle(ctx, doc, put.Version, p.unknown && !doc.GetReinstate(), reinstates)
	put.Version.WithheldValues = p.stillWithheld(doc, put.Version, reinstates)
}

// screenTitle is the method of that name for a load. A file whose title is retracted is named after itself.
func (l *load) screenTitle(ctx context.Context, reinstates bool) {
	inherits := slices.ContainsFunc(l.past.debtors, func(d *debtor) bool {
		return keys.HasRetractions(d.v) || keys.TitleWithheld(d.id, d.v)
	})
	if l.next.Retracted || !inherits && l.next.RetractedAt == 0 {
		return
	}
	if reinstates {
		l.put.Lifted = l.past.reinstateTitle(l.doc)
	}
	l.past.screenTitle(ctx, l.doc, l.next, l.past.unknown && !reinstates, reinstates)
	if isEmptied(l.next) {
		l.next.TitleCheck = emptiedTitleCheck(l.doc, l.next, l.next.TitleCheck)
	}
	if l.GetFiles() && l.next.TitleCheck.GetRetracted() {
		l.doc.Metadata = content.MetadataWithout(l.doc.Title, l.doc.Metadata)
		l.doc.Title = keys.FileTitle(l.doc.GetId())
		l.next.TitleCheck.Retracted, l.next.Digest = false, digestIn(l.Load, l.doc)
	}
}

package loading

import (
	"cmp"
	"context"
	"errors"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Erasable returns what of a version's title and metadata is known to have retracted text, and so is not to be stored.
func Erasable(v *wire.Version) content.Omission {
	return content.Omission{Title: v.TitleCheck.GetRetracted(), Values: markset.Values{Exact: string(fingerprint.Certain(v.WithheldValues))}}
}

// isEmptied reports whether every chunk of a version is retracted. No reader is served it then, so its title and
// metadata go, as they do when it is retracted whole. A later version may have them again.
func isEmptied(v *wire.Version) bool { return v.Chunks > 0 && len(v.RetractedChunks) == int(v.Chunks) }

// emptiedTitleCheck returns the check of such a version's title, or the given one if the title says no more than the id.
func emptiedTitleCheck(doc *picketv1.Document, v *wire.Version, check *wire.TitleCheck) *wire.TitleCheck {
	if title := fingerprint.Title(doc.GetTitle()); title == "" || title.IsIn([]*picketv1.Chunk{{Text: doc.GetId()}}) {
		return check
	}
	return &wire.TitleCheck{RetractedChunks: v.Chunks, Retracted: true}
}

// withheldValues returns the values of a version's metadata that have retracted text, or a title that is withheld.
// titles is the record with its retracted chunks, those titles' marks and any values withheld so far. check is that of its own title.
func withheldValues(doc *picketv1.Document, marks fingerprint.Marks, titles *wire.Version, check *wire.TitleCheck) []byte {
	retracted, doubted := fingerprint.Marks(titles.RetractedTitles), fingerprint.Marks(titles.DoubtedTitles)
	var compared fingerprint.Marks
	if check.GetRetracted() || check.GetDoubted() {
		compared = markset.TitleComparedSet()
	} else { // what its chunks and a cleared title have is served anyway
		_, served := partition(titles, doc.GetChunks())
		retracted = retracted.NotServed(served)
		if title := fingerprint.Title(doc.GetTitle()); check != nil {
			_, retracted = title.Find(retracted)
			_, doubted = title.Find(doubted)
		}
	}
	found := fingerprint.Union(marks, retracted).InMetadata(doc)
	return fingerprint.Join(titles.WithheldValues, found, fingerprint.Doubted(doubted.InMetadata(doc)), compared)
}

// emptiedValues is withheldValues for a version with no chunk left.
func emptiedValues(doc *picketv1.Document, check *wire.TitleCheck) []byte {
	return fingerprint.Union(fingerprint.AllValues(doc), withheldValues(doc, nil, &wire.Version{}, check))
}

// withheldValues returns the values of metadata that a load's version is served without.
func (l *load) withheldValues() []byte {
	still := l.past.stillWithheld(l.doc, l.next, l.reinstates)
	if isEmptied(l.next) {
		return fingerprint.Union(emptiedValues(l.doc, l.next.TitleCheck), still)
	}
	if l.next.TitleCheck == nil && !l.next.Retracted { // the chunks that are held back are never stored
		still = fingerprint.Union(still, titleApart(l.doc, l.next))
	}
	return fingerprint.Join(withheldValues(l.doc, l.past.marks, l.next, l.next.TitleCheck), excerpts(l.doc, l.next), still)
}

// stillWithheld returns the phrases of a new version's metadata that were withheld before, and that it doesn't serve.
// No mark finds an excerpt, such as a summary, which may outlast the chunk that it was taken from. So each version also
// remembers all excerpts, but for those that it reinstates.
func (p *past) stillWithheld(doc *picketv1.Document, next *wire.Version, reinstates bool) fingerprint.Marks {
	var before, remembered fingerprint.Marks
	for _, d := range p.debtors {
		remembered = fingerprint.Union(remembered, fingerprint.Remembered(d.v.GetWithheldValues()))
		if d.v != nil && !isEmptied(d.v) {
			before = fingerprint.Union(before, fingerprint.Certain(d.v.WithheldValues))
		}
	}
	if reinstates {
		return remembered.ExcerptsNotIn(doc)
	}
	_, kept := partition(next, doc.GetChunks())
	return fingerprint.Union(remembered, fingerprint.Union(before, remembered).Unserved(doc, kept))
}

// excerpts returns the values of a version's metadata that are part of its retracted chunks.
func excerpts(doc *picketv1.Document, v *wire.Version) fingerprint.Marks {
	retracted, kept := partition(v, doc.GetChunks())
	return fingerprint.Excerpts(doc, retracted, kept)
}

// rememberedExcerpts returns the marks by which later versions know the excerpts of the chunks that were retracted from
// a version one by one. They can only be taken while its debt keeps that text.
func rememberedExcerpts(doc *picketv1.Document, v *wire.Version) fingerprint.Marks {
	return fingerprint.Remembered(excerpts(doc, &wire.Version{RetractedChunks: v.RetractedChunks}))
}

// valuesNote adds marks to the latest version's values.
func (d *debtor) valuesNote(values fingerprint.Marks) []*wire.VersionCommand_Note {
	if values = values.Without(d.v.WithheldValues); len(values) == 0 {
		return nil
	}
	d.v.WithheldValues = fingerprint.Union(d.v.WithheldValues, values)
	return []*wire.VersionCommand_Note{{Id: d.id, Number: d.v.Number, Learned: &wire.Version{WithheldValues: values}}}
}

// ErrSuperseded says that a version is no longer the one that is served.
var ErrSuperseded = errors.New("the version has been replaced or retracted")

// CheckValues returns, as markset.Values.Exact has them, the values that will be withheld from a version once its debts
// are paid. It stores nothing.
func (s Service) CheckValues(ctx context.Context, id string, number uint64) (fingerprint.Marks, error) {
	stored, err := s.readDocuments(ctx, []string{id})
	if err != nil {
		return nil, err
	}
	v := stored.of[id]
	if v.GetNumber() != number || v.GetRetracted() {
		return nil, ErrSuperseded
	}
	values := fingerprint.Marks(v.WithheldValues)
	if !keys.LabelUnchecked(id, v) {
		return values, nil
	}
	if err := s.readMarks(ctx, stored, isNeverChecked); err != nil {
		return nil, err
	}
	d, wasForgotten := s.newDebtor(id, v), keys.IsForgotten(v)
	if _, err := d.content(ctx); err != nil {
		return nil, err
	}
	for _, note := range d.notes(ctx, true) {
		values = fingerprint.Union(values, note.GetLearned().GetWithheldValues())
	}
	if keys.InDebt(d.v) || !wasForgotten && keys.WithheldValues(id, d.v).Phrases {
		return nil, unreadable(id)
	}
	return values, nil
}

// labelNotes compares the latest version's title and metadata with what has been marked. It must be in the same command
// as the notes that pay a debt, since paying ends the doubt. Whatever has marked some text has read the content.
func (d *debtor) labelNotes(ctx context.Context) []*wire.VersionCommand_Note {
	if d.v.Retracted {
		return nil
	}
	learned := &wire.Version{}
	if keys.TitleUnchecked(d.id, d.v) {
		// Until its debts are paid, a title that is in doubt stays unchecked.
		if doc, err := d.content(ctx); err == nil && (len(d.v.Debts) == 0 || !judgeTitle(doc, d.v, nil, true).Doubted) {
			learned.TitleCheck = judgeStoredTitle(doc, d.v)
			rememberTitle(learned, doc, d.v, learned.TitleCheck)
		}
	}
	if keys.LabelUnchecked(d.id, d.v) && len(d.v.Debts) == 0 {
		_, _ = d.content(ctx) // without it, the values stay unchecked
	}
	switch {
	case d.latest == nil:
	case isEmptied(d.v):
		learned.TitleCheck = emptiedTitleCheck(d.latest, d.v, learned.TitleCheck)
		learned.WithheldValues = emptiedValues(d.latest, cmp.Or(learned.TitleCheck, d.v.TitleCheck))
	default:
		titles := &wire.Version{
			RetractedChunks: d.v.RetractedChunks,
			RetractedTitles: fingerprint.Union(d.v.RetractedTitles, learned.RetractedTitles),
			DoubtedTitles:   fingerprint.Union(d.v.DoubtedTitles, learned.DoubtedTitles),
		}
		values := withheldValues(d.latest, d.v.Marks, titles, cmp.Or(learned.TitleCheck, d.v.TitleCheck))
		_, kept := partition(d.v, d.latest.GetChunks())
		earlier := fingerprint.Remembered(d.v.WithheldValues).Unserved(d.latest, kept)
		learned.WithheldValues = fingerprint.Join(values, excerpts(d.latest, d.v), earlier)
	}
	if d.addErasure(ctx, learned) != nil {
		// The title stays withheld, and is checked again.
		learned = &wire.Version{WithheldValues: fingerprint.Marks(learned.WithheldValues).Without(markset.TitleComparedSet())}
	}
	if learned.TitleCheck == nil && d.latest != nil && keys.TitleUnchecked(d.id, d.v) && !hasUncomparedChunks(d.latest, d.v) {
		learned.WithheldValues = fingerprint.Union(learned.WithheldValues, titleApart(d.latest, d.v))
	}
	if learned.TitleCheck == nil && len(learned.WithheldValues) == 0 {
		return nil
	}
	d.v.WithheldValues = fingerprint.Union(d.v.WithheldValues, learned.WithheldValues)
	return []*wire.VersionCommand_Note{{Id: d.id, Number: d.v.Number, Learned: learned}}
}

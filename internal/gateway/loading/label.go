package loading

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// Erasable returns what of a version's title and metadata is known to have retracted text, and so is not to be stored.
func Erasable(v *wire.Version) content.Omission {
	return content.Omission{Title: v.TitleCheck.GetRetracted(), Values: fingerprint.Values{Exact: string(v.WithheldValues)}}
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

// withheldValues returns the values of metadata that a load's version is stored without.
func (l *load) withheldValues() []byte {
	if isEmptied(l.next) {
		return fingerprint.AllValues(l.doc)
	}
	return l.past.marks.InMetadata(l.doc)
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
			rememberTitle(learned, doc, learned.TitleCheck)
		}
	}
	learned.WithheldValues = fingerprint.Marks(d.v.Marks).InMetadata(d.latest)
	if d.latest != nil && isEmptied(d.v) {
		learned.WithheldValues = fingerprint.AllValues(d.latest)
		learned.TitleCheck = emptiedTitleCheck(d.latest, d.v, learned.TitleCheck)
	}
	if d.addErasure(ctx, learned) != nil {
		learned = &wire.Version{WithheldValues: learned.WithheldValues} // the title stays withheld, and is checked again
	}
	if learned.TitleCheck == nil && len(learned.WithheldValues) == 0 {
		return nil
	}
	return []*wire.VersionCommand_Note{{Id: d.id, Number: d.v.Number, Learned: learned}}
}

// addErasure lets index nodes erase all that is now known to have retracted text, if the label has some of it.
func (d *debtor) addErasure(ctx context.Context, learned *wire.Version) (err error) {
	e := &wire.LabelErasure{
		Title:  learned.TitleCheck.GetRetracted() || d.v.TitleCheck.GetRetracted(),
		Values: fingerprint.Union(d.v.WithheldValues, learned.WithheldValues),
	}
	omission := content.OmissionOf(e)
	label := &picketv1.Document{Metadata: d.latest.GetMetadata(), MetadataLists: d.latest.GetMetadataLists()}
	if e.Title && d.latest.GetTitle() != "" || omission.Values.AnyIn(label) {
		learned.LabelErasure = e
		e.Seal, err = d.Backend.SealWithout(ctx, d.id, d.v, omission)
	}
	return err
}

// valueNotes is labelNotes for a put, which checks its own title, but may turn out to write no version.
func (d *debtor) valueNotes() []*wire.VersionCommand_Note {
	values := fingerprint.Marks(d.v.Marks).InMetadata(d.latest)
	if d.v.Retracted || len(values) == 0 {
		return nil
	}
	return []*wire.VersionCommand_Note{{Id: d.id, Number: d.v.Number, Learned: &wire.Version{WithheldValues: values}}}
}

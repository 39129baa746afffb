package loading

import (
	"bytes"
	"context"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/store/provisional"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A line may repeat a move whose old id has since been given to another document, the newcomer. If it gains some of that
// one's text, the text may have moved under the old time. That is a question.

// takeFromNewcomers has the document inherit from each newcomer whose text it gains.
func (l *load) takeFromNewcomers(ctx context.Context) error {
	id := l.doc.GetId()
	if l.GetOnlyExpiries() || l.isOutdated() || bytes.Equal(l.next.Digest, l.latest.GetDigest()) || keys.WhollyRetracted(l.latest) {
		return nil
	}
	for _, from := range l.stored.moves.OldIDs(id) {
		if l.stored.of[from] == nil || l.hasMovedOn || slices.Contains(l.ids, from) || l.stored.moves.StandsFor(from, id) {
			continue
		}
		traces, err := l.gainsFrom(ctx, from)
		if err != nil {
			return err
		} else if len(traces) == 0 {
			continue
		}
		suspicion := &picketv1.Suspicion{Giver: "doc:" + from, Taker: "doc:" + id, Reason: picketv1.Suspicion_REASON_COPIED_TEXT, Traces: traces}
		answered, err := l.readAnswers(ctx, suspicion.Giver, suspicion.Taker)
		if err != nil {
			return err
		}
		if provisional.VerdictOn(answered, suspicion) != picketv1.Verdict_VERDICT_RELEASE {
			l.put.Inherits, l.ids, l.asked = append(l.put.Inherits, from), append(l.ids, from), append(l.asked, suspicion)
			l.skipped = append(l.skipped, from)
		}
	}
	return nil
}

// distinctLength is that of a text which two documents don't have by chance, as they may "It has 12 days left to run".
const distinctLength = 30

// gainsFrom returns no trace unless the document gains retracted or served text of a newcomer. The traces stand for the
// newcomer's last retraction and its content, so that an answer covers no later ones.
func (l *load) gainsFrom(ctx context.Context, id string) (traces []*picketv1.SharedTrace, _ error) {
	newcomer := l.stored.of[id]
	if l.isRetractedSinceTaken(id) {
		theirs := l.recall(ctx, l.stored, []string{id})
		if gains, err := l.gainsAny(ctx, theirs.marks); err != nil {
			return nil, err
		} else if gains || theirs.unknown {
			traces = append(traces, &picketv1.SharedTrace{Hash: newcomer.RetractedAt})
		}
	}
	if newcomer.Retracted {
		return traces, nil
	}
	content, err := l.newDebtor(id, newcomer).content(ctx)
	if err != nil && !errors.Is(err, ErrErased) {
		return nil, unreadable(id)
	}
	_, served := partition(newcomer, content.GetChunks())
	gains, err := l.gainsAny(ctx, fingerprint.Mark(served, nil))
	if gains {
		traces = append(traces, &picketv1.SharedTrace{Hash: newcomer.Content})
	}
	return traces, err
}

// gainsAny leaves out what the document serves already, such as the sentences of a form that both have.
func (l *load) gainsAny(ctx context.Context, theirs fingerprint.Marks) (bool, error) {
	marks := fingerprint.Marks(markset.Of(slices.DeleteFunc(markset.List(theirs), func(m markset.Mark) bool {
		return m.Length() < distinctLength
	})))
	if found, _ := marks.Find(l.doc.GetChunks()); len(found) == 0 {
		return false, nil
	}
	own := &past{debtors: []*debtor{l.newDebtor(l.doc.GetId(), l.latest)}}
	served, err := own.served(ctx, l.doc, l.next.Digest, nil)
	_, unserved := marks.Find(served)
	found, _ := unserved.Find(l.doc.GetChunks())
	return len(found) > 0, err
}

// copiesFromNewcomers returns what the permission store must learn of those questions.
func copiesFromNewcomers(steps []step) (copies []*picketv1.CopyRestrictions) {
	for _, s := range steps {
		if s.load == nil || !s.load.writes {
			continue
		}
		for _, asked := range s.load.asked {
			copies = append(copies, &picketv1.CopyRestrictions{
				From: asked.Giver, To: asked.Taker, Provisional: true, Strict: true, Placed: true, Anew: true, KeepsLinks: true,
			})
		}
	}
	return copies
}

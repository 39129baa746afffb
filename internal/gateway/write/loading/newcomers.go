package loading

import (
	"bytes"
	"context"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// A line may repeat a move whose old id a release up to 0.3.1 has given to another document, the newcomer. If it gains some
// of that one's text, the text may have moved under the old time. That is a question. So it is if the move has no time, and
// its old id is in service again.

// mayGainText reports whether the line may serve text that the stored version lacks.
func (l *load) mayGainText() bool {
	isChanged := !bytes.Equal(l.next.Digest, l.latest.GetDigest())
	return isChanged && !l.GetOnlyExpiries() && l.verdict == feedmoves.Loads && !l.isOutdated() && !keys.WhollyRetracted(l.latest)
}

// takeFromNewcomers has the document inherit from each newcomer whose text it gains.
func (l *load) takeFromNewcomers(ctx context.Context) error {
	id := l.doc.GetId()
	if !l.mayGainText() {
		return nil
	}
	for _, from := range l.stored.moves.OldIDs(id) {
		if l.stored.of[from] == nil || slices.Contains(l.ids, from) || !l.mayHaveNewcomer(from) {
			continue
		}
		gained, err := l.gainsFrom(ctx, from)
		if err == nil && len(gained.traces) > 0 {
			err = l.takeInDoubt(ctx, from, gained.traces)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *load) mayHaveNewcomer(from string) bool {
	isServed := !feedmoves.StandingOf(l.stored.of[from]).HasEnded()
	return slices.ContainsFunc(l.stored.moves.MovesFrom(from), func(m *picketv1.Move) bool {
		return m.To == l.doc.GetId() && (m.Until != feedmoves.Undated || isServed && l.doc.GetMovedAt() == nil)
	})
}

// isRetractedSinceTaken reports whether an old id has lost text since the document last took its marks.
func (l *load) isRetractedSinceTaken(from string) bool {
	var inherited uint64
	for _, link := range l.stored.links[pair{from, l.doc.GetId()}] {
		inherited = max(inherited, link.Inherited)
	}
	return l.stored.of[from].GetRetractedAt() > inherited
}

// takeInDoubt has the document inherit from another as a question, unless a person has released that.
func (l *load) takeInDoubt(ctx context.Context, from string, shared []*picketv1.SharedTrace) error {
	suspicion := &picketv1.Suspicion{
		Giver: "doc:" + from, Taker: "doc:" + l.doc.GetId(), Reason: picketv1.Suspicion_REASON_COPIED_TEXT, Traces: shared,
	}
	answered, err := l.readAnswers(ctx, suspicion.Giver, suspicion.Taker)
	if err == nil && provisional.VerdictOn(answered, suspicion) != picketv1.Verdict_VERDICT_RELEASE {
		l.put.Inherits, l.ids, l.asked = append(l.put.Inherits, from), append(l.ids, from), append(l.asked, suspicion)
		l.skipped = append(l.skipped, from)
	}
	return err
}

// distinctLength is that of a text which two documents don't have by chance, as they may "It has 12 days left to run".
const distinctLength = 30

// A gain is what a line has of another document's text, and its stored version lacks.
type gain struct {
	// traces is empty if there is none. They stand for the other's last retraction, its content and the sentences that
	// it has lost, so that an answer covers no later ones.
	traces []*picketv1.SharedTrace
	// theirs marks the other's retracted and served text, and count is how many of those marks the line gains.
	theirs fingerprint.Marks
	count  int
}

func (l *load) gainsFrom(ctx context.Context, id string) (gained gain, _ error) {
	other := l.stored.of[id]
	add := func(theirs fingerprint.Marks, isUnknown bool, hash uint64) error {
		count, err := l.countGained(ctx, theirs)
		if gained.theirs, gained.count = fingerprint.Union(gained.theirs, theirs), gained.count+count; count > 0 || isUnknown {
			gained.traces = append(gained.traces, &picketv1.SharedTrace{Hash: hash})
		}
		return err
	}
	var err error
	if gained.traces, err = l.gainedOfCuts(ctx, other); err != nil {
		return gained, err
	}
	if l.isRetractedSinceTaken(id) {
		theirs := l.recall(ctx, l.stored, []string{id})
		if err := add(theirs.marks, theirs.unknown, other.RetractedAt); err != nil {
			return gained, err
		}
	}
	if other.Retracted {
		return gained, nil
	}
	content, err := l.newDebtor(id, other).content(ctx)
	if err != nil && !errors.Is(err, ErrErased) {
		return gained, unreadable(id)
	}
	_, served := partition(other, content.GetChunks())
	err = add(fingerprint.Mark(served, nil), false, other.Content)
	return gained, err
}

// countGained leaves out what the document serves already, such as the sentences of a form that both have.
func (l *load) countGained(ctx context.Context, theirs fingerprint.Marks) (int, error) {
	marks := fingerprint.Marks(markset.Of(slices.DeleteFunc(markset.List(theirs), func(m markset.Mark) bool {
		return m.Length() < distinctLength
	})))
	if countFound(marks, l.doc.GetChunks()) == 0 {
		return 0, nil
	}
	served, err := l.servedChunks(ctx)
	_, unserved := marks.Find(served)
	return countFound(unserved, l.doc.GetChunks()), err
}

func countFound(marks fingerprint.Marks, chunks []*picketv1.Chunk) int {
	found, absent := marks.Find(chunks)
	return max(len(markset.List(marks.Without(absent))), min(len(found), 1))
}

// servedChunks returns those of the stored version.
func (l *load) servedChunks(ctx context.Context) ([]*picketv1.Chunk, error) {
	if l.own == nil {
		l.own = l.newDebtor(l.doc.GetId(), l.latest)
	}
	return (&past{debtors: []*debtor{l.own}}).served(ctx, l.doc, l.next.Digest, nil)
}

// noteCut records the sentences that a new version takes from a newcomer. Its old text isn't kept, and a later line may gain them.
func (l *load) noteCut(ctx context.Context, planned *step) error {
	if !l.writes || l.GetFiles() || l.latest.GetMovedOver() == 0 {
		return nil
	}
	served, err := l.servedChunks(ctx)
	if lost := distinctSentences(served).Without(distinctSentences(l.doc.GetChunks())); len(lost) > 0 {
		cut := &wire.Transfer{}
		cut.Passages, cut.HighBits = lost.Split()
		planned.notes = append(slices.Clip(planned.notes), &wire.VersionCommand_Note{Id: l.doc.GetId(), Transfer: cut})
	}
	return err
}

// gainedOfCuts returns the sentences that the line gains, and that the document now at another id has lost.
func (l *load) gainedOfCuts(ctx context.Context, other *wire.Version) (shared []*picketv1.SharedTrace, _ error) {
	var lost traceset.Set
	for _, cut := range other.Transfers {
		if cut.To == "" && cut.Last > other.MovedOver {
			lost = append(lost, traceset.OfTransfer(cut)...)
		}
	}
	if len(lost) > 0 {
		lost = distinctSentences(l.doc.GetChunks()).Among(lost.Tidy())
	}
	if len(lost) == 0 {
		return nil, nil
	}
	served, err := l.servedChunks(ctx)
	for _, hash := range lost.Without(distinctSentences(served)).Numbers() {
		shared = append(shared, &picketv1.SharedTrace{Hash: hash})
	}
	return shared, err
}

func distinctSentences(chunks []*picketv1.Chunk) traceset.Set {
	return traces.OfLongSentences(chunks, distinctLength)
}

// copiesInDoubt returns what the permission store must learn of those questions.
func copiesInDoubt(steps []step) (copies []*picketv1.CopyRestrictions) {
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

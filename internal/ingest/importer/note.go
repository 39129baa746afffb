package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
)

// errNoteChanged says that another load of the source has begun since this one read its note.
var errNoteChanged = errors.New("another load of this source began meanwhile")

// untilNoteHolds repeats an attempt that another load has overtaken, so that its files are judged against that one's.
func untilNoteHolds[T any](attempt func() (T, error)) (T, error) {
	for {
		if result, err := attempt(); !errors.Is(err, errNoteChanged) && refusal.ReasonOf(err) != refusal.Overtaken {
			return result, err
		}
	}
}

func (s *session) noteIn(current *rules.State) (rules.Note, error) {
	return rules.ParseNote(current.Notes[s.sourceName()])
}

// saveSyncNote is saveNote for a load that has compared its rows already. From the note on, the store refuses a late
// write that would weaken one of them. If one came before that, the rows are compared once more.
func (s *session) saveSyncNote(ctx context.Context, current *rules.State, note rules.Note) error {
	if s.confirmed {
		return s.saveNote(ctx, current, note, "")
	}
	err := s.saveNote(ctx, current, note, s.permissionToken)
	if errors.Is(err, errNoteChanged) {
		if err = s.saveNote(ctx, current, note, ""); err == nil {
			s.confirmed, err = true, errNoteChanged
		}
	}
	return err
}

// saveNote replaces the note that current has. It comes before the changes, so that a run that is interrupted counts too.
func (s *session) saveNote(ctx context.Context, current *rules.State, note rules.Note, basedOn string) error {
	encoded, err := note.Encode()
	if err != nil {
		return err
	}
	_, err = patiently(ctx, s.cluster.WritePermissions, &picketv1.WritePermissionsRequest{
		Source: s.sourceName(), RequestId: rand.Text(), ExportId: s.exportID, BasedOn: basedOn,
		Authoritative: s.claimsAuthority, // so a key without the scope lift fails before anything is written
		SourceNote:    encoded, ExpectedSourceNote: append([]byte{}, current.Notes[s.sourceName()]...),
	})
	if isConflict(err) {
		return errNoteChanged
	}
	return err
}

// withoutRepeats leaves out the stale files that may be loaded again, and that bring nothing new. A file
// that stays the same for months, beside others of its source that change, so needs no operator.
func withoutRepeats(stale []age.Stale, diff *rules.Diff, mayRepeat func(age.Stale) bool) []age.Stale {
	return slices.DeleteFunc(slices.Clone(stale), func(s age.Stale) bool { return mayRepeat(s) && diff.Repeats(s.File) })
}

// closeOnly applies what stale files close, and then fails. They replace no file in the source's note.
func (s *session) closeOnly(ctx context.Context, files *rules.Set, diff *rules.Diff, stale []age.Stale) error {
	s.endsPins, s.reclaims = false, false
	if err := s.applyClosings(ctx, files, diff, diff.Closings()); err != nil {
		return err
	}
	return &age.Error{Stale: stale, Outcome: fmt.Sprintf(
		"Nothing was granted, and no document loaded. Changes that close access: %d applied.", s.changed)}
}

// applyClosings is for files that aren't loaded in full, or not yet.
func (s *session) applyClosings(ctx context.Context, files *rules.Set, diff *rules.Diff, closings []rules.Step) error {
	if len(closings) > 0 {
		if _, err := untilNoteHolds(func() (struct{}, error) { return struct{}{}, s.notePartial(ctx, files) }); err != nil {
			return err
		}
	}
	return s.restrict(ctx, diff, closings)
}

// notePartial records the date of such files, so that an older file can't open what they are about to close.
func (s *session) notePartial(ctx context.Context, files *rules.Set) error {
	current, err := s.readPermissions(ctx, onlyNotes)
	if err != nil {
		return err
	}
	note, err := s.noteIn(current)
	if err != nil {
		return err
	}
	now := time.Now()
	note = note.Upgraded(true, now) // without a note, the source may have an earlier release's rules
	history, changed := note.AfterPartial(files.Load(note, s.asOf, rules.Drop), now)
	if !changed {
		return nil
	}
	note.History = history
	return s.saveNote(ctx, current, note, "")
}

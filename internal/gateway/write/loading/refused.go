package loading

import (
	"cmp"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// keepOutUnwritten sees to it that the text of puts that will make no version is neither embedded nor staged. That is all
// of them if the store is going to refuse one. They are still sent, since a repeat must get the first answer, but as
// retracted versions, which have no content. None is stored, since the command depends on the records that rule it out.
func keepOutUnwritten(steps []step, stored records) {
	anyRefused := false
	for i, s := range steps {
		if s.put.Version == nil {
			continue
		}
		why, outdated := foresee(s.put, stored.of[s.put.Id])
		refused := why != ""
		if (refused || outdated) && !slices.Contains(s.read, s.put.Id) {
			steps[i].read = append(slices.Clone(s.read), s.put.Id)
		}
		anyRefused, s.put.Version.Retracted = anyRefused || refused, s.put.Version.Retracted || outdated
	}
	for _, s := range steps {
		if anyRefused && s.put.Version != nil {
			s.put.Version.Retracted = true
		}
	}
}

// foreseenConflicts returns the reasons for which the store is going to refuse a command.
func foreseenConflicts(steps []step, stored records) (conflicts []string) {
	for _, s := range steps {
		if expected, number := s.confirmed, stored.of[s.put.Id].GetNumber(); expected != nil && expected.ExpectedVersion != nil && *expected.ExpectedVersion != number {
			conflicts = append(conflicts, fmt.Sprintf("%q is at version %d, not %d", s.put.Id, number, *expected.ExpectedVersion))
		}
		if isWrittenSinceBasis(s, stored.of[s.put.Id]) {
			conflicts = append(conflicts, fmt.Sprintf("%q has been written or retracted since the token in based_on: read it again", s.put.Id))
		}
		if s.put.Version == nil {
			continue
		}
		if why, _ := foresee(s.put, stored.of[s.put.Id]); why != "" {
			conflicts = append(conflicts, why)
		}
	}
	return conflicts
}

// isWrittenSinceBasis is for a load's step.
func isWrittenSinceBasis(s step, latest *wire.Version) bool {
	basedOn := cmp.Or(s.confirmed.GetBasedOn(), s.put.BasedOn)
	return basedOn != nil && basedOn.Revision < versions.ButForMoves(latest, latest.GetWritten())
}

// foresee has the store's conditions for a put, in the store's order. latest may be nil.
func foresee(put *wire.VersionCommand_Put, latest *wire.Version) (whyRefused string, outdated bool) {
	isFirst := feedgate.HasOnlyWords(latest)
	if put.ExpectedVersion != nil && *put.ExpectedVersion != latest.GetNumber() && (!isFirst || *put.ExpectedVersion != 0) {
		return fmt.Sprintf("%q is at version %d, not %d", put.Id, latest.GetNumber(), *put.ExpectedVersion), false
	}
	if latest != nil && latest.SourceVersion != nil {
		switch own, stored := put.Version.SourceVersion, *latest.SourceVersion; {
		case own == nil && isFirst:
		case own == nil:
			return fmt.Sprintf("%q has a source_version, so a put must bring one", put.Id), false
		case *own < stored, *own == stored && !put.WholeRecord:
			return "", true
		}
	}
	if !put.Reinstate && (put.Revives || keys.RetractedExtent(latest) > 0) {
		return fmt.Sprintf("%q is retracted, wholly or in part, or has text that may have been, so a put needs reinstate", put.Id), false
	}
	return "", false
}

package loading

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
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
		refused, outdated := foresee(s.put, stored.of[s.put.Id])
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

// foresee has the store's conditions for a put, in the store's order. latest may be nil.
func foresee(put *wire.VersionCommand_Put, latest *wire.Version) (refused, outdated bool) {
	if put.ExpectedVersion != nil && *put.ExpectedVersion != latest.GetNumber() {
		return true, false
	}
	if latest != nil && latest.SourceVersion != nil {
		switch own, stored := put.Version.SourceVersion, *latest.SourceVersion; {
		case own == nil:
			return true, false
		case *own < stored, *own == stored && !put.WholeRecord:
			return false, true
		}
	}
	return !put.Reinstate && (put.Revives || keys.RetractedExtent(latest) > 0), false
}

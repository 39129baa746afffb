package importer

import (
	"context"

	"larkmoor.example/picket/internal/ingest/rules"
)

// withoutCutRows leaves out the rows that may grant too much because a file was cut in its last cell,
// and says why. current may be nil.
func (s *session) withoutCutRows(
	ctx context.Context, wanted *rules.Set, current *rules.State,
) (rest *rules.Set, warnings []string, err error) {
	if !wanted.EndsInName() && !wanted.EndsInLevel() {
		return wanted, nil, nil
	}
	if current == nil {
		if current, err = s.readPermissions(ctx, withSources); err != nil {
			return nil, nil, err
		}
	}
	rest, warnings = wanted.WithoutCutRows(current)
	if !rest.EndsInLevel() {
		return rest, warnings, nil
	}
	rest, more := rest.WithoutGrantsUnderCutLevels(current)
	return rest, append(warnings, more...), nil
}

package importer

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/rules"
)

// withoutCutRows leaves out the rows that may grant too much because a file was cut in its last cell,
// and says why. current may be nil.
func (s *session) withoutCutRows(
	ctx context.Context, wanted *rules.Set, current *rules.State,
) (rest *rules.Set, warnings []string, err error) {
	names := wanted.OpenNames()
	if len(names) == 0 && !wanted.EndsInLevel() {
		return wanted, nil, nil
	}
	if current == nil {
		if current, err = s.readPermissions(ctx, withSources); err != nil {
			return nil, nil, err
		}
	}
	// A source's first file is commonly typed by hand, and then often has no final line end.
	isFirst := len(current.Notes[s.sourceName()]) == 0 && len(current.From(s.sourceName())) == 0
	if isFirst && len(names) > 0 {
		resp, err := patiently(ctx, s.cluster.CheckNames, &picketv1.CheckNamesRequest{Names: names, WithLonger: true})
		if err != nil {
			return nil, nil, err
		}
		names = wanted.WithLongerOnes(names, resp.GetLonger())
	}
	rest, warnings = wanted.WithoutCutRows(current, names)
	if !rest.EndsInLevel() {
		return rest, warnings, nil
	}
	rest, more := rest.WithoutGrantsUnderCutLevels(current, isFirst)
	return rest, append(warnings, more...), nil
}

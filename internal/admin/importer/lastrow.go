package importer

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/rules"
)

// withoutCutRows leaves out the rows whose last name may have been cut short, and says why. current may be nil.
func (s *session) withoutCutRows(
	ctx context.Context, wanted *rules.Set, current *rules.State,
) (rest *rules.Set, warnings []string, err error) {
	names := wanted.OpenNames()
	if len(names) == 0 {
		return wanted, nil, nil
	}
	if current == nil {
		if current, err = s.readPermissions(ctx, withSources); err != nil {
			return nil, nil, err
		}
	}
	// A source's first file is commonly typed by hand, and then often has no final line end.
	if len(current.Notes[s.sourceName()]) == 0 && len(current.From(s.sourceName())) == 0 {
		resp, err := patiently(ctx, s.cluster.CheckNames, &picketv1.CheckNamesRequest{Names: names, WithLonger: true})
		if err != nil {
			return nil, nil, err
		}
		names = wanted.WithLongerOnes(names, resp.GetLonger())
	}
	rest, warnings = wanted.WithoutCutRows(current, names)
	return rest, warnings, nil
}

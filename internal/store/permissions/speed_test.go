package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/validate"
)

// BenchmarkLoad applies full requests of new rows, by today's rules and by those of release 0.1.0.
func BenchmarkLoad(b *testing.B) {
	for _, replaying := range []bool{false, true} {
		b.Run(fmt.Sprint("replaying=", replaying), func(b *testing.B) {
			store := permissionstest.New(b)
			store.Replaying = replaying
			for n := 0; b.Loop(); {
				req := &request{AllowUnknown: true, Source: "default"}
				for ; len(req.Changes) < validate.MaxItems; n++ {
					row := rules.Rule{Object: fmt.Sprint("doc:", n), Relation: rules.Parent}
					row.Subject = fmt.Sprint("folder:", n%20_000)
					req.Changes = append(req.Changes, rules.Step{Rule: row}.Change())
				}
				_, err := store.WritePermissions(b.Context(), req)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkOrdinaryWrites applies one change at a time, as a firm's day brings them: each is made, and then undone.
func BenchmarkOrdinaryWrites(b *testing.B) {
	const docs, users, groups, folders = 100_000, 5000, 600, 2000
	store, r := permissionstest.New(b), rand.New(rand.NewPCG(1, 1))
	row := func(object string, objects int, relation rules.Relation, subject string, subjects int) rules.Rule {
		return rules.Rule{Object: fmt.Sprint(object, r.IntN(objects)), Relation: relation, Subject: fmt.Sprint(subject, r.IntN(subjects))}
	}
	write := func(steps ...rules.Step) {
		req := &request{}
		for _, step := range steps {
			req.Changes = append(req.Changes, step.Change())
		}
		_, err := store.WritePermissions(b.Context(), req)
		require.NoError(b, err)
	}
	var load []rules.Step
	for i := range docs {
		load = append(load, rules.Step{Rule: rules.Rule{Object: fmt.Sprint("doc:", i), Relation: rules.Parent, Subject: fmt.Sprint("folder:", i%folders)}})
		if i < users {
			load = append(load, rules.Step{Rule: rules.Rule{Object: fmt.Sprint("group:", i%groups), Relation: rules.Member, Subject: fmt.Sprint("user:", i)}})
		}
		if 0 < i && i < folders {
			load = append(load, rules.Step{Rule: rules.Rule{Object: fmt.Sprint("folder:", i), Relation: rules.Parent, Subject: fmt.Sprint("folder:", i/5)}})
		}
		if 0 < i && i < groups {
			load = append(load, rules.Step{Rule: rules.Rule{Object: fmt.Sprint("group:", i/4), Relation: rules.Member, Subject: fmt.Sprint("group:", i)}})
		}
	}
	for some := range slices.Chunk(load, validate.MaxItems) {
		write(some...)
	}
	b.ReportAllocs()
	var last rules.Rule
	for n := 0; b.Loop(); n++ {
		if n%2 == 0 {
			last = pick(r, row("doc:", docs, rules.Viewer, "user:", users), row("doc:", docs, rules.Viewer, "group:", groups),
				row("doc:", docs, rules.Blocked, "user:", users), row("group:", groups, rules.Member, "user:", users),
				row("group:", groups, rules.Member, "user:", users), row("folder:", folders, rules.Viewer, "group:", groups),
				row("doc:", docs, rules.Parent, "folder:", folders))
		}
		write(rules.Step{Rule: last, Remove: n%2 == 1})
	}
}

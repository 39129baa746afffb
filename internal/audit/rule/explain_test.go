package rule

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Each of a long chain of folders grants to, and walls off, one of a long chain of groups.
func TestExplainTakesMemoryLinearInDepth(t *testing.T) {
	const depth = 5000
	user, doc := &past.Object{Name: "user:ana"}, &past.Object{Name: "doc:claim"}
	objects := past.Objects{user.Name: user, doc.Name: doc}
	member, child := user, doc
	for i := range depth {
		group, folder := &past.Object{Name: fmt.Sprint("group:", i)}, &past.Object{Name: fmt.Sprint("folder:", i)}
		objects[group.Name], objects[folder.Name] = group, folder
		member.Facts = append(member.Facts, past.Fact{Relation: keys.MemberOf, Target: group})
		child.Facts = append(child.Facts, past.Fact{Relation: keys.Parent, Target: folder})
		folder.Facts = []past.Fact{{Relation: keys.Viewer, Target: group}, {Relation: keys.Blocked, Target: group}}
		member, child = group, folder
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var asker Asker
	asker.Become(objects, 0, 0, "ana")
	verdict := asker.Judge("claim", &wire.Version{Number: 1, Chunks: 1})
	why := verdict.Explain()
	runtime.ReadMemStats(&after)

	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2000*depth))
	require.Len(t, why.Grants, maxPaths)
	require.Len(t, why.Denials, maxPaths)
	require.Equal(t, []string{"user:ana", "group:0"}, why.Grants[0].Principals)
	require.Equal(t, []string{"doc:claim", "folder:0", "folder:1"}, why.Grants[1].Objects)
}

func TestExplainTellsAWithdrawalFromARetraction(t *testing.T) {
	var asker Asker
	asker.Become(past.Objects{"user:ana": {Name: "user:ana"}, "doc:a": {Name: "doc:a"}}, 0, 0, "ana")
	for want, version := range map[string]*wire.Version{
		"is retracted":        {Retracted: true},
		"its file is gone":    {Retracted: true, Withdrawn: true},
		"its file has moved ": {Retracted: true, Withdrawn: true, MovedTo: "b"},
	} {
		verdict := asker.Judge("a", version)
		require.Contains(t, verdict.Explain().String(), want)
	}
}

package record

import (
	"fmt"
	"math/rand/v2"
	"slices"

	pb "larkmoor.example/picket/gen/picket/v1"
)

// The company is small enough for one search to return all that a user may see.
// The steady documents, and the user "steady" who sees them, never change.
var (
	users     = names("u%d", 8)
	groups    = names("group:g%d", 6)
	folders   = names("folder:f%d", 6)
	steady    = names("steady-%d", 60)
	changing  = names("changing-%d", 60)
	documents = slices.Concat(steady, changing)
	readers   = append([]string{"steady", "steady"}, users...)
)

const everything = 1000

func names(format string, n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf(format, i))
	}
	return all
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func vector(rng *rand.Rand) []float32 {
	v := make([]float32, 64)
	for i := range v {
		v[i] = float32(rng.NormFloat64())
	}
	return v
}

// newVersion has text that no other version has.
func newVersion(rng *rand.Rand, id string) *pb.Document {
	d := &pb.Document{Id: id, Title: fmt.Sprint(id, " ", rng.Uint64()), Reinstate: true, NeverExpires: rng.IntN(4) > 0}
	for i := range 1 + rng.IntN(3) {
		d.Chunks = append(d.Chunks, &pb.Chunk{Text: fmt.Sprint(d.Title, " ", i), Vector: vector(rng)})
	}
	return d
}

func relate(add bool, object, relation, subject string) *pb.PermissionChange {
	r := &pb.Relationship{Object: object, Relation: relation, Subject: subject}
	if add {
		return &pb.PermissionChange{Change: &pb.PermissionChange_Add{Add: r}}
	}
	return &pb.PermissionChange{Change: &pb.PermissionChange_Remove{Remove: r}}
}

func level(object string, n int) *pb.PermissionChange {
	return &pb.PermissionChange{Change: &pb.PermissionChange_SetLevel{SetLevel: &pb.Level{Object: object, Level: new(uint32(n))}}}
}

func firstRules(rng *rand.Rand) (changes []*pb.PermissionChange) {
	for _, id := range steady {
		changes = append(changes, relate(true, "doc:"+id, "viewer", "user:steady"))
	}
	for _, id := range changing {
		changes = append(changes, relate(true, "doc:"+id, "parent", pick(rng, folders)))
	}
	for range 200 {
		changes = append(changes, randomChange(rng))
	}
	return changes
}

// randomChange never fails: a folder moves only into one with a lower number. Groups form cycles.
func randomChange(rng *rand.Rand) *pb.PermissionChange {
	user, doc, folder := "user:"+pick(rng, users), "doc:"+pick(rng, changing), 1+rng.IntN(len(folders)-1)
	oneIn := func(n int) bool { return rng.IntN(n) == 0 }
	switch rng.IntN(11) {
	case 0, 1:
		return relate(oneIn(3), pick(rng, groups), "member", user)
	case 2:
		return relate(oneIn(6), pick(rng, groups), "member", pick(rng, groups))
	case 3, 4:
		return relate(oneIn(3), pick(rng, folders), "viewer", pick(rng, groups))
	case 5:
		return relate(oneIn(2), doc, "viewer", user)
	case 6:
		return relate(oneIn(20), pick(rng, []string{doc, pick(rng, folders)}), "blocked", pick(rng, []string{user, pick(rng, groups)}))
	case 7:
		return relate(true, doc, "parent", pick(rng, folders))
	case 8:
		return relate(oneIn(2), folders[folder], "parent", folders[rng.IntN(folder)])
	case 9:
		return pick(rng, []*pb.PermissionChange{level(user, rng.IntN(4)), level(doc, rng.IntN(3)), level(folders[folder], rng.IntN(2))})
	}
	if oneIn(8) {
		return &pb.PermissionChange{Change: &pb.PermissionChange_Suspend{Suspend: user}}
	}
	return &pb.PermissionChange{Change: &pb.PermissionChange_Resume{Resume: user}}
}

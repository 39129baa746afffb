package larkmoor

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// An End is a grant's, on one side or the other of every run.
type End uint8

// The ends.
const (
	NoEnd End = iota
	Ended
	EndsLater
)

// Time is in microseconds since 1970.
func (e End) Time() int64 { return [...]int64{Never, 1e15, 4e15}[e] }

func (e End) limit(grant *picketv1.PermissionChange) *picketv1.PermissionChange {
	if e != NoEnd {
		grant.GetAdd().Until = timestamppb.New(time.UnixMicro(e.Time()))
	}
	return grant
}

// requiredGroups is how many of the mailing lists a claim may require.
const requiredGroups = 20

// addLimits comes last, so that the rest of the world is as it would be without them. It leaves the probes alone.
func (w *World) addLimits() {
	s, probed := w.stream(forClaims, 4, 0, 0), map[uint32]bool{}
	for _, p := range w.Probes {
		probed[w.ClaimOf(w.Volatile[p.Volatile])] = true
	}
	for i := range w.ClaimFolders {
		switch claim, n := &w.ClaimFolders[i], s.below(100); {
		case probed[uint32(i)]:
		case n < 1:
			claim.Private = true
		case n < 2:
			claim.Required = firstList + Principal(s.below(requiredGroups))
		case n < 12:
			claim.FirstEnds = Ended + End(n%2)
		}
	}
	w.EndedIn = map[Principal]Principal{}
	for _, user := range w.byKind[Staff] {
		if group := firstWall + Principal(s.below(walls)); s.chance(0.05) {
			w.EndedIn[UserPrincipal(user)] = []Principal{group, firstTeam + Principal(s.below(teams))}[s.below(2)]
		}
	}
	maps.DeleteFunc(w.EndedIn, func(user, group Principal) bool { return slices.Contains(w.MemberOf[user], group) })
	for _, t := range w.Toggles {
		if t.Relation == Member && w.EndedIn[t.Subject] == Principal(t.Object) {
			delete(w.EndedIn, t.Subject)
		}
	}
}

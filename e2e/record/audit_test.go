package record

import (
	"maps"
	"slices"
	"time"

	pb "larkmoor.example/picket/gen/picket/v1"
)

// checkTrail finds each response in every complete list of who saw one of its documents.
func (j *judge) checkTrail() {
	type shown struct {
		*read
		version uint64
		chunks  []uint32
	}
	byDocument, ids := map[string]map[string]shown{}, map[string]bool{}
	for _, id := range documents {
		byDocument[id] = map[string]shown{}
	}
	for i, r := range j.reads {
		if r.notFound {
			continue
		}
		j.expect("response has its own id", r.id != "" && !ids[r.id], "%q", r.id)
		ids[r.id] = true
		for _, result := range r.results {
			if of := byDocument[result.DocumentId]; of != nil {
				of[r.id] = shown{&j.reads[i], result.Version, append(of[r.id].chunks, result.Chunk)}
			}
		}
	}
	for _, w := range j.whoSaws {
		listed := map[string]*pb.Showing{}
		for _, s := range w.answer.Showings {
			listed[s.ResponseId] = s
			if _, held := byDocument[w.document][s.ResponseId]; ids[s.ResponseId] {
				j.expect("trail invents nothing", held, "%s didn't hold %s", s.ResponseId, w.document)
			}
		}
		for id, r := range byDocument[w.document] {
			s := listed[id]
			if r.end.After(w.start) || !j.expect("response is in the trail", s != nil, "%s, which held %s, in the list asked for at %v", id, w.document, w.start) {
				continue
			}
			same := s.Gateway == r.gateway && s.Caller == r.caller && s.User == r.user && s.Snapshot == r.snapshot && s.Version == r.version
			j.expect("trail is accurate", same && sameSet(s.Chunks, r.chunks), "%v, but the client got %+v", s, r)
		}
	}
	for _, v := range j.verifications {
		alarms := slices.DeleteFunc(slices.Clone(v.Findings), func(f struct{ Kind, Where, Message string }) bool { return f.Kind == "unread" })
		j.expect("verify raises no false alarm", len(alarms) == 0, "%v", alarms[:min(3, len(alarms))])
	}
	j.expect("verify passes at the end", j.final.Passed && j.final.Responses >= len(ids), "%+v, and clients got %d responses", j.final, len(ids))
}

func sameSet[T string | uint32 | pb.Denial_Kind](a, b []T) bool {
	return slices.Equal(slices.Compact(slices.Sorted(slices.Values(a))), slices.Compact(slices.Sorted(slices.Values(b))))
}

func (j *judge) checkExplanations() {
	for _, e := range j.explanations {
		got, at := e.answer, j.points[e.answer.Snapshot]
		if e.request.Snapshot == "" {
			j.checkPair("explain is fresh", "3 the stores agree", at, e.start, "an explanation")
		} else {
			j.expect("explain keeps to its snapshot", at == j.points[e.request.Snapshot], "%v for %v", got, e.request)
		}
		rules, state := j.at(at)
		principals, v := rules.principals(e.request.User), state[e.request.DocumentId]
		a := rules.access(principals, e.request.DocumentId)
		var kinds []pb.Denial_Kind
		for _, denial := range got.Denials {
			kinds = append(kinds, denial.Kind)
		}
		want := denials(a, v, at.time)
		agrees := got.Allowed == (len(want) == 0) && sameSet(kinds, want) && got.Version == v.number && slices.Equal(got.Chain, a.chain) &&
			sameSet(got.Groups, principals[1:]) && got.UserLevel == a.level && got.RequiredLevel == a.required && len(got.Grants) == min(20, len(a.grants)) &&
			(v.withdrawn || sameSet(got.RetractedChunks, slices.Collect(maps.Keys(v.retracted))))
		for _, path := range got.Grants {
			agrees = agrees && rules.grants(path)
		}
		j.expect("explain agrees", agrees, "%v: %v, but the model has %+v, %v and version %d", e.request, got, a, want, v.number)
	}
}

func denials(a access, v *version, at time.Time) (kinds []pb.Denial_Kind) {
	for kind, holds := range map[pb.Denial_Kind]bool{
		pb.Denial_KIND_NO_GRANT: len(a.grants) == 0, pb.Denial_KIND_WALL: a.walled, pb.Denial_KIND_LEVEL: a.level < a.required,
		pb.Denial_KIND_SUSPENDED: a.suspended, pb.Denial_KIND_EXPIRED: v.expired(at),
		pb.Denial_KIND_RETRACTED: v.withdrawn || len(v.retracted) == len(v.content.Chunks),
	} {
		if holds {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// grants reports whether every step of a path exists.
func (r rules) grants(path *pb.AccessPath) bool {
	who, what := path.Principals, path.Objects
	holds := r[fact{what[len(what)-1], "viewer", who[len(who)-1]}] > 0
	for i := 1; i < len(who); i++ {
		holds = holds && r[fact{who[i], "member", who[i-1]}] > 0
	}
	for i := 1; i < len(what); i++ {
		holds = holds && r.parent(what[i-1]) == what[i]
	}
	return holds
}

package load

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
)

// ReadBack makes the cluster show everything that it holds of the run, which
// the checker compares with its model. Run must have returned.
//
// A write's "changed" tells whether a relationship existed, so removing them
// all reads the permissions back, and leaves nothing to hide a document.
func (l *Load) ReadBack() error {
	l.readingBack.Store(true)
	ids := slices.Sorted(maps.Keys(l.memory.editions))
	reader := l.name("reader", 0)
	r := l.random(0, 2)
	anywhere := near(r, l.files[0].centre, 16)
	everything := func(user string, filter map[string]string) proto.Message {
		return &picketv1.SearchRequest{User: user, Vector: anywhere, Limit: 1000, Filter: filter, WaitForIndex: true, RequireComplete: true}
	}
	get := func(id string) proto.Message { return &picketv1.GetDocumentRequest{User: reader, DocumentId: id} }

	// Tokens that cover all earlier writes, whichever of those was answered last.
	errs := []error{l.permit(resume(reader)).err(), l.expire(nil, l.files[len(l.files)-1].id).err()}
	errs = append(errs, l.finished.revisit(l, func(revisit) bool { return true }))
	errs = append(errs, l.repeatUntil(func() bool { return l.list().Code == 0 }))
	errs = append(errs, l.askEach(l.users, func(user string) proto.Message { return everything(user, nil) }))
	for batch := range slices.Chunk(l.clearance(reader, ids), 2000) {
		errs = append(errs, l.permit(batch...).err())
	}
	errs = append(errs, l.askEach(ids, get))
	for batch := range slices.Chunk(ids, 2000) {
		errs = append(errs, l.expire(nil, batch...).err()) // expired text must have been kept too
	}
	return errors.Join(append(errs, l.askEach(ids, get),
		l.askEach(ids, func(id string) proto.Message { return everything(reader, map[string]string{"id": id}) }))...)
}

// clearance undoes every permission of the run, and lets reader see the documents.
func (l *Load) clearance(reader string, ids []string) (changes []*picketv1.PermissionChange) {
	for r := range l.memory.relationships {
		changes = append(changes, remove(relate(r.object, r.relation, r.subject)))
	}
	for object, level := range l.memory.levels {
		changes = append(changes, setLevel(object, level), setLevel(object, 0))
	}
	for _, user := range l.restless {
		changes = append(changes, resume(user))
	}
	for _, id := range ids {
		changes = append(changes, add(relate("doc:"+id, "viewer", "user:"+reader)))
	}
	return changes
}

// askEach repeats a query about each name until it is answered.
func (l *Load) askEach(names []string, query func(name string) proto.Message) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, name := range names {
		group.Go(func() error {
			return l.repeatUntil(func() bool {
				return l.ask(query(name), "", l.lastPermissions.Load(), l.lastVersions.Load()).Known()
			})
		})
	}
	return group.Wait()
}

// repeatUntil makes attempts until one succeeds or the run ends.
func (l *Load) repeatUntil(attempt func() bool) error {
	for !attempt() {
		if !clock.Sleep(l.ctx, retryPause) {
			return context.Cause(l.ctx)
		}
	}
	return nil
}

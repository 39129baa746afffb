package load

import (
	"cmp"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// write sends a request until its outcome is known. Now and then a twin with
// the same request id races it. BasedOn has the reply whose token the request names, if any.
func (l *Load) write(request proto.Message, basedOn ...*reply) *reply {
	e := l.start(request)
	e.ReadBack = l.readingBack.Load()
	sent, kind := e.Start, e.Kind
	if rand.IntN(50) == 0 {
		l.pending.Go(func() { l.replay(request) })
	}
	r := l.untilKnown(e, request, basedOn...)
	l.memory.learn(request, r.response, sent)
	switch {
	case r.Code != 0: // a refusal must outlast its cause, or a delayed attempt could still succeed
		l.pending.Go(func() {
			if clock.Sleep(l.ctx, time.Second) {
				l.replay(request)
			}
		})
	case kind == history.Permissions:
		l.lastPermissions.Store(r)
	default:
		l.lastVersions.Store(r)
	}
	return r
}

func (l *Load) replay(request proto.Message) {
	e := l.start(request)
	e.Replay = true
	l.untilKnown(e, request)
}

// replayOld repeats an earlier write, sometimes with another body under its id.
func (l *Load) replayOld(r *rand.Rand) {
	request := l.memory.oldWrite(r)
	if req, ok := request.(*picketv1.WritePermissionsRequest); ok && r.IntN(4) == 0 {
		other := proto.CloneOf(req)
		other.Changes = append(other.Changes, suspend(l.restless[0]))
		request = other
	}
	if request != nil {
		l.replay(request)
	}
}

func (l *Load) permit(changes ...*picketv1.PermissionChange) *reply {
	return l.write(&picketv1.WritePermissionsRequest{Changes: changes, RequestId: crand.Text(), AllowUnknown: true})
}

func (l *Load) put(documents ...*picketv1.Document) *reply {
	return l.write(&picketv1.PutDocumentsRequest{Documents: documents, RequestId: crand.Text()})
}

func (l *Load) retract(retractions ...*picketv1.Retraction) *reply {
	return l.write(&picketv1.RetractDocumentsRequest{Retractions: retractions, RequestId: crand.Text()})
}

// expire sets the documents' expiry, or clears it if at is nil.
func (l *Load) expire(at *timestamppb.Timestamp, ids ...string) *reply {
	return l.write(&picketv1.SetExpiryRequest{DocumentIds: ids, ExpiresAt: at, NeverExpires: at == nil, RequestId: crand.Text()})
}

// soon is an expiry between just past and three seconds away, to the nanosecond.
func soon(r *rand.Rand) *timestamppb.Timestamp {
	return timestamppb.New(time.Now().Add(time.Duration((r.Float64()*3.2 - 0.2) * float64(time.Second))))
}

func (l *Load) changePermissions(r *rand.Rand) {
	f := l.hotFile(r)
	var changes []*picketv1.PermissionChange
	for range 1 + r.IntN(3) {
		changes = append(changes, withEnd(r, l.permissionChange(r, f)))
	}
	if r.IntN(100) == 0 { // a misspelt wall fails the whole request
		changes = append(changes, add(relate("doc:"+f.id, "blocked", "user:"+l.name("misspelt", 0))))
		l.write(&picketv1.WritePermissionsRequest{Changes: changes, RequestId: crand.Text()})
		return
	}
	written := l.permitMoves(changes)
	if written != nil {
		l.follow(r, f, written)
	}
}

// permitMoves leaves the moves out while WithoutMoves runs, and returns nil if no change is left.
func (l *Load) permitMoves(changes []*picketv1.PermissionChange) *reply {
	isMove := func(change *picketv1.PermissionChange) bool {
		return cmp.Or(change.GetAdd(), change.GetRemove()).GetRelation() == "parent"
	}
	if slices.ContainsFunc(changes, isMove) && l.moving.TryRLock() {
		defer l.moving.RUnlock()
	} else if changes = slices.DeleteFunc(changes, isMove); len(changes) == 0 {
		return nil
	}
	return l.permit(changes...)
}

// WithoutMoves runs do while none of the company's documents and folders moves. All other writes go on.
func (l *Load) WithoutMoves(do func() error) error {
	l.moving.Lock()
	defer l.moving.Unlock()
	return do()
}

// Folders returns the company's.
func (l *Load) Folders() (names []string) {
	for n := range folders {
		names = append(names, l.folder(n))
	}
	return names
}

// KeepsHistoryFor reports whether the cluster will still have the history of the whole run after some more time.
func (l *Load) KeepsHistoryFor(more time.Duration) bool {
	return history.Now().Sub(l.began)+more < l.config.HistoryKeep
}

func (l *Load) permissionChange(r *rand.Rand, f *file) *picketv1.PermissionChange {
	restless := l.folder(settledFolders + r.IntN(folders-settledFolders))
	switch n := r.IntN(100); {
	case n < 65:
		return oneOf(r, f.toggles).draw(r)
	case n < 80:
		return oneOf(r, l.toggles).draw(r)
	case n < 85:
		return l.moveFile(r, f)
	case n < 86:
		return remove(l.moveFile(r, f).GetAdd())
	case n < 90:
		return l.classify(r, "doc:"+f.id)
	case n < 91:
		return l.classify(r, restless)
	case n < 93: // refused whenever it would close a cycle
		return add(relate(restless, "parent", l.folder(folders/2+r.IntN(folders/2))))
	case n < 95:
		return setLevel("user:"+oneOf(r, l.restless), r.Uint32N(4))
	case n < 96:
		return suspend(oneOf(r, l.restless))
	}
	return resume(oneOf(r, l.restless))
}

func (l *Load) moveFile(r *rand.Rand, f *file) *picketv1.PermissionChange {
	return add(relate("doc:"+f.id, "parent", l.folder(1+r.IntN(folders-1))))
}

func (l *Load) classify(r *rand.Rand, object string) *picketv1.PermissionChange {
	return setLevel(object, uint32(max(0, r.IntN(16)-12)))
}

// version makes a new version of a file, with a text that no other put has.
func (l *Load) version(r *rand.Rand, f *file) *picketv1.Document {
	mark := fmt.Sprintf("%x", r.Uint32())
	d := &picketv1.Document{Id: f.id, Title: "Edition " + mark, Metadata: map[string]string{"id": f.id, "line": oneOf(r, lines)}}
	chunks := 1 + r.IntN(8)
	if r.IntN(100) == 0 {
		chunks = 100
	}
	for i := range chunks {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: fmt.Sprintf("clause %d of edition %s", i, mark), Vector: near(r, f.centre, 6)})
	}
	addTypedMetadata(r, d)
	return d
}

func (l *Load) changeVersions(r *rand.Rand) {
	f := l.hotFile(r)
	known := l.memory.edition(f.id)
	var written *reply
	switch n := r.IntN(100); {
	case n < 5:
		written = l.putBasedOnLastWrite(r, f)
	case n < 55:
		written = l.put(l.edits(r, f)...)
	case n < 58:
		written = l.put(l.feed(r))
	case n < 65:
		written = l.retract(&picketv1.Retraction{DocumentId: f.id})
	case n < 78: // one position in ten is out of range
		position := min(r.IntN(known.chunks*10/9+1), known.chunks)
		written = l.retract(&picketv1.Retraction{DocumentId: f.id, ExpectedVersion: &known.number, Chunks: []uint32{uint32(position)}})
	case n < 79:
		written = l.retract(&picketv1.Retraction{DocumentId: f.id}, &picketv1.Retraction{DocumentId: l.name("misspelt", 0)})
	case n < 90:
		written = l.expire(soon(r), f.id)
	default:
		written = l.expire(nil, slices.Compact([]string{f.id, l.hotFile(r).id})...)
	}
	l.follow(r, f, written)
}

// edits returns new versions of f and at times of a few other files.
func (l *Load) edits(r *rand.Rand, f *file) (documents []*picketv1.Document) {
	for ; len(documents) == 0 || r.IntN(4) == 0; f = l.hotFile(r) {
		if slices.ContainsFunc(documents, func(d *picketv1.Document) bool { return d.GetId() == f.id }) {
			continue
		}
		d := l.version(r, f)
		d.Reinstate = r.IntN(8) != 0
		if r.IntN(8) == 0 {
			d.ExpectedVersion = new(l.memory.edition(f.id).number)
		}
		switch n := r.IntN(10); {
		case n < 2:
			d.ExpiresAt = soon(r)
		case n < 8:
			d.NeverExpires = true
		}
		documents = append(documents, d)
	}
	return documents
}

// putBasedOnLastWrite is an editor's put, which must not undo a retraction that the editor has not seen.
func (l *Load) putBasedOnLastWrite(r *rand.Rand, f *file) *reply {
	seen, d := l.lastVersions.Load(), l.version(r, f)
	d.Reinstate, d.ExpectedVersion, d.BasedOn = true, new(l.memory.edition(f.id).number), seen.token
	clock.Sleep(l.ctx, time.Duration(r.IntN(300))*time.Millisecond)
	return l.write(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{d}, RequestId: crand.Text()}, seen)
}

// feed is a put from a source system whose versions arrive out of order.
func (l *Load) feed(r *rand.Rand) *picketv1.Document {
	d := l.version(r, l.files[len(l.files)-1-r.IntN(2)])
	if r.IntN(10) != 0 {
		d.SourceVersion = new(uint64(time.Now().UnixMilli() - r.Int64N(3000)))
	}
	return d
}

// crossStores makes the two sequences that a torn snapshot would leak, with the
// user who must not see the result asking all the while.
func (l *Load) crossStores(r *rand.Rand) {
	f := l.hotFile(r)
	grant := f.toggles[0].Relationship
	fresh := l.version(r, f)
	fresh.Reinstate, fresh.NeverExpires = true, true
	steps := []func() *reply{
		func() *reply { return l.permit(remove(grant)) },
		func() *reply { return l.put(fresh) },
		func() *reply { return l.retract(&picketv1.Retraction{DocumentId: f.id}) },
		func() *reply { return l.permit(add(grant)) },
	}
	for _, step := range steps {
		query := l.searchNear(r, f, f.readers[0])
		l.pending.Go(func() { l.ask(query, "") })
		step()
	}
	l.ask(l.searchNear(r, f, f.readers[0]), "")
}

package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// listAuthor is the name under which a list of restrictions is applied, in the stores' history.
const listAuthor = "catch-up"

// A kind says what a restriction does.
type kind string

const (
	kindCredential kind = "narrow-key"
	kindRemove     kind = "revoke"
	kindRestrict   kind = "restrict"
	// kindRelink is one step in the history of a membership or a parent.
	kindRelink    kind = "relink"
	kindWallsOnly kind = "walls-only"
	kindLeave     kind = "revoke-again"
	kindOwnLink   kind = "own-walls-only"
	kindRecord    kind = "record"
	// kindSpelling links two names of a directory's user, and kindOldName closes one.
	kindSpelling kind = "spelling"
	kindOldName  kind = "old-name"
	// kindKeepOut and kindOrigin are for what release 0.3.1 has listed or stored: see restrictions_earlier.go.
	kindKeepOut kind = "keep-out"
	kindOrigin  kind = "origin"
	// kindDeparture gives a document or folder one, and kindLeaver has departures go on naming a group's former member.
	kindDeparture kind = "departure"
	kindLeaver    kind = "leaver"
	// kindMove repeats a feed's move without its text, and kindStay says that an id has stayed in service through its moves.
	kindMove     kind = "move"
	kindStay     kind = "stay"
	kindUnknown  kind = "remember-document"
	kindSameFile kind = "same-file"
	kindHold     kind = "hold"
	kindDocument kind = "restrict-document"
	kindRetract  kind = "retract"
	kindEndHold  kind = "release-hold"
	kindDropKept kind = "purge-version"
	kindPurge    kind = "purge"
	// kindVacate frees a purged id, which another file had taken in the old cluster.
	kindVacate kind = "vacate"
	// kindCheck is what only a person can do. It is never applied, so the line must be deleted, and until then the cluster is on hold.
	kindCheck kind = "check"
)

// kinds are in the order in which they are applied. Removals come before links, or two folders that have changed places
// would make a cycle. All of their links are in place before ours come back, so that each object keeps the walls of its
// whole chain there. A hold that the old cluster still has came after any purge, and comes before all else that takes
// text out of service.
var kinds = []kind{
	kindCredential, kindRemove, kindRestrict, kindRelink, kindWallsOnly, kindLeave, kindOwnLink, kindRecord, kindSpelling, kindOldName,
	kindOrigin, kindKeepOut, kindDeparture, kindLeaver, kindMove, kindStay, kindUnknown, kindEndHold, kindDropKept, kindPurge, kindHold, kindSameFile,
	kindDocument, kindVacate, kindRetract, kindCheck,
}

// A restriction is one line of a list: a write of the old cluster's that this one lacks, and that opens nothing. It is
// compared with this cluster's record again when it is applied, so a list may be applied late, or twice.
type restriction struct {
	// Says is for the operator.
	Says string `json:"says"`
	Kind kind   `json:"kind"`
	// Overrules says that it undoes a client's correction, or erases its text. Only the operator applies such a one.
	Overrules bool `json:"overrules,omitempty"`
	// Store, Key and Value are those of a record.
	Store token.Store `json:"store,omitempty"`
	Key   []byte      `json:"key,omitempty"`
	Value []byte      `json:"value,omitempty"`
	// Replaces is the record's value in the backup.
	Replaces []byte `json:"replaces,omitempty"`
	// Adds says that the record is to exist even with no value, or that a link begins.
	Adds bool `json:"adds,omitempty"`
	// AfterMoves says that a line about permissions must not pass along the list's moves, and so follows them.
	AfterMoves bool `json:"after_moves,omitempty"`
	// Lacked says that a removal is no person's: the row's feeds have dropped it.
	Lacked bool `json:"lacked,omitempty"`
	// Revision is the old store's, for the lines that are applied in its order.
	Revision uint64 `json:"revision,omitempty"`
	// Folder or Group is the one that only feeds had taken a pin's object or member out of.
	Folder string `json:"folder,omitempty"`
	Group  string `json:"group,omitempty"`
	// Leaver, From and Path are as in a wire.LateExclusion.
	Leaver string   `json:"leaver,omitempty"`
	From   string   `json:"from,omitempty"`
	Path   []string `json:"path,omitempty"`

	Document string `json:"document,omitempty"`
	// Version is that of ours which is withdrawn, or which loses Chunks. Of a purge, it is the last that the old one covered.
	Version uint64   `json:"version,omitempty"`
	Chunks  []uint32 `json:"chunks,omitempty"`
	// Digest is that version's, by which a patch of it is known. A restore leaves a gap in the numbers, so those can't tell.
	Digest []byte `json:"digest,omitempty"`
	// Adopts says that their record takes the place of that version's.
	Adopts bool `json:"adopts,omitempty"`
	// OnlyEdited says that loads are not to take the withdrawal for a deletion.
	OnlyEdited bool `json:"only_edited,omitempty"`
	// Marks are pages of the fingerprints of retracted text.
	Marks  [][]byte `json:"marks,omitempty"`
	Reason string   `json:"reason,omitempty"`
	// History is the old version store's that has made a purge, and Covers has the other ids that the purge reached there.
	History uint64   `json:"history,omitempty"`
	Covers  []string `json:"covers,omitempty"`
	// MovedTo and AlsoMovedTo are this cluster's ids for the file.
	MovedTo     string   `json:"moved_to,omitempty"`
	AlsoMovedTo []string `json:"also_moved_to,omitempty"`
	// MovedFrom and MovedAt are as in a feed's line.
	MovedFrom []string `json:"moved_from,omitempty"`
	MovedAt   int64    `json:"moved_at,omitempty"`
	// Settles says that the old cluster had loaded the move whole. Nothing more then passes when the feed repeats it.
	Settles bool `json:"settles,omitempty"`
	// PresentIDs is only in the lists of release 0.3.1.
	PresentIDs []string `json:"present_ids,omitempty"`
}

// A difference is a key that the old cluster has changed since the backup. Each record may be nil.
type difference struct {
	pair
	base *wire.Op
}

// news is what one history of an old store has done since the backup, and this cluster hasn't.
type news struct {
	of      token.Store
	history uint64
	changed map[string]difference
	// onlyHere has the facts that this cluster has changed, and that are as in the backup there.
	onlyHere map[string]pair
	// rewritten has the keys of those that the old cluster has written all the same. lacksHistory says that it may have more.
	rewritten    map[string]bool
	lacksHistory bool
	// loads says, for the sources that both clusters have loaded, how ours stands to theirs.
	loads map[string]rules.Order
	// dropped has the records of kept versions that this cluster has deleted, and that are as in the backup there.
	dropped map[string]difference
	// written has the old cluster's value of every record that it has changed, even if this one has the same. It is nil for a deletion.
	written map[string]*wire.Op
	edits   *edits
	// repeated is as in a lister.
	repeated []string
	// sameRenames are those that both clusters have made.
	sameRenames map[permissions.Forward]bool
	// since is a revision of that history up to which this cluster has everything.
	since uint64
	// isOutlasted says that this cluster has the restrictions of another history, which went on for longer.
	isOutlasted bool
	// findContent gives take the blobs that it has of those wanted.
	findContent func(wanted map[content.Key]entry, take func(entry) error) error
}

func (n *news) add(p pair) {
	d := difference{pair: p, base: n.edits.base(p)}
	if !belongs(n.of, p.key) {
		return
	}
	if isSameRecord(n.of, pair{key: p.key, ours: d.base, theirs: p.theirs}) {
		if n.of == token.Permissions && keys.BucketOf(p.key).HoldsFacts() && p.differs() {
			n.onlyHere[string(p.key)] = p.clone()
		}
		if n.of == token.Versions && p.ours == nil && p.theirs != nil && isOfKeptVersion(p.key) {
			n.dropped[string(p.key)] = difference{p.clone(), d.base}
		}
		return
	}
	n.written[string(p.key)] = proto.CloneOf(p.theirs)
	if isSameRecord(n.of, p) {
		if f, ok := permissions.ParseForward(p.key); ok && p.theirs != nil {
			n.sameRenames[f] = true
		}
		if fact, err := keys.ParseFact(p.key, nil); err == nil && n.of == token.Permissions && n.edits.clients[string(p.key)] {
			n.repeated = append(n.repeated, fact.Name())
		}
		return
	}
	d.pair = p.clone()
	n.changed[string(p.key)] = d
}

// addAllOf compares every record with a survivor's, and so also those that both sides have deleted.
func (n *news) addAllOf(ctx context.Context, s *operator.Session, old *survivor) error {
	unseen := maps.Clone(n.edits.before)
	err := compare(ctx, s, old, func(p pair) error {
		delete(unseen, string(p.key))
		n.add(p)
		return nil
	})
	for key := range unseen {
		n.add(pair{key: []byte(key)})
	}
	if err != nil {
		return err
	}
	return n.readRewritten(old)
}

// under returns the differences whose keys pass a test, in order.
func (n *news) under(wanted func(key []byte) bool) (found []difference) {
	for _, d := range n.changed {
		if wanted(d.key) {
			found = append(found, d)
		}
	}
	slices.SortFunc(found, func(a, b difference) int { return bytes.Compare(a.key, b.key) })
	return found
}

func hasPrefix(prefixes ...[]byte) func([]byte) bool {
	return func(key []byte) bool { return hasAnyPrefix(key, prefixes...) }
}

// A lister works out the restrictions that a cluster lacks, where a replay would overwrite its own work, or could open
// something. It merges nothing: each restriction counts as if a person repeated it now.
type lister struct {
	stores
	origin *origin
	list   []restriction
	// hasNews says that the old cluster has changed anything at all.
	hasNews bool
	// leftOut names the later writes that would open access.
	leftOut []string
	// theirGivers are the documents whose text the old cluster has moved to others.
	theirGivers []string
	// renamed has the new ids of the documents that have moved whole here, and have given no text away there.
	renamed    map[string]string
	movedTwice []movedTwice
	// ourMoves and theirMoves are the feeds' moves that only one of the clusters has.
	ourMoves, theirMoves []*picketv1.Move
	// heirs has, for each old id of ourMoves, all the ids that its text has gone to by those.
	heirs map[string][]string
	// theirStandings has those of the ids that text has left in the old cluster, if their records have changed there.
	theirStandings map[string]feedmoves.Standing
	// permissions has the news of each history of the old permission store.
	permissions []*news
	// listed has all of an archive's changes that were not replayed, if some have had a list before. lacksListed says that they are gone.
	listed      *overlay
	lacksListed bool
	// lacksPermissions says that the old permission store may have had more than is listed.
	lacksPermissions bool
	// repeated are the owners of its restrictions that clients have made here too, perhaps only after something moved.
	repeated []string
	// covered are the ids that the purge of another has reached.
	covered []coveredID
	// hasPutOffHeld says that copyHeld must run again once the list is applied.
	hasPutOffHeld bool
	edits         [2]*edits
}

func newLister(ctx context.Context, s *operator.Session, o *origin) (l *lister, err error) {
	l = &lister{stores: sessionStores{s}, origin: o, renamed: map[string]string{}}
	for _, of := range token.Stores {
		if l.edits[of], err = o.readEdits(ctx, s, of); err != nil {
			break
		}
	}
	return l, err
}

func (l *lister) newNews(of token.Store, since uint64) *news {
	n := &news{
		of: of, history: l.origin.backupsHistory(of), edits: l.edits[of], since: since,
		changed: map[string]difference{}, dropped: map[string]difference{}, rewritten: map[string]bool{}, loads: map[string]rules.Order{},
		onlyHere: map[string]pair{}, written: map[string]*wire.Op{}, sameRenames: map[permissions.Forward]bool{},
	}
	if l.listed != nil {
		for key, op := range l.listed.ops[of] {
			if op.Deleted {
				op = nil
			}
			n.written[key] = op
		}
	}
	return n
}

func (l *lister) add(r restriction, format string, args ...any) {
	r.Says = fmt.Sprintf(format, args...)
	l.list = append(l.list, r)
}

// take lists one history's restrictions.
func (l *lister) take(ctx context.Context, n *news) error {
	if err := l.contest(ctx, n); err != nil {
		return err
	}
	l.hasNews = l.hasNews || len(n.changed)+len(n.repeated) > 0
	if n.of == token.Permissions {
		l.permissions = append(l.permissions, n)
		l.listOrigins(n)
		l.repeated = slices.Concat(l.repeated, n.repeated, l.dropRenamesOfOurNames(n))
		l.listDirectorysClosings(n)
		return errors.Join(l.listFacts(n), l.listRecords(n), l.listSpellings(ctx, n), l.listUnsettled(n.changed[string(keys.UnsettledKey)].theirs.GetValue()))
	}
	return errors.Join(l.listMoves(ctx, n), l.listDocuments(n), l.listRetention(n), l.listRecords(n))
}

// finish adds the lines that depend on both stores' news.
func (l *lister) finish(ctx context.Context) error {
	steps := []func(context.Context) error{l.listCovered, l.dropMadePurges, l.listListedHolds, l.listLostIDs, l.repeatOurMoves, l.listChecks}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	l.orderAroundMoves()
	return nil
}

// settle saves the list, for which the release then waits. Unless the operator is to look at it first, it applies it.
func (l *lister) settle(ctx context.Context, s *operator.Session, apply bool) error {
	if err := l.finish(ctx); err != nil {
		return err
	}
	o := l.origin
	if len(l.list) > 0 {
		file, err := filepath.Abs(cmp.Or(o.Unapplied, filepath.Join(s.Cluster.Config().Dir, listFile)))
		if err != nil {
			return err
		}
		if !utf8.ValidString(file) { // the origin couldn't record it
			return fmt.Errorf("a list of restrictions can't be kept at %q, which is not UTF-8: rename that directory", file)
		}
		if earlier, err := readList(file); err == nil && o.Unapplied != "" {
			l.list = append(earlier, l.list...)
		}
		l.list = distinctRestrictions(l.list)
		if err := writeList(file, l.list); err != nil {
			return err
		}
		if err := o.update(ctx, s, func() { o.Unapplied, o.Diverged, o.AwaitsOperator = file, true, o.AwaitsOperator || !apply }); err != nil {
			return err
		}
	}
	if o.Unapplied == "" {
		return nil
	}
	if !apply || o.AwaitsOperator {
		return errUnapplied(o.Unapplied, l.list)
	}
	return o.applyList(ctx, s, o.Unapplied, false)
}

// An unappliedError says that a list waits for the operator.
type unappliedError struct{ error }

func waitsForOperator(err error) bool {
	_, waits := errors.AsType[unappliedError](err)
	return waits
}

func errUnapplied(file string, list []restriction) error {
	const mostShown = 50
	text := fmt.Sprintf("this cluster lacks restrictions of the old one's. Look through %s, delete any line that must not "+
		"hold here, and run picket catch-up --apply with that file", file)
	for _, r := range list[:min(len(list), mostShown)] {
		text += "\n  " + r.Says
	}
	if len(list) > mostShown {
		text += fmt.Sprintf("\n  and %d more", len(list)-mostShown)
	}
	return unappliedError{errors.New(text)}
}

// restrictThrough applies the restrictions in an archive's entries up to a head.
func (src *source) restrictThrough(ctx context.Context, s *operator.Session, o *origin, log archiveLog, head *wire.ArchiveEntry) error {
	if o.Unapplied != "" { // its lines are from entries that are not walked again
		if _, err := readList(o.Unapplied); err != nil {
			return fmt.Errorf("restrictions wait in a list that can't be read: %w. Mend it, or restore into a new cluster", err)
		}
	}
	later, between, err := log.readLater(ctx, o, src.Applied, head)
	if err != nil {
		return err
	}
	l, err := newLister(ctx, s, o)
	if err != nil {
		return err
	}
	if src.ListedAfter == nil {
		src.ListedAfter = new(src.Applied)
	} else if err := l.readListed(ctx, log, *src.ListedAfter, head); err != nil {
		return err
	}
	read := func(of token.Store, ops []*wire.Op) ([]*wire.Op, error) {
		return readEach(ctx, s, of, ops, (*wire.Op).GetKey)
	}
	n, err := l.listLater(ctx, later, between, o.pair(), read)
	if err == nil && src.HeldAfter != nil {
		n, err = l.withPutOff(ctx, n, log, *src.HeldAfter, head, read)
	}
	if err != nil {
		return err
	}
	if len(l.leftOut) > 0 && !o.Earlier {
		s.Say("This cluster has been written to, so these later writes, which would open access, are left out: %s.", wholeList(l.leftOut))
	}
	settled := l.settle(ctx, s, true)
	if settled != nil && !waitsForOperator(settled) {
		return settled
	}
	missing, err := l.copyHeld(ctx, s, n)
	if len(missing) > 0 {
		s.Say("These held versions are only in the archive, if anywhere: %s.", wholeList(missing))
	}
	ours, fenceErr := s.Fence(ctx, token.Versions)
	if err = cmp.Or(err, fenceErr); err != nil {
		return err
	}
	// What has expired since the time to restore stays so, also on machines whose clocks are behind.
	if _, err := write(ctx, s, token.Permissions, operator.Write{PastTime: head.CompleteUntil}); err != nil {
		return err
	}
	if !l.hasPutOffHeld {
		src.HeldAfter = nil
	} else if src.HeldAfter == nil {
		src.HeldAfter = new(src.Applied)
	}
	src.Applied, src.Final = placeOf(head), isFinalFor(ours.History, head)
	return cmp.Or(src.save(ctx, s, ""), settled)
}

// readLater gathers the changes that a cluster lacks, from the entries after a place. Of their content it keeps only copies.
func (l archiveLog) readLater(ctx context.Context, o *origin, from logPlace, head *wire.ArchiveEntry) (*overlay, interim, error) {
	later, between, has := newOverlay(), newInterim(), o.pair()
	err := l.walk(ctx, from, head.Number, func(e *wire.ArchiveEntry) error {
		return l.eachPart(ctx, e, func(part *wire.ArchivePart) error {
			part.Blobs = slices.DeleteFunc(part.Blobs, func(blob []byte) bool { return !keys.IsCopy(content.Blob(blob).Key().Doc) })
			if later.add(part, isAfter(has, e)); o.Earlier {
				between.add(part, isAfter(has, e))
			}
			return nil
		})
	})
	return later, between, err
}

// readListed learns the old cluster's whole state, of which an earlier run has listed a part.
func (l *lister) readListed(ctx context.Context, log archiveLog, from logPlace, head *wire.ArchiveEntry) (err error) {
	l.listed, _, err = log.readLater(ctx, l.origin, from, head)
	if _, isGap := errors.AsType[gapError](err); isGap {
		l.listed, l.lacksListed = nil, true
		return nil
	}
	return err
}

// withPutOff returns the version store's news from an earlier place on, for copyHeld alone: the operator has seen its lines.
func (l *lister) withPutOff(ctx context.Context, n *news, log archiveLog, from logPlace, head *wire.ArchiveEntry, read recordReader) (*news, error) {
	later, _, err := log.readLater(ctx, l.origin, from, head)
	if _, isGap := errors.AsType[gapError](err); isGap {
		l.Say("The held versions that waited for the list are not copied, since %v.", err)
		return n, nil
	} else if err != nil {
		return nil, err
	}
	n = l.newNews(token.Versions, n.since)
	return n, later.compare(read, n)
}

// A recordReader returns this cluster's record of each op's key, or nil where there is none.
type recordReader func(token.Store, []*wire.Op) ([]*wire.Op, error)

// listLater lists the restrictions of the changes after a pair, and returns the version store's news.
func (l *lister) listLater(ctx context.Context, last *overlay, between interim, since token.Pair, read recordReader) (n *news, _ error) {
	if err := l.listInterim(between, last, since, read); err != nil {
		return nil, err
	}
	for _, of := range token.Stores {
		n = l.newNews(of, since[of].Revision)
		if err := last.compare(read, n); err != nil {
			return nil, err
		}
		if err := l.take(ctx, n); err != nil {
			return nil, err
		}
	}
	return n, l.listLinksInOrder(l.permissions[len(l.permissions)-1], between, read)
}

// readEach returns the record of each item's key, or nil where there is none.
func readEach[T any](ctx context.Context, s recordSource, of token.Store, items []T, key func(T) []byte) ([]*wire.Op, error) {
	req := &wire.GetRequest{}
	for _, item := range items {
		req.Keys = append(req.Keys, key(item))
	}
	found, err := s.Read(ctx, of, req)
	records := make([]*wire.Op, len(items))
	for i, key := range req.Keys {
		if value, ok := found.Values[string(key)]; ok {
			records[i] = &wire.Op{Key: key, Value: value}
		}
	}
	return records, err
}

package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A site is a cluster in memory: both state machines, behind the calls that a catch-up makes.
type site struct {
	t           *testing.T
	permissions *permissionstest.Store
	versions    *loadingtest.Store
	// hasText says that documents are loaded with their content, and not only as records.
	hasText bool
	// These are set once it has been restored.
	origin *origin
	edits  [2]*edits
	// archived has its changes since the last backup, if there has been one.
	archived *wire.ArchivePart
	// unapplied is the list that waits for the operator.
	unapplied []restriction
}

const oldHistory, restoredNumbers = 7, 1000

func newSite(t *testing.T) *site {
	s := &site{t: t, permissions: permissionstest.New(t), versions: loadingtest.New(t)}
	s.versions.Permissions, s.versions.Carry = s.permissions, s.permissions.WritePermissions
	return s
}

func (s *site) records(of token.Store) map[string]*wire.Op {
	all, records := [...]func(keys.Set) []*wire.Op{token.Permissions: s.permissions.Keys, token.Versions: s.versions.Keys}, map[string]*wire.Op{}
	for _, op := range all[of](nil) {
		records[string(op.Key)] = op
	}
	return records
}

// restored returns a new site with a backup of this one, as it is now.
func (s *site) restored() *site {
	next := newSite(s.t)
	next.origin = &origin{Backup: &Manifest{Versions: Part{History: oldHistory}}, VersionsUsed: restoredNumbers}
	next.hasText, s.archived = s.hasText, &wire.ArchivePart{}
	next.versions.CopyContent(s.versions)
	for _, of := range token.Stores {
		at, _ := s.Fence(s.t.Context(), of)
		next.origin.Backup.part(of).Revision = at.Revision
		w := operator.Write{Entries: []*wire.RawWrite_Entry{next.origin.entry()}}
		for _, op := range s.records(of) {
			if version := recordOf(entry{key: op.Key, value: op.Value}); of == token.Versions && version != nil {
				forgetRevisions(version)
				w.Entries = append(w.Entries, (&document{key: op.Key, version: version}).entry())
			} else if belongs(of, op.Key) {
				w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: op.Key, Value: op.Value})
			}
		}
		if of == token.Versions {
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: keys.VersionsUsedKey, Value: binary.AppendUvarint(nil, restoredNumbers)})
		}
		_, err := next.Write(s.t.Context(), of, w)
		require.NoError(s.t, err)
		next.edits[of] = &edits{before: map[string]*wire.Op{}, clients: map[string]bool{}}
	}
	return next
}

// changedSince returns the ops that lead from some records to the present ones.
func (s *site) changedSince(of token.Store, before map[string]*wire.Op) (ops []*wire.Op) {
	now := s.records(of)
	for _, key := range keysOfBoth(before, now) {
		if (pair{ours: before[key], theirs: now[key]}).differs() {
			ops = append(ops, &wire.Op{
				Key: []byte(key), Value: now[key].GetValue(), Deleted: now[key] == nil, Old: before[key].GetValue(), Existed: before[key] != nil,
			})
		}
	}
	return ops
}

func keysOfBoth(a, b map[string]*wire.Op) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))))
}

// edit notes what some writes change, as a restored store's history or an archive would.
func (s *site) edit(byClient bool, write func()) {
	if s.origin == nil && s.archived == nil {
		write()
		return
	}
	before := [2]map[string]*wire.Op{s.records(0), s.records(1)}
	write()
	for _, of := range token.Stores {
		ops := s.changedSince(of, before[of])
		if s.origin != nil {
			s.edits[of].add(ops, byClient)
			continue
		}
		at, _ := s.Fence(s.t.Context(), of)
		*changesOf(s.archived, of) = append(*changesOf(s.archived, of), &wire.Change{Revision: at.Revision, Ops: ops})
	}
}

func (s *site) newLister() *lister {
	return &lister{stores: s, origin: s.origin, edits: s.edits, renamed: map[string]string{}}
}

// listFrom compares all of an old site's records, as a catch-up does its disks. It returns the version store's news.
func (s *site) listFrom(old *site) (l *lister, n *news) {
	l = s.newLister()
	for _, of := range token.Stores {
		n = l.newNews(of, s.origin.Backup.part(of).Revision)
		ours, theirs := s.records(of), old.records(of)
		for _, key := range keysOfBoth(ours, theirs) {
			n.add(pair{key: []byte(key), ours: ours[key], theirs: theirs[key]})
		}
		for key := range s.edits[of].before {
			if ours[key] == nil && theirs[key] == nil {
				n.add(pair{key: []byte(key)})
			}
		}
		for _, change := range *changesOf(cmp.Or(old.archived, &wire.ArchivePart{}), of) {
			n.noteRewritten(change.Ops)
		}
		require.NoError(s.t, l.take(s.t.Context(), n))
	}
	require.NoError(s.t, l.finish(s.t.Context()))
	return l, n
}

// listLater takes changes as an archive has them.
func (s *site) listLater(part *wire.ArchivePart, since token.Pair) (*lister, *news) {
	l, last, between := s.newLister(), newOverlay(), newInterim()
	all := func(token.Store, *wire.Change) bool { return true }
	last.add(part, all)
	if s.origin.Earlier {
		between.add(part, all)
	}
	n, err := l.listLater(s.t.Context(), last, between, since, func(of token.Store, ops []*wire.Op) ([]*wire.Op, error) {
		return readEach(s.t.Context(), s, of, ops, (*wire.Op).GetKey)
	})
	require.NoError(s.t, err)
	require.NoError(s.t, l.finish(s.t.Context()))
	return l, n
}

// apply adds some lines to the list, and applies that. It returns why any are left.
func (s *site) apply(list []restriction, byOperator bool) (reasons []string) {
	a := &applier{stores: s, origin: s.origin, api: s, byOperator: byOperator}
	s.edit(false, func() {
		for _, batch := range batchesInOrder(distinctRestrictions(slices.Concat(s.unapplied, list))) {
			require.NoError(s.t, a.apply(s.t.Context(), batch))
		}
		require.NoError(s.t, a.noteWaitingHolds(s.t.Context()))
	})
	s.unapplied = a.left
	return a.reasons
}

func (s *site) ScanAll(_ context.Context, of token.Store, take func([]*wire.Op) error) error {
	return take(slices.Collect(maps.Values(s.records(of))))
}

func (s *site) DescribeDocuments(ctx context.Context, req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
	return s.versions.DescribeDocuments(ctx, req)
}

func (s *site) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	return s.versions.PutDocuments(ctx, req)
}

func (*site) Say(string, ...any) {}

func (s *site) Fence(ctx context.Context, of token.Store) (*wire.Point, error) {
	if of == token.Permissions {
		return s.permissions.Point(), nil
	}
	found, err := s.versions.Backend.Read(ctx, &wire.GetRequest{})
	return found.GetPosition().GetPoint(), err
}

func (s *site) Read(ctx context.Context, of token.Store, req *wire.GetRequest) (_ operator.Records, err error) {
	var found *wire.GetResponse
	if of == token.Permissions {
		found = s.permissions.Read(req)
	} else {
		found, err = s.versions.Backend.Read(ctx, req)
	}
	records := operator.Records{Values: map[string][]byte{}}
	for _, op := range found.GetOps() {
		records.Values[string(op.Key)] = op.Value
	}
	return records, err
}

func (s *site) Write(ctx context.Context, to token.Store, w operator.Write) (*wire.Point, error) {
	raw := &wire.RawWrite{Entries: w.Entries}
	if to == token.Permissions {
		return s.Send(ctx, to, w, &wire.PermissionCommand{Raw: raw})
	}
	return s.Send(ctx, to, w, &wire.VersionCommand{Raw: raw})
}

func (s *site) Send(_ context.Context, _ token.Store, _ operator.Write, body transport.Message) (_ *wire.Point, err error) {
	switch cmd := body.(type) {
	case *wire.PermissionCommand:
		err = s.permissions.Commit(cmd)
	case *wire.VersionCommand:
		_, _, err = s.versions.Commit(cmd)
	}
	return nil, err
}

func (s *site) RetractDocuments(ctx context.Context, req *picketv1.RetractDocumentsRequest) (_ *picketv1.RetractDocumentsResponse, err error) {
	for _, r := range req.Retractions {
		cmd := &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: r.DocumentId, Chunks: r.Chunks, ExpectedVersion: r.ExpectedVersion}}}
		if s.hasText {
			cmd.Notes = s.versions.MarkRetracted(ctx, []string{r.DocumentId}, []*picketv1.Retraction{r})
		}
		if _, _, err := s.versions.Commit(cmd); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (s *site) WithdrawFiles(ctx context.Context, req *picketv1.WithdrawFilesRequest) (*picketv1.WithdrawFilesResponse, error) {
	return s.versions.WithdrawFiles(ctx, req)
}

func (s *site) version(id string) *wire.Version {
	stored, err := readRecord(s.t.Context(), s, token.Versions, keys.VersionKey(id))
	require.NoError(s.t, err)
	return recordOf(entry{key: keys.VersionKey(id), value: []byte(stored)})
}

// keepingPut returns the put of a copy, as the gateway adds one for a held version.
func keepingPut(of *wire.VersionCommand_CopyOf, content uint64) *wire.VersionCommand_Put {
	return &wire.VersionCommand_Put{Id: keys.CopyID(of.Id, rand.Uint64()), Version: &wire.Version{Content: content, Chunks: 1}, CopyOf: of}
}

func (s *site) Hold(ctx context.Context, req *picketv1.HoldRequest) (*picketv1.HoldResponse, error) {
	if s.hasText {
		return nil, s.versions.Hold(req.DocumentId)
	}
	at, _ := s.Fence(ctx, token.Versions)
	hold := &wire.HoldRecord{Reason: req.Reason, Time: int64(at.Revision)}
	cmd := &wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: req.DocumentId, Hold: hold}}
	if v := s.version(req.DocumentId); serves(v, v) {
		cmd.Puts = append(cmd.Puts, keepingPut(&wire.VersionCommand_CopyOf{Id: req.DocumentId, Number: v.Number}, v.Content))
	}
	_, _, err := s.versions.Commit(cmd)
	return nil, err
}

func (s *site) ReleaseHold(_ context.Context, req *picketv1.ReleaseHoldRequest) (*picketv1.ReleaseHoldResponse, error) {
	_, _, err := s.versions.Commit(&wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: req.DocumentId, Reason: req.Reason, Minute: 1}})
	return nil, err
}

func (s *site) Purge(_ context.Context, req *picketv1.PurgeRequest) (*picketv1.PurgeReceipt, error) {
	old := keys.OldPurgeIn(req.RequestId)
	record := &wire.PurgeRecord{Time: rand.Int64(), RepeatsHistory: old.History, RepeatsRevision: old.Revision}
	_, _, err := s.versions.Commit(&wire.VersionCommand{
		Retracts:  []*wire.VersionCommand_Retract{{Id: req.DocumentId}},
		Retention: &wire.VersionCommand_Retention{Id: req.DocumentId, Purge: record},
	})
	return nil, err
}

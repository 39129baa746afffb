package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

const (
	// listFile, in the cluster's directory, has a line of JSON for each restriction, after listHeading.
	listFile    = "missing-restrictions.jsonl"
	listHeading = `{"picket_restrictions":2}`
	// earlierHeading is that of releases up to 0.3.1.
	earlierHeading = `{"picket_restrictions":1}`
)

func (r restriction) line() string {
	line, _ := json.Marshal(r) // strings, bytes and numbers always encode
	return string(line)
}

func distinctRestrictions(list []restriction) []restriction {
	seen := map[string]bool{}
	return slices.DeleteFunc(list, func(r restriction) bool {
		line := r.line()
		isRepeated := seen[line]
		seen[line] = true
		return isRepeated
	})
}

func writeList(file string, list []restriction) error {
	lines := []string{listHeading}
	for _, r := range list {
		lines = append(lines, r.line())
	}
	if err := renameio.WriteFile(file, []byte(strings.Join(lines, "\n")+"\n"), 0o600); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(file))
}

func readList(file string) (list []restriction, _ error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	lines := strings.Split(string(text), "\n")
	if heading := strings.TrimSpace(lines[0]); heading != listHeading && heading != earlierHeading {
		return nil, fmt.Errorf("%s is not a list of restrictions of this release's: its first line must be %s", file, listHeading)
	}
	for i, line := range lines[1:] {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var r restriction
		if err := json.Unmarshal([]byte(line), &r); err != nil || !r.isWellFormed() {
			return nil, fmt.Errorf("line %d of %s is malformed, so nothing was applied: lines may be deleted, but not edited", i+2, file)
		}
		list = append(list, r.upgraded()...)
	}
	return list, nil
}

func (r restriction) isWellFormed() bool {
	switch order := slices.Index(kinds, r.Kind); {
	case order < 0 || !slices.Contains(token.Stores[:], r.Store):
		return false
	case order <= slices.Index(kinds, kindLeaver):
		return len(r.Key) > 2
	}
	return r.Document != "" || r.Kind == kindCheck
}

// ApplyList applies a list of restrictions. Those that are refused stay in the file, and the release goes on waiting for it.
func ApplyList(ctx context.Context, s *operator.Session, file string) error {
	o, err := readOrigin(ctx, s)
	if err != nil || o == nil {
		return cmp.Or(err, errNotRestored)
	}
	return errors.Join(o.applyList(ctx, s, file, true), holdIfAdminKeyEnded(ctx, s, o.Backup))
}

func (o *origin) applyList(ctx context.Context, s *operator.Session, file string, byOperator bool) error {
	list, err := readList(file)
	if err != nil {
		return err
	}
	if hasCheck(list) {
		if err := cmp.Or(holdAgain(ctx, s, o.Backup, "Settle the list"), noteUnsettled(ctx, s, list)); err != nil {
			return err
		}
	}
	api, err := client.FromDir(s.Cluster.Config().Dir)
	if err != nil {
		return err
	}
	a := &applier{stores: sessionStores{s}, origin: o, byOperator: byOperator, api: services{
		api, client.Service(api, picketv1connect.NewLoadServiceClient), client.Service(api, picketv1connect.NewRetentionServiceClient),
	}}
	ours, err := s.Fence(ctx, token.Permissions)
	if err != nil {
		return err
	}
	batches := batchesInOrder(list)
	if o.Relinked.History == ours.History {
		batches = withoutStepsBefore(batches, o.Relinked.Revision)
	}
	for _, batch := range batches {
		if batch[0].Kind == kindRelink && !slices.ContainsFunc(a.left, func(r restriction) bool { return r.Kind == kindRelink }) {
			err = o.update(ctx, s, func() { o.Relinked = token.Point{History: ours.History, Revision: batch[0].Revision} })
		}
		if err == nil {
			err = a.apply(ctx, batch)
		}
		if err != nil {
			return fmt.Errorf("%s is not all applied, so run picket catch-up --apply with it again: %w", file, err)
		}
	}
	s.Say("Applied %d later restrictions, of the list in %s.", len(list)-len(a.left), file)
	if err := cmp.Or(noteUnsettled(ctx, s, a.left), a.noteWaitingHolds(ctx)); err != nil {
		return err
	}
	if len(a.left) > 0 {
		return cmp.Or[error](writeList(file, a.left), unappliedError{fmt.Errorf("these are left in %s. See to each yourself, delete its line, "+
			"and run picket catch-up --apply with that file:\n  %s", file, strings.Join(a.reasons, "\n  "))})
	}
	return o.update(ctx, s, func() { o.Unapplied, o.AwaitsOperator, o.Diverged, o.Relinked = "", false, true, token.Point{} })
}

// withoutStepsBefore leaves out the moves that an interrupted run has made. A second time, they would pass through
// folders and groups as later moves have arranged them, and keep walls that they were never behind.
func withoutStepsBefore(batches [][]restriction, revision uint64) [][]restriction {
	return slices.DeleteFunc(slices.Clone(batches), func(batch []restriction) bool { return batch[0].Kind == kindRelink && batch[0].Revision < revision })
}

// rank orders the lines of a list. Of one revision's links, those that end come first.
func (r restriction) rank() []uint64 {
	order, adds := uint64(slices.Index(kinds, r.Kind)), uint64(0)
	if r.Kind == kindRelink && r.Adds {
		adds = 1
	}
	if r.Kind == kindPurge && r.Revision == 0 { // an id that a purge has only covered follows that, which may cover it here too
		return []uint64{order, math.MaxUint64, 0}
	}
	if r.AfterMoves {
		return []uint64{uint64(slices.Index(kinds, kindStay)), 1 + order, 0}
	}
	return []uint64{order, r.Revision, adds}
}

// batchesInOrder returns batches of one rank each. None has a record twice, since each write expects the record as it was read.
func batchesInOrder(list []restriction) (batches [][]restriction) {
	list = slices.SortedStableFunc(slices.Values(list), func(a, b restriction) int { return slices.Compare(a.rank(), b.rank()) })
	out := batcher[restriction]{size: func(r restriction) int {
		return len(r.Value) + len(slices.Concat(r.Marks...)) + len(strings.Join(r.Path, ""))
	}}
	seen := map[string]bool{}
	out.send = func(batch []restriction) error {
		batches = append(batches, batch)
		clear(seen)
		return nil
	}
	for i, r := range list { // sending can't fail
		isOtherRank := i > 0 && (!slices.Equal(r.rank(), list[i-1].rank()) || r.Settles != list[i-1].Settles)
		if seen[string(r.recordKey())] && r.Kind != kindKeepOut || isOtherRank {
			_ = out.flush()
		}
		seen[string(r.recordKey())] = true
		_ = out.add(r)
	}
	_ = out.flush()
	return batches
}

func (r restriction) recordKey() []byte {
	if r.Key != nil {
		return r.Key
	}
	return keys.VersionKey(r.Document)
}

func newRequestID() string { return keys.CatchUpRequest + rand.Text() }

// gateway has the calls that a list makes as a client, since they need the documents' text.
type gateway interface {
	DescribeDocuments(context.Context, *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error)
	PutDocuments(context.Context, *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error)
	RetractDocuments(context.Context, *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error)
	WithdrawFiles(context.Context, *picketv1.WithdrawFilesRequest) (*picketv1.WithdrawFilesResponse, error)
	Hold(context.Context, *picketv1.HoldRequest) (*picketv1.HoldResponse, error)
	ReleaseHold(context.Context, *picketv1.ReleaseHoldRequest) (*picketv1.ReleaseHoldResponse, error)
	Purge(context.Context, *picketv1.PurgeRequest) (*picketv1.PurgeReceipt, error)
}

type services struct {
	picketv1connect.DocumentServiceClient
	picketv1connect.LoadServiceClient
	picketv1connect.RetentionServiceClient
}

type applier struct {
	stores
	origin     *origin
	api        gateway
	byOperator bool
	// left are the restrictions that were refused, and reasons says why.
	left    []restriction
	reasons []string
}

// apply takes restrictions of one kind. If they are refused, it finds out which by halves.
func (a *applier) apply(ctx context.Context, batch []restriction) error {
	err := a.applyAtOnce(ctx, batch)
	switch {
	case err == nil || refusal.MayPass(err) || ctx.Err() != nil:
		return err
	case len(batch) == 1:
		a.left, a.reasons = append(a.left, batch[0]), append(a.reasons, fmt.Sprintf("%s (%s)", batch[0].Says, refusal.Message(err)))
		return nil
	}
	if err := a.apply(ctx, batch[:len(batch)/2]); err != nil {
		return err
	}
	return a.apply(ctx, batch[len(batch)/2:])
}

func (a *applier) applyAtOnce(ctx context.Context, batch []restriction) error {
	if !a.byOperator && slices.ContainsFunc(batch, func(r restriction) bool { return r.Overrules }) {
		return errors.New("it would undo a write here: keep the line to have it applied")
	}
	switch batch[0].Kind {
	case kindRemove, kindRestrict, kindRelink, kindWallsOnly, kindLeave, kindOwnLink, kindSpelling, kindOldName, kindOrigin, kindKeepOut, kindDeparture, kindLeaver:
		return a.applyFacts(ctx, batch)
	case kindMove:
		return a.applyFeedMoves(ctx, batch)
	case kindStay:
		return a.applyStays(ctx, batch)
	case kindCredential, kindRecord:
		return a.applyRecords(ctx, batch)
	case kindUnknown, kindDocument:
		return a.applyDocuments(ctx, batch)
	case kindSameFile:
		return a.applyMoves(ctx, batch)
	case kindRetract:
		req := &picketv1.RetractDocumentsRequest{RequestId: newRequestID()}
		for _, r := range batch {
			retraction := &picketv1.Retraction{DocumentId: r.Document, Chunks: r.Chunks}
			if req.Retractions = append(req.Retractions, retraction); len(r.Chunks) > 0 {
				retraction.ExpectedVersion = &r.Version
			}
		}
		_, err := a.api.RetractDocuments(ctx, req)
		return err
	default:
		if len(batch) > 1 {
			return errors.New("the others go one at a time")
		}
		return a.applyRetention(ctx, batch[0])
	}
}

func (a *applier) applyFacts(ctx context.Context, batch []restriction) error {
	ours, err := readEach(ctx, a, token.Permissions, batch, restriction.recordKey)
	if err != nil {
		return err
	}
	command, err := factCommand(batch, ours)
	if err == nil {
		_, err = a.Send(ctx, token.Permissions, operator.Write{Author: listAuthor}, command)
	}
	return err
}

func (a *applier) applyRecords(ctx context.Context, batch []restriction) error {
	batch, err := a.withoutStandingMembers(ctx, batch)
	if err != nil {
		return err
	}
	for _, of := range token.Stores {
		ours, err := readEach(ctx, a, of, batch, restriction.recordKey)
		w := operator.Write{Author: listAuthor, Entries: recordEntries(of, batch, ours)}
		if err == nil && len(w.Entries) > 0 {
			_, err = a.Write(ctx, of, w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applyMoves leaves alone an id that has been put since the list was made. A move passes on holds, so it needs a gateway,
// which copies the held text.
func (a *applier) applyMoves(ctx context.Context, batch []restriction) error {
	ours, err := readEach(ctx, a, token.Versions, batch, restriction.recordKey)
	if err != nil {
		return err
	}
	req := &picketv1.WithdrawFilesRequest{RequestId: newRequestID()}
	for i, r := range batch {
		if recordOf(entry{key: r.recordKey(), value: ours[i].GetValue()}).GetRetracted() {
			move := &picketv1.WithdrawFilesRequest_File{DocumentId: r.Document, Version: r.Version, MovedTo: r.MovedTo, AlsoMovedTo: r.AlsoMovedTo, Guessed: true}
			req.Files = append(req.Files, move)
		}
	}
	if len(req.Files) > 0 {
		_, err = a.api.WithdrawFiles(ctx, req)
	}
	return err
}

func (a *applier) applyDocuments(ctx context.Context, batch []restriction) error {
	now, err := a.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	ours, err := readEach(ctx, a, token.Versions, batch, restriction.recordKey)
	if err != nil {
		return err
	}
	w := operator.Write{Author: listAuthor}
	for i, r := range batch {
		entries, err := r.documentEntries(ours[i], now.Revision+1)
		if err != nil {
			return err
		}
		w.Entries = append(w.Entries, entries...)
	}
	_, err = a.Write(ctx, token.Versions, w)
	return err
}

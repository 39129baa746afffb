package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/awaited"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// NoteAwaited leaves a restriction for the release to repeat.
func NoteAwaited(ctx context.Context, s *operator.Session, r awaited.Restriction) error {
	if earliest, _, err := s.Protocols(ctx); err != nil || earliest < wire.MendsProtocol {
		return cmp.Or(err, errors.New(awaited.Unfinalized))
	}
	if earlier, err := readRecord(ctx, s, token.Versions, r.Entry().Key); err != nil {
		return err
	} else if earlier != "" && r.Matched == "" { // an earlier run may have retracted all that matched
		if r, err = awaited.Parse([]byte(earlier)); err != nil {
			return err
		}
	}
	_, err := write(ctx, s, token.Versions, operator.Write{Entries: awaited.Entries(r)})
	if errors.Is(err, errOvertaken) {
		return errors.New(awaited.TooLate)
	}
	return err
}

// withAwaited lifts the holds once each restriction that was made during them has reached something, or may be dropped.
// The notes stay until then, since a load may bring more of a folder after a release that has failed.
func withAwaited(ctx context.Context, s *operator.Session, options ReleaseOptions, lift func() error) (err error) {
	if _, err := write(ctx, s, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{{Key: keys.ReleasingKey, Value: []byte{1}}}}); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, deleteKeys(context.WithoutCancel(ctx), s, token.Versions, [][]byte{keys.ReleasingKey}))
	}()
	notes, unmatched, err := repeatAwaited(ctx, s, options)
	if err != nil {
		return err
	}
	marks, unproven, err := readUnproven(ctx, s)
	if err != nil {
		return err
	}
	if unmatched = append(unmatched, unproven...); len(unmatched) > 0 && !options.DropUnmatched {
		return fmt.Errorf("the cluster stays on hold, since these restrictions have reached nothing:\n  %s\n"+
			"Run the loads that bring what they name, and release again. If that has another name or version here, restrict it by that.\n"+
			"Once nothing that they were meant for can be served, pass --drop-unmatched", strings.Join(unmatched, "\n  "))
	}
	for _, line := range unmatched {
		s.Say("Not waited for: %s", line)
	}
	if err := lift(); err != nil {
		return err
	}
	return errors.Join(deleteKeys(ctx, s, token.Versions, notes), deleteKeys(ctx, s, token.Permissions, marks))
}

func deleteKeys(ctx context.Context, s *operator.Session, of token.Store, all [][]byte) error {
	for some := range slices.Chunk(all, validate.MaxItems) {
		var w operator.Write
		for _, key := range some {
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: key, Delete: true})
		}
		if _, err := write(ctx, s, of, w); err != nil {
			return err
		}
	}
	return nil
}

// repeatAwaited returns the keys of the notes, and a line for each restriction that was refused.
func repeatAwaited(ctx context.Context, s *operator.Session, options ReleaseOptions) (notes [][]byte, unmatched []string, _ error) {
	restrictions, err := readAwaited(ctx, s)
	if err != nil || len(restrictions) == 0 {
		return nil, nil, err
	}
	api, err := client.FromDir(s.Cluster.Config().Dir)
	if err != nil {
		return nil, nil, err
	}
	for _, r := range restrictions {
		notes = append(notes, r.Entry().Key)
		switch err := repeat(ctx, s, api, r, options); {
		case err == nil:
			s.Say("Repeated: %v", r)
		case refusal.MayPass(err) || ctx.Err() != nil:
			return nil, nil, fmt.Errorf("the cluster stays on hold, since %v couldn't be repeated: %w", r, err)
		default:
			unmatched = append(unmatched, fmt.Sprintf("%v: %s", r, strings.TrimSuffix(refusal.Message(err), ". "+awaited.TooLate)))
		}
	}
	return notes, unmatched, nil
}

// readUnproven returns the keys that mark names as unproven, and a line for each of those names that is no document with text either.
func readUnproven(ctx context.Context, s *operator.Session) (marks [][]byte, unproven []string, _ error) {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.UnprovenPrefix}})
	if err != nil {
		return nil, nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(found.Values)) {
		marks = append(marks, []byte(key))
		name, record := key[len(keys.UnprovenPrefix):], ""
		if doc, isDocument := strings.CutPrefix(name, "doc:"); isDocument {
			if record, err = readRecord(ctx, s, token.Versions, keys.VersionKey(doc)); err != nil {
				return nil, nil, err
			}
		}
		if name != "" && record == "" {
			unproven = append(unproven, fmt.Sprintf("the rules on %q: nothing else has that name", name))
		}
	}
	return marks, unproven, nil
}

func readAwaited(ctx context.Context, s *operator.Session) (restrictions []awaited.Restriction, _ error) {
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AwaitedPrefix}})
	if err != nil {
		return nil, err
	}
	for _, value := range found.Values {
		r, err := awaited.Parse(value)
		if err != nil {
			return nil, err
		}
		restrictions = append(restrictions, r)
	}
	slices.SortFunc(restrictions, func(a, b awaited.Restriction) int {
		return cmp.Or(slices.Index(awaited.Order, a.Kind)-slices.Index(awaited.Order, b.Kind), strings.Compare(a.String(), b.String()))
	})
	return restrictions, nil
}

// repeat opens nothing, whatever has been closed since the restriction was noted.
func repeat(ctx context.Context, s *operator.Session, api *client.Client, r awaited.Restriction, options ReleaseOptions) error {
	if r.Kind == awaited.Selection {
		return options.RetractSelection(api, r)
	}
	encoded, err := readRecord(ctx, s, token.Versions, keys.VersionKey(r.Document))
	var now wire.Version
	if err = cmp.Or(err, now.UnmarshalVT([]byte(encoded))); err != nil {
		return err
	}
	retention := client.Service(api, picketv1connect.NewRetentionServiceClient)
	switch r.Kind {
	case awaited.Hold:
		_, err = retention.Hold(ctx, &picketv1.HoldRequest{DocumentId: r.Document, Reason: r.Reason})
	case awaited.Expiry:
		if now.Expires != nil && *now.Expires < r.Expires.UnixMicro() { // it becomes the person's, so that no load postpones it
			r.Expires = time.UnixMicro(*now.Expires)
		}
		_, err = api.SetExpiry(ctx, &picketv1.SetExpiryRequest{DocumentIds: []string{r.Document}, ExpiresAt: timestamppb.New(r.Expires)})
	case awaited.Retraction:
		retraction := &picketv1.Retraction{DocumentId: r.Document}
		if len(r.Chunks) > 0 && (now.Withdrawn || !keys.WhollyRetracted(&now)) { // positions belong to one version
			retraction.Chunks, retraction.ExpectedVersion = r.Chunks, r.Version
		}
		_, err = api.RetractDocuments(ctx, &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{retraction}, Also: r.Also, Spare: r.Spare})
	case awaited.Purge:
		_, err = retention.Purge(ctx, &picketv1.PurgeRequest{DocumentId: r.Document, Also: r.Also, Spare: r.Spare})
	default:
		err = fmt.Errorf("a later release has noted this, of the kind %q", r.Kind)
	}
	return err
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/client"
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
	} else if earlier != "" { // that run may have retracted all that matched, and files may have left since
		first, err := awaited.Parse([]byte(earlier))
		if err != nil {
			return err
		}
		r.Matched, r.Left = cmp.Or(first[0].Matched, r.Matched), first[0].Left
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
		err = errors.Join(err, deleteKeys(context.WithoutCancel(ctx), s, token.Versions, string(keys.ReleasingKey)))
	}()
	unmatched, err := repeatAwaited(ctx, s, options)
	if err != nil {
		return err
	}
	unproven, err := readUnproven(ctx, s)
	if err != nil {
		return err
	}
	if unmatched = append(unmatched, unproven...); len(unmatched) > 0 && !options.DropUnmatched {
		return fmt.Errorf("the cluster stays on hold, since these restrictions have reached nothing:\n  %s\n"+
			"Run the loads that bring what they name, and release again. If that has another name or version here, restrict it by that.\n"+
			"Once nothing that they were meant for can be served, pass --drop-unmatched", strings.Join(unmatched, "\n  "))
	}
	copies, err := readUnrestrictedCopies(ctx, s)
	if err != nil {
		return err
	}
	if len(copies) > 0 && !options.DropUnmatched {
		return fmt.Errorf("the cluster stays on hold, since restrictions may have missed copies that the old cluster would have given them to:\n  %s\n"+
			"picket explain --traces shows a file's sentences. For those that came earlier, pass --drop-unmatched", strings.Join(copies, "\n  "))
	}
	for _, line := range slices.Concat(unmatched, copies) {
		s.Say("Not waited for: %s", line)
	}
	if err := lift(); err != nil {
		return err
	}
	return forgetAwaited(ctx, s)
}

func deleteKeys(ctx context.Context, s *operator.Session, of token.Store, all ...string) error {
	var w operator.Write
	for _, key := range all {
		w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: []byte(key), Delete: true})
	}
	_, err := write(ctx, s, of, w)
	return err
}

// repeatAwaited returns a line for each restriction that was refused.
func repeatAwaited(ctx context.Context, s *operator.Session, options ReleaseOptions) (unmatched []string, _ error) {
	restrictions, err := readAwaited(ctx, s)
	if err != nil || len(restrictions) == 0 {
		return nil, err
	}
	api, err := client.FromDir(s.Cluster.Config().Dir)
	if err != nil {
		return nil, err
	}
	for _, r := range restrictions {
		switch err := repeat(ctx, s, api, r, options); {
		case err == nil:
			s.Say("Repeated: %v", r)
		case refusal.MayPass(err) || ctx.Err() != nil:
			return nil, fmt.Errorf("the cluster stays on hold, since %v couldn't be repeated: %w", r, err)
		default:
			unmatched = append(unmatched, fmt.Sprintf("%v: %s", r, strings.TrimSuffix(refusal.Message(err), "; "+awaited.TooLate)))
		}
	}
	return unmatched, nil
}

// readUnproven returns a line for each name that is unproven, and is no document with text either.
func readUnproven(ctx context.Context, s *operator.Session) (unproven []string, _ error) {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.UnprovenPrefix}})
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(found.Values)) {
		name, record := key[len(keys.UnprovenPrefix):], ""
		if doc, isDocument := strings.CutPrefix(name, "doc:"); isDocument {
			if record, err = readRecord(ctx, s, token.Versions, keys.VersionKey(doc)); err != nil {
				return nil, err
			}
		}
		if name != "" && record == "" {
			unproven = append(unproven, fmt.Sprintf("the rules on %q: nothing else has that name", name))
		}
	}
	return unproven, nil
}

func readAwaited(ctx context.Context, s *operator.Session) ([]awaited.Restriction, error) {
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AwaitedPrefix}})
	if err != nil {
		return nil, err
	}
	return awaited.Parse(slices.Collect(maps.Values(found.Values))...)
}

func repeat(ctx context.Context, s *operator.Session, api *client.Client, r awaited.Restriction, options ReleaseOptions) error {
	if r.Kind == awaited.Selection {
		return options.RetractSelection(api, r)
	}
	record, err := readRecord(ctx, s, token.Versions, keys.VersionKey(r.Document))
	if err != nil {
		return err
	}
	return r.Repeat(ctx, struct {
		*client.Client
		picketv1connect.RetentionServiceClient
	}{api, client.Service(api, picketv1connect.NewRetentionServiceClient)}, []byte(record))
}

// forgetAwaited is for a cluster that serves. Its release has repeated all notes, and may have been interrupted just afterwards.
func forgetAwaited(ctx context.Context, s *operator.Session) error {
	for of, prefixes := range [...][][]byte{token.Permissions: {keys.UnprovenPrefix}, token.Versions: {keys.AwaitedPrefix, keys.ReleasingKey}} {
		found, err := s.Read(ctx, token.Store(of), &wire.GetRequest{Prefixes: prefixes})
		if err != nil {
			return err
		}
		for some := range slices.Chunk(slices.Collect(maps.Keys(found.Values)), validate.MaxItems) {
			if err := deleteKeys(ctx, s, token.Store(of), some...); err != nil {
				return err
			}
		}
	}
	return nil
}

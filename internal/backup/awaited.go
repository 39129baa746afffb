package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/awaited"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// NoteAwaited leaves a restriction for the release to repeat.
func NoteAwaited(ctx context.Context, s *operator.Session, r awaited.Restriction) error {
	entry := r.Entry()
	if !r.Matched { // an earlier run may have
		entry.Expected = []byte{}
	}
	_, err := write(ctx, s, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{entry}})
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

// repeatAwaited comes before any hold is lifted. It fails unless each restriction has been applied, or may be dropped.
func repeatAwaited(ctx context.Context, s *operator.Session, options ReleaseOptions) error {
	restrictions, err := readAwaited(ctx, s)
	if err != nil || len(restrictions) == 0 {
		return err
	}
	api, err := client.FromDir(s.Cluster.Config().Dir)
	if err != nil {
		return err
	}
	var left []string
	for _, r := range restrictions {
		switch err := repeat(ctx, s, api, r, options); {
		case err == nil:
			s.Say("Repeated: %v", r)
		case refusal.MayPass(err) || ctx.Err() != nil:
			return fmt.Errorf("the cluster stays on hold, since %v couldn't be repeated: %w", r, err)
		case options.DropUnmatched:
			s.Say("Dropped: %v: %s", r, whyUnmatched(err))
		default:
			left = append(left, fmt.Sprintf("%v: %s", r, whyUnmatched(err)))
			continue
		}
		settled := &wire.RawWrite_Entry{Key: r.Entry().Key, Delete: true}
		if _, err := write(ctx, s, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{settled}}); err != nil {
			return err
		}
	}
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("the cluster stays on hold, since these restrictions have reached nothing:\n  %s\n"+
		"Run the loads that bring those documents, and release again. If one has another id or version here, restrict it by that.\n"+
		"Once nothing that they were meant for can be served, pass --drop-unmatched", strings.Join(left, "\n  "))
}

func whyUnmatched(err error) string {
	return strings.TrimSuffix(refusal.Message(err), ". "+awaited.Promise)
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
		if now.Expires == nil || *now.Expires > r.Expires.UnixMicro() {
			_, err = api.SetExpiry(ctx, &picketv1.SetExpiryRequest{DocumentIds: []string{r.Document}, ExpiresAt: timestamppb.New(r.Expires)})
		}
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

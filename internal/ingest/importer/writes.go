package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// writesUnderWay lets the next batch be encoded, sent and checked while the store applies one.
const writesUnderWay = 2

// permissionWrites is the part of a session that concerns the permission store.
type permissionWrites struct {
	// source is the feed that the run stands for. Empty means the default one.
	source       string
	allowUnknown bool
	// endsPins says that the rows are all of the source's, and current as far as can be told.
	endsPins bool
	// complete says that the operator has declared them so, too.
	complete bool
	// reclaims says that the rows are an export's, and may change what an earlier one has relayed.
	reclaims bool
	// claimsAuthority says that a sync is to be authoritative, and authoritative that its files have been found fit for that.
	claimsAuthority, authoritative bool
	// exportID makes the writes fail once a later sync begins, and those of a sync once any later load does.
	exportID string
	// mirrorsFolders says that the import files each text under its path.
	mirrorsFolders bool
	// series is that of an import's files.
	series rules.Series
	// confirmed says that a sync has saved its note, and reads the store again.
	confirmed bool
	// planned is the diff that the plan was made of. atOnce is the same, if the plan is one write.
	planned, atOnce *rules.Diff

	// mu guards the rest while writes are under way side by side.
	mu sync.Mutex
	// permissionToken covers all that this run wrote or found in the permission store.
	permissionToken string
	// changed and removed count the rules that its steps have changed, and those among them that are gone.
	changed, removed int
	// heldFor has the sources of the changes that were held back.
	heldFor []string
	// heldFolder says that the move of a folder was among them.
	heldFolder bool
}

func (p *permissionWrites) sourceName() string { return cmp.Or(p.source, keys.DefaultSource) }

// request allows unknown names, since they have been checked, and a wall goes up before what it guards arrives.
// It keeps walls even for a step that speaks as a person does.
func (p *permissionWrites) request(changes []*picketv1.PermissionChange, lift bool) *picketv1.WritePermissionsRequest {
	return &picketv1.WritePermissionsRequest{
		Changes: changes, RequestId: rand.Text(), AllowUnknown: true, Source: p.sourceName(), Lift: lift,
		KeepWalls: true, KeepPins: !p.endsPins, Complete: p.complete, Exported: p.reclaims, ExportId: p.exportID, Authoritative: p.authoritative,
	}
}

func changesOf(steps []rules.Step) []*picketv1.PermissionChange {
	changes := make([]*picketv1.PermissionChange, len(steps))
	for i, step := range steps {
		changes[i] = step.Change()
	}
	return changes
}

// send applies changes as one revision.
func (s *session) send(
	ctx context.Context, changes []*picketv1.PermissionChange, lift bool,
) (*picketv1.WritePermissionsResponse, error) {
	resp, err := patiently(ctx, s.cluster.WritePermissions, s.request(changes, lift))
	s.noteWrite(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.permissionToken = resp.GetToken()
	}
	for _, held := range resp.GetHeld() {
		move := held.GetChange().GetAdd()
		s.heldFolder = s.heldFolder || move.GetRelation() == "parent" && strings.HasPrefix(move.GetObject(), "folder:")
		if source := cmp.Or(held.GetLeftBy(), held.GetChange().GetSource()); !slices.Contains(s.heldFor, source) {
			s.heldFor = append(s.heldFor, source)
		}
	}
	return resp, err
}

func (s *session) write(ctx context.Context, steps []rules.Step, lift bool) error {
	resp, err := s.send(ctx, changesOf(steps), lift)
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, changed := range resp.GetChanged() {
		if changed && !steps[i].IsHold() {
			s.changed++
			if steps[i].Removes() {
				s.removed++
			}
		}
	}
	return err
}

// applyPlanned applies some of the plan.
func (s *session) applyPlanned(ctx context.Context, stage string, steps []rules.Step) error {
	err := s.apply(ctx, stage, steps)
	if s.isBeyondKey(err) && s.planned != nil {
		return s.closePlanned(ctx, err)
	}
	return err
}

// restrict applies some steps of a diff that only close access.
func (s *session) restrict(ctx context.Context, diff *rules.Diff, closings []rules.Step) error {
	err := s.apply(ctx, "restrictions", closings)
	if s.isBeyondKey(err) {
		return s.closeOwn(ctx, diff, closings, err)
	}
	return err
}

// apply keeps the steps' order wherever that is what makes them safe.
func (s *session) apply(ctx context.Context, stage string, steps []rules.Step) error {
	if len(steps) == 0 {
		return nil
	}
	advance := s.progress.begin(stage, len(steps))
	if diff := s.atOnce; diff != nil && len(steps) <= validate.MaxItems {
		s.atOnce = nil
		if err := s.write(ctx, steps, false); refusal.ReasonOf(err) != refusal.TooManyWalls {
			advance(len(steps))
			return err
		}
		plan, err := s.planInSteps(ctx, diff) // those steps were in no safe order
		if err != nil {
			return err
		}
		steps = plan.Steps()
	}
	for len(steps) > 0 {
		// The last write goes alone, so that its token covers the others.
		whole := min(rules.Unordered(steps), len(steps)-1) / validate.MaxItems * validate.MaxItems
		next := min(max(whole, validate.MaxItems), len(steps))
		writes, running := errgroup.WithContext(ctx)
		writes.SetLimit(writesUnderWay)
		for batch := range slices.Chunk(steps[:next], validate.MaxItems) {
			writes.Go(func() error {
				defer advance(len(batch))
				return s.writeInParts(running, batch)
			})
		}
		if err := writes.Wait(); err != nil {
			return err
		}
		steps = steps[next:]
	}
	return nil
}

// writeInParts halves a batch for as long as it would leave more walls behind than one write may.
func (s *session) writeInParts(ctx context.Context, batch []rules.Step) error {
	err := s.write(ctx, batch, false)
	if refusal.ReasonOf(err) != refusal.TooManyWalls || len(batch) <= 2 {
		return err
	}
	half := max(2, len(batch)/4*2) // an even size parts no pair
	if err := s.writeInParts(ctx, batch[:half]); err != nil {
		return err
	}
	return s.writeInParts(ctx, batch[half:])
}

// copyRestrictions gives new ids the walls, levels and revocations of old ones. It says which copies changed any.
func (l *loader) copyRestrictions(
	ctx context.Context, copies []*picketv1.CopyRestrictions,
) (changed []bool, err error) {
	send := func(batch []*picketv1.CopyRestrictions) error {
		var changes []*picketv1.PermissionChange
		for _, c := range batch {
			changes = append(changes, &picketv1.PermissionChange{
				Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c},
			})
		}
		resp, err := l.send(ctx, changes, false)
		if err == nil {
			err = l.recordCopies(ctx, changes)
		}
		if err != nil {
			return err
		}
		changed = append(changed, resp.GetChanged()...)
		return nil
	}
	for batch := range slices.Chunk(copies, validate.MaxItems) {
		if err := refusal.InHalves(batch, send); err != nil {
			return changed, err
		}
	}
	return changed, nil
}

package write

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// Checks are keptCheckInterval apart, and further if they would take over a hundredth of the time.
	keptCheckInterval = 5 * time.Second
	keptCheckRetry    = 50 * time.Millisecond
	keptCheckBatch    = 1000
)

// checkKept compares the holds with their copies' records, again and again. It makes the copies that are lacking,
// and has picket status fail for those that are lost. Index nodes report the content that they lack themselves.
func (svc *Service) checkKept(ctx context.Context) {
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		if err := svc.Gate.Serving(ctx); err != nil { // status says why, and a restore may be halfway
			if refusal.ReasonOf(err) == refusal.Held {
				svc.keptFaults.Store(new([]string))
			}
			pause = min(keptCheckRetry+pause/4*5, keptCheckInterval/5)
			continue
		}
		began := time.Now()
		faults, err := svc.findKeptFaults(ctx)
		warnings, failure := svc.findKeptWarnings(ctx)
		pause = max(keptCheckInterval, 100*time.Since(began))
		if err = cmp.Or(err, failure); err != nil {
			faults, pause = append(faults, "it can't confirm that all held text is kept: "+refusal.Message(err)), keptCheckRetry*10
		}
		svc.keptWarnings.Store(&warnings)
		svc.keptFaults.Store(&faults)
	}
}

func (svc *Service) reportKept(status *wire.NodeStatus) {
	if warnings := svc.keptWarnings.Load(); warnings != nil {
		status.Warnings = append(status.Warnings, *warnings...)
	}
	if faults := svc.keptFaults.Load(); faults != nil {
		status.Faults = append(status.Faults, *faults...)
	} else if status.Ready {
		status.Faults = append(status.Faults, "it is checking the text that legal holds keep")
	}
}

func (svc *Service) findKeptFaults(ctx context.Context) (faults []string, _ error) {
	holds, err := svc.GetLatest(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.HoldsPrefix}})
	if err == nil {
		err = svc.migrations().ListLostVersions(ctx, holds)
	}
	var lost []string
	for batch := range slices.Chunk(holds, keptCheckBatch) {
		ids := make([]string, len(batch))
		for i, op := range batch {
			ids[i] = string(op.Key[len(keys.HoldsPrefix):])
		}
		found, failure := svc.lostCopies(ctx, ids)
		lost, err = append(lost, found...), cmp.Or(err, failure, svc.makeLackingCopies(ctx, ids))
	}
	if len(lost) > 0 {
		faults = append(faults, "text that a legal hold kept is lost, and only an earlier backup may have it: "+
			refusal.List(lost)+"; this is reported until the hold is released")
	}
	return faults, err
}

// findKeptWarnings names the versions that were found lost when a put replaced them.
func (svc *Service) findKeptWarnings(ctx context.Context) ([]string, error) {
	listed, err := svc.GetLatest(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.LostPrefix}})
	if len(listed) == 0 {
		return nil, err
	}
	lost := make([]string, len(listed))
	for i, op := range listed {
		lost[i] = describeKept(op.Key[len(keys.LostPrefix):])
	}
	return []string{"replaced versions that should be kept were already lost, and only an earlier backup may have them: " +
		refusal.List(lost) + "; this is reported until their time is up"}, err
}

func describeKept(key []byte) string {
	return fmt.Sprintf("version %d of %q", keys.KeptNumber(key), keys.KeptDocument(key))
}

func (svc *Service) makeLackingCopies(ctx context.Context, held []string) error {
	copies, err := svc.copyLive(ctx, held)
	for i := 0; i < len(copies) && err == nil; i++ {
		_, err = svc.commitWithCopies(ctx, svc.ownWrite(), &wire.VersionCommand{}, copies[i:i+1])
	}
	return err
}

// lostCopies names the documents' kept versions whose copy is retracted or has no record.
func (svc *Service) lostCopies(ctx context.Context, ids []string) (lost []string, _ error) {
	list := &wire.GetRequest{}
	for _, id := range ids {
		list.Prefixes = append(list.Prefixes, keys.KeptPrefix(id))
	}
	listed, err := svc.GetLatest(ctx, token.Versions, list)
	// Each is read again beside its copy, since it may have been dropped meanwhile.
	both, copyKeys := &wire.GetRequest{}, make([][]byte, len(listed))
	for i, op := range listed {
		var kept wire.KeptVersion
		err = cmp.Or(err, kept.UnmarshalVT(op.Value))
		copyKeys[i] = keys.VersionKey(kept.Copy)
		both.Keys = append(both.Keys, op.Key, copyKeys[i])
	}
	ops, failure := svc.GetLatest(ctx, token.Versions, both)
	values := map[string][]byte{}
	for _, op := range ops {
		values[string(op.Key)] = op.Value
	}
	for i, op := range listed {
		var v wire.Version
		err = cmp.Or(err, v.UnmarshalVT(values[string(copyKeys[i])]))
		if bytes.Equal(values[string(op.Key)], op.Value) && (v.Number == 0 || v.Retracted) {
			lost = append(lost, describeKept(op.Key))
		}
	}
	return lost, cmp.Or(failure, err)
}

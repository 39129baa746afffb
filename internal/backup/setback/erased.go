package setback

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const retractionsAWrite = 256

// A check compares the index with a version store that has gone back. Index nodes have erased nothing since then.
type check struct {
	*survey
	traces
	history history
	// found is the revision that found the loss. The history has been read through reached.
	found, reached uint64
	// before has the records as the loss left them, for the documents that have been written since.
	before map[string]*wire.Version
	// retracted has the documents that have been wholly retracted since. Whoever put one after that said reinstate.
	retracted map[string]bool
	// repeats has, by id, the versions that have had anything retracted since.
	repeats map[string][]*repeat
	// named has the content that recent records have named, and that may be waiting to be erased.
	named map[slot]bool

	// Of the served versions whose content is gone, the lost writes had replaced some, and may have purged the erased.
	replaced, erased []string
	lostCopies       []string
	// unmarked is the replaced ones with retracted text that can no longer be marked.
	unmarked []string
	// closed is the surviving versions of the documents that this run has retracted.
	closed []version
	// left is the files that the lost writes had only renamed.
	left []*wire.VersionCommand_Withdraw
	// superseded has the hashes of the ids that the lost writes had put.
	superseded map[uint64]bool
	orphans    []orphan
}

// checkIndex ends keys.UncheckedLossKey, unless an index node is silent. The others may have new disks, or have
// lagged, so that it alone has some content.
func checkIndex(ctx context.Context, s *operator.Session, found uint64) error {
	c := &check{
		survey: newSurvey(ctx, s), found: found, before: map[string]*wire.Version{},
		retracted: map[string]bool{}, named: map[slot]bool{}, superseded: map[uint64]bool{},
		repeats: map[string][]*repeat{},
	}
	l, err := readLoss(ctx, s, token.Versions, found)
	if err == nil {
		c.history, err = openHistory(ctx, s, token.Versions)
	}
	if err == nil {
		c.reached, err = c.history.shortlyBefore(ctx, l.From)
	}
	if err == nil {
		err = c.readHistory(ctx, c.history.at.Point.Revision)
	}
	if err == nil {
		err = c.readTraces(ctx, l)
	}
	if err == nil {
		err = c.repeatRetractions(ctx)
	}
	if err != nil {
		return fmt.Errorf("repeating the retractions that the version store has lost: %w", err)
	}
	if c.hasMajorities() {
		err = c.eachStep(ctx, func(partitions keys.Set, records map[string]*wire.Version, at *wire.Point) error {
			return cmp.Or(c.readHistory(ctx, at.Revision), c.compare(ctx, records, c.list(ctx, partitions)))
		})
	}
	if err != nil {
		return fmt.Errorf("comparing the index with the version store: %w", err)
	}
	if len(c.silent) > 0 {
		// What nobody has written since is not served without its content, and gateways refuse puts over it, so it can wait.
		c.erased = slices.DeleteFunc(c.erased, func(id string) bool { return c.before[id] == nil })
	}
	if c.hasMajorities() {
		if err := c.holdOrphans(ctx); err != nil {
			return err
		}
		const why = "The content of these documents was erased, so the lost writes may have purged or retracted them"
		if err := c.retract(ctx, why, c.erased, nil); err != nil {
			return err
		}
	}
	if c.sayTakers(); len(c.silent) > 0 {
		s.Say("Without %s, nobody can tell what the lost writes had purged or held. Run picket release again once they "+
			"are back or replaced. Until then no text is erased.", strings.Join(cluster.Names(c.silent), ", "))
		return nil
	}
	if err := c.withdrawRenamed(ctx); err != nil {
		return fmt.Errorf("withdrawing the files that the lost writes had moved: %w", err)
	}
	if err := c.mendCopies(ctx, c.lostCopies, c.before); err != nil {
		return err
	}
	sayAll(s, "The lost writes had replaced these documents, so their content is gone. Put their latest versions again", quoted(c.replaced))
	sayAll(s, "Nobody can tell what text was retracted from these, so all of theirs is held back. Check each, and put it "+
		"alone with reinstate", quoted(c.unmarked))
	end := operator.Swap(keys.UncheckedLossKey, binary.AppendUvarint(nil, found), nil)
	end.Entries = append(end.Entries, &wire.RawWrite_Entry{Key: keys.TracesRepeatedKey, Delete: true})
	_, err = s.Write(ctx, token.Versions, end)
	return err
}

func (c *check) readHistory(ctx context.Context, through uint64) error {
	after := c.reached
	c.reached = max(after, through)
	return c.history.each(ctx, after, through, keys.Through(keys.Partitions-1), func(change *wire.Change) error {
		for _, op := range change.Ops {
			id, was, is := string(keys.Name(op.Key)), &wire.Version{}, &wire.Version{}
			if err := cmp.Or(was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value)); err != nil {
				return err
			}
			if c.named[slotOf(id, was)] = true; change.Revision < c.found {
				continue
			}
			if c.before[id] == nil {
				c.before[id] = &wire.Version{Number: was.Number, Content: was.Content, Shard: was.Shard, Retracted: was.Retracted}
			}
			c.noteRepeat(id, was, is)
			if keys.WhollyRetracted(is) {
				c.retracted[id] = true
			}
		}
		return nil
	})
}

// compare sorts the differences in some partitions.
func (c *check) compare(ctx context.Context, records map[string]*wire.Version, held map[slot]holder) error {
	if !c.hasMajorities() {
		return nil
	}
	var gone []string
	for id, v := range records {
		was := cmp.Or(c.before[id], v) // a feed may have put purged text again during the hold
		if _, exists := held[slotOf(id, was)]; !exists && was.Number > 0 && !was.Retracted && !c.retracted[id] {
			gone = append(gone, id)
		}
	}
	for id, v := range records {
		delete(held, slotOf(id, v))
	}
	later := map[uint64][]slot{} // what the lost writes had stored, by the hash of its document's id
	for at, from := range held {
		if now := c.history.History; c.named[at] || from.history == now || !token.SameOrigin(from.history, now) {
			continue
		}
		later[at.doc], c.superseded[at.doc] = append(later[at.doc], at), true
		if err := c.noteOrphan(ctx, at, from, records); err != nil {
			return err
		}
	}
	for _, id := range gone {
		replaced, err := c.areWhole(ctx, later[keys.Hash(id)], held)
		if err != nil {
			return err
		}
		c.explain(id, records[id], replaced)
	}
	return nil
}

// explain sorts a document whose content is gone. replaced says that the lost writes left whole later content.
func (c *check) explain(id string, v *wire.Version, replaced bool) {
	survivor := version{id, cmp.Or(c.before[id], v).Number}
	isPutSince := survivor.number != v.Number
	switch {
	case keys.IsCopy(id):
		c.lostCopies = append(c.lostCopies, id)
	case c.areComplete && c.isRenamed(survivor) && v.Origin == wire.Version_ORIGIN_FILE && !c.superseded[keys.Hash(id)]:
		if !v.Retracted && !isPutSince {
			c.left = append(c.left, &wire.VersionCommand_Withdraw{Id: id, Number: v.Number})
		}
	case !replaced:
		c.erased = append(c.erased, id)
	case !isPutSince:
		if c.replaced = append(c.replaced, id); keys.InDebt(v) || keys.IsForgotten(v) {
			c.unmarked = append(c.unmarked, id)
		}
	}
}

// areWhole reports whether there are some blobs, and none has a blank chunk, which only a retraction leaves.
func (c *check) areWhole(ctx context.Context, blobs []slot, held map[slot]holder) (bool, error) {
	for _, at := range blobs {
		if blob, err := c.read(ctx, at, held[at]); blob == nil || len(blob.Blanks()) > 0 {
			return false, err
		}
	}
	return len(blobs) > 0, nil
}

// retract retracts whole documents, and lists them under a reason.
func (c *check) retract(ctx context.Context, why string, all, spare []string) error {
	for ids := range slices.Chunk(all, retractionsAWrite) {
		command := &wire.VersionCommand{Spare: spare}
		for _, id := range ids {
			command.Retracts = append(command.Retracts, &wire.VersionCommand_Retract{Id: id})
		}
		at, err := c.Send(ctx, token.Versions, operator.Write{}, command)
		if err != nil {
			return fmt.Errorf("retracting what the lost writes may have purged: %w", err)
		}
		sayAll(c.Session, why+". They are "+
			"retracted. Repeat any purge. Put each of the others with reinstate, and no document besides: that ends its "+
			"earlier retractions too", quoted(ids))
		if err := c.sayReach(ctx, ids, at.Revision); err != nil {
			return fmt.Errorf("reading what else that retraction has reached: %w", err)
		}
	}
	return nil
}

// sayTakers names the files that an import will hold back for the text that they took from the closed ones. It leaves
// out those that have retracted text of their own, which are listed already.
func (c *check) sayTakers() {
	listed := map[string]bool{}
	for _, r := range c.retractions {
		for _, v := range append(c.heirs(r), r.version()) {
			listed[v.id] = true
		}
	}
	var ids []string
	for _, giver := range c.closed {
		for _, v := range c.takers(giver) {
			if !listed[v.id] {
				ids = append(ids, v.id)
			}
		}
	}
	sayAll(c.Session, "These files had taken text from documents that are now retracted, so an import may hold it back. "+
		"If nothing in one was retracted or purged, import it alone as that import says", quoted(ids))
}

// sayReach names the other documents that a retraction has reached, and those that had retractions before it.
func (c *check) sayReach(ctx context.Context, ids []string, revision uint64) error {
	var others, struck []string
	err := c.history.each(ctx, revision-1, revision, keys.Through(keys.Partitions-1), func(change *wire.Change) error {
		for _, op := range change.Ops {
			id, was := string(keys.Name(op.Key)), &wire.Version{}
			if keys.IsCopy(id) {
				continue
			}
			if err := was.UnmarshalVT(op.Old); err != nil {
				return err
			}
			c.closed = append(c.closed, version{id, cmp.Or(c.before[id], was).Number})
			if !slices.Contains(ids, id) {
				others = append(others, id)
			}
			if keys.HasRetractions(was) {
				struck = append(struck, id)
			}
		}
		return nil
	})
	sayAll(c.Session, "Their text had moved to these documents, so it is retracted there too", quoted(others))
	sayAll(c.Session, "Text had been retracted from these before. Reinstate would serve it again, so leave that text out", quoted(struck))
	return err
}

// accountForLostContent lists the content that the index has lost though no store went back, and gives up the kept
// versions among it. It waits until every node answers.
func accountForLostContent(ctx context.Context, s *operator.Session) error {
	v := newSurvey(ctx, s)
	if !v.missing {
		return nil
	}
	var documents, copies []string
	err := v.eachStep(ctx, func(partitions keys.Set, records map[string]*wire.Version, _ *wire.Point) error {
		// Content that is handed from one shard to another could slip through a single list.
		held, heldLater := v.list(ctx, partitions), v.list(ctx, partitions)
		for id, record := range records {
			_, exists := held[slotOf(id, record)]
			switch _, existsLater := heldLater[slotOf(id, record)]; {
			case exists || existsLater || record.Retracted:
			case keys.IsCopy(id):
				copies = append(copies, id)
			default:
				documents = append(documents, id)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	sayAll(s, "No index node that answers has the content of these documents. Put them again, or retract them", quoted(documents))
	if len(v.silent) > 0 && len(copies) > 0 {
		s.Say("%d kept versions are missing too, and %s may have them. Run picket release again once they are back or replaced.",
			len(copies), strings.Join(cluster.Names(v.silent), ", "))
		return nil
	}
	return v.mendCopies(ctx, copies, nil)
}

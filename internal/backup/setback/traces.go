package setback

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway has handOverTimeout to write the traces that it still has, and is asked every handOverPoll.
const handOverTimeout, handOverPoll = 30 * time.Second, 100 * time.Millisecond

// traces is what the permission store's history tells of the writes that the version store has lost.
type traces struct {
	lineage
	retractions []retraction
	// marks has the checksums of the wholly retracted versions' marks.
	marks map[version]uint32
	// through is the permission store's point up to which they have been read.
	through *wire.Point
	// areComplete says that every lost retraction is known to be among them.
	areComplete bool
}

// A retraction is a lost one, of one version.
type retraction struct {
	*wire.RetractionTrace_Retraction
	at    *wire.Point
	spare []string
	// isDone says that an earlier release has dealt with it.
	isDone bool
}

func (r retraction) version() version { return version{r.Id, r.Number} }

// readTraces must come after readHistory has passed the loss.
func (c *check) readTraces(ctx context.Context, l loss) error {
	c.traces = traces{lineage: newLineage(c.history.History), marks: map[version]uint32{}, areComplete: c.awaitGateways(ctx, l)}
	h, err := openHistory(ctx, c.Session, token.Permissions)
	if err != nil {
		return err
	}
	// What a surviving write's stamp covers came before the loss, though it may tell of an earlier one.
	after, err := c.history.knownAt(ctx, l.survived, h.History)
	if err != nil {
		return err
	}
	found, err := c.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.TracesRepeatedKey}})
	if err != nil {
		return err
	}
	done := &wire.Point{}
	if err := done.UnmarshalVT(found.Values[string(keys.TracesRepeatedKey)]); err != nil {
		return err
	}
	c.through = h.at.Point
	seen := map[token.Point]bool{} // a trace may be written twice
	err = h.each(ctx, after, c.through.Revision, keys.NewSet(keys.Derived), func(change *wire.Change) error {
		for _, op := range change.Ops {
			if op.Deleted || !bytes.Equal(op.Key, keys.RetractionTraceKey) {
				continue
			}
			trace := &wire.RetractionTrace{}
			if err := trace.UnmarshalVT(op.Value); err != nil {
				return err
			}
			if at := token.PointOf(trace.At); token.SameOrigin(at.History, c.history.History) && at.Revision > l.survived && !seen[at] {
				seen[at] = true
				c.noteTrace(trace, done.History == h.History && change.Revision <= done.Revision)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	gaps, err := c.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.GapsPrefix}})
	if err != nil {
		return err
	}
	for key := range gaps.Values {
		c.areComplete = c.areComplete && keys.ParseGap([]byte(key)).To <= l.From-clockMargin
	}
	if h.beginsAfter(l.From) {
		c.areComplete = false
		c.Say("The permission store no longer keeps its history %s, so it can't name the retractions and purges of that time.",
			keys.Gap{From: l.From, To: h.at.KeptSince})
	}
	return nil
}

// noteTrace takes that of a lost write, or of one since the loss.
func (c *check) noteTrace(trace *wire.RetractionTrace, isDone bool) {
	c.addLinks(trace)
	for _, r := range trace.Retractions {
		v := version{r.Id, r.Number}
		if !c.isLost(trace.At) {
			if again := c.repeatOf(v); again != nil {
				again.traced = append(again.traced, r)
			}
			continue
		}
		if len(r.Chunks) == 0 { // only the first of a version's retractions learns the marks
			c.marks[v] = cmp.Or(c.marks[v], r.Marks)
			r.Marks = c.marks[v]
		}
		c.retractions = append(c.retractions, retraction{r, trace.At, trace.Spare, isDone})
	}
}

// awaitGateways reports whether they have all written every trace since the loss began.
func (c *check) awaitGateways(ctx context.Context, l loss) bool {
	gateways := &survey{Session: c.Session, answering: c.Cluster.Config().ByRole(cluster.Gateway)}
	for began := time.Now(); ; {
		var lacking []cluster.Node
		owed := false
		brief, cancel := context.WithTimeout(ctx, 2*pingTimeout) // a gateway asks others before it answers
		askAll(brief, gateways, wire.MethodStatus, &wire.Empty{}, func(node cluster.Node, status *wire.NodeStatus) {
			if owed = owed || status.OwesTraces; status.OwesTraces || status.TracesSince == 0 || status.TracesSince > l.From {
				lacking = append(lacking, node)
			}
		})
		cancel()
		if owed && time.Since(began) < handOverTimeout && clock.Sleep(ctx, handOverPoll) {
			continue
		}
		if lacking = append(lacking, gateways.silent...); len(lacking) > 0 {
			names := strings.Join(cluster.Names(lacking), ", ")
			if slices.ContainsFunc(c.Cluster.Config().Revoked, cluster.Revocation.RetiresGateway) { // the others answer for it
				names = "a removed gateway or " + names
			}
			c.Say("Retractions and purges that went through %s may have left no trace, so files that moved are taken to be purged.", names)
		}
		return len(lacking) == 0
	}
}

package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// An archive has the trails of every cluster that has owned it:
//
//	trail/DAY/END_CLUSTER_GATEWAY_SEGMENT       a finished segment, none of whose entries began after END
//	trail/open/OFFSET_CLUSTER_GATEWAY_SEGMENT   a piece of one that is still being written
//	trail-list/DAY/…                            an empty object for each finished segment, by which its loss shows
//
// Names sort by END, so a question about recent responses lists only those.
const (
	trailFolder = "trail"
	openFolder  = trailFolder + "/open"
	// listTimeout keeps an archive that doesn't answer from taking all of a question's time.
	listTimeout = time.Minute
)

// An Archived is an object of an archive that holds a segment, or a piece of one.
type Archived struct {
	In *archive.Archive
	// Cluster is a history of its cluster's version store.
	Cluster uint64
	Gateway string
	Segment trail.Segment
	// End is in microseconds since 1970. It is 0 for a piece, which begins at Offset.
	End, Offset int64
}

func finishedPrefix(end int64) string {
	return fmt.Sprintf("%s/%s/%019d", trailFolder, time.UnixMicro(end).UTC().Format(time.DateOnly), end)
}

// Name returns the object's name.
func (a Archived) Name() string {
	prefix := finishedPrefix(a.End)
	if a.End == 0 {
		prefix = fmt.Sprintf("%s/%019d", openFolder, a.Offset)
	}
	return fmt.Sprintf("%s_%016x_%s_%s", prefix, a.Cluster, a.Gateway, a.Segment.Name())
}

func parseArchived(name string) (a Archived, ok bool) {
	fields := strings.Split(path.Base(name), "_")
	if len(fields) != 4 {
		return a, false
	}
	// A field that doesn't parse makes the name differ.
	if a.End, _ = strconv.ParseInt(fields[0], 10, 64); path.Dir(name) == openFolder {
		a.End, a.Offset = 0, a.End
	}
	a.Cluster, _ = strconv.ParseUint(fields[1], 16, 64)
	a.Gateway = fields[2]
	a.Segment, _ = trail.ParseName(fields[3])
	return a, a.Name() == name
}

// ListArchived returns the objects that may have responses since a time. Each segment's pieces are in order.
func ListArchived(ctx context.Context, in *archive.Archive, from int64) (found []Archived, _ error) {
	names, err := in.List(ctx, trailFolder, finishedPrefix(max(from, 0)))
	for _, name := range names {
		if a, ok := parseArchived(name); ok {
			a.In = in
			found = append(found, a)
		}
	}
	return found, err
}

// FindArchived is ListArchived for every archive that the cluster has kept, or was restored from. It returns
// what it could list, with the error of any other archive.
func (n Nodes) FindArchived(ctx context.Context, versions *store.Client, from int64) ([]Archived, error) {
	return n.listArchives(ctx, versions, func(ctx context.Context, in *archive.Archive) ([]Archived, error) {
		return ListArchived(ctx, in, from)
	})
}

// FindOwed is FindArchived for all time. It adds the segments that an archive must have and none has, so that reading
// them fails, unless they end before a time.
func (n Nodes) FindOwed(ctx context.Context, versions *store.Client, from int64) ([]Archived, error) {
	found, err := n.FindArchived(ctx, versions, 0)
	expected, failure := n.listArchives(ctx, versions, func(ctx context.Context, in *archive.Archive) ([]Archived, error) {
		expected, err := ListExpected(ctx, in)
		return slices.Collect(maps.Keys(expected)), err
	})
	isWhole := map[trail.Segment]bool{}
	for _, a := range found {
		isWhole[a.Segment] = isWhole[a.Segment] || a.End != 0
	}
	lost := slices.DeleteFunc(expected, func(a Archived) bool { return isWhole[a.Segment] || a.End < from })
	return append(found, lost...), cmp.Or(err, failure)
}

func (n Nodes) listArchives(
	ctx context.Context, versions *store.Client, list func(context.Context, *archive.Archive) ([]Archived, error),
) (found []Archived, failure error) {
	records, err := versions.Get(ctx, &wire.GetRequest{Prefixes: [][]byte{keys.TrailArchivesPrefix}})
	if err != nil || len(records.Ops) == 0 {
		return nil, err
	}
	secrets, err := n.Config().GatewaySecrets()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for _, record := range records.Ops {
		var more []Archived
		in, err := archive.OpenSealed(ctx, record.Value, secrets)
		if err == nil {
			more, err = list(ctx, in)
		}
		found, failure = append(found, more...), errors.Join(failure, err)
	}
	return found, failure
}

// An ArchivedTrail is what archives have of one gateway's trail. It implements trail.Source.
type ArchivedTrail map[trail.Segment][]Archived

// TrailOf picks one gateway's objects.
func TrailOf(all []Archived, cluster uint64, gateway string) ArchivedTrail {
	t := ArchivedTrail{}
	for _, a := range all {
		if a.Gateway == gateway && token.SameOrigin(a.Cluster, cluster) {
			t[a.Segment] = append(t[a.Segment], a)
		}
	}
	return t
}

// Finished returns the object that has all of a segment, if there is one.
func (t ArchivedTrail) Finished(of trail.Segment) (Archived, bool) {
	i := slices.IndexFunc(t[of], func(a Archived) bool { return a.End != 0 })
	if i < 0 {
		return Archived{}, false
	}
	return t[of][i], true
}

// Read implements trail.Source. Pieces are read as far as they go without a hole.
func (t ArchivedTrail) Read(ctx context.Context, of trail.Segment) (data []byte, _ error) {
	for _, a := range t.objectsOf(of) {
		if a.Offset > int64(len(data)) {
			break
		}
		piece, err := a.In.Get(ctx, a.Name())
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnread, err)
		}
		data = appendPiece(data, piece, a.Offset)
	}
	return data, nil
}

// Salvage returns all that can be read of a segment, with zeros in place of the rest, which it reports.
func (t ArchivedTrail) Salvage(ctx context.Context, of trail.Segment, report func(error)) (data []byte) {
	lacks := func(cause error) {
		summary, _, _ := trail.Summarize(of, data, func(trail.Frame) error { return nil })
		when := "at the start of " + of.Name()
		if newest := max(summary.Newest, of.Newest); newest > 0 {
			when = "after " + trail.FormatTime(newest)
		}
		report(fmt.Errorf("the archive lacks responses %s: %w", when, cause))
	}
	var unread error
	var afterHoles []int
	for _, a := range t.objectsOf(of) {
		if hole := int(a.Offset) - len(data); hole > 0 {
			if unread == nil {
				lacks(fmt.Errorf("the piece before %s is gone", a.Name()))
			}
			data = append(data, make([]byte, min(hole, largestHole))...)
			afterHoles = append(afterHoles, len(data))
		}
		var piece []byte
		if piece, unread = a.In.Get(ctx, a.Name()); unread != nil {
			lacks(unread)
		}
		data = appendPiece(data, piece, a.Offset)
	}
	for _, offset := range slices.Backward(afterHoles) {
		data = trail.Readmit(data, offset)
	}
	return data
}

// largestHole is longer than any segment, so that a wrong name can't take all the memory.
const largestHole = 256 << 20

// objectsOf returns a segment's whole object, or else its pieces.
func (t ArchivedTrail) objectsOf(s trail.Segment) []Archived {
	if whole, ok := t.Finished(s); ok {
		return []Archived{whole}
	}
	return t[s]
}

// appendPiece leaves out what the earlier pieces had too.
func appendPiece(data, piece []byte, offset int64) []byte {
	return append(data, piece[min(len(piece), max(0, len(data)-int(offset))):]...)
}

// ReadOwn implements trail.Source.
func (t ArchivedTrail) ReadOwn(ctx context.Context, of trail.Segment) ([]byte, error) {
	return t.Read(ctx, of)
}

// Unreachable implements trail.Source.
func (ArchivedTrail) Unreachable() error { return nil }

// AddArchived lets a survey that is only read find the segments that have left the nodes. It looks after the nodes
// have been asked, so that a segment which moves meanwhile is in one of the two places.
func (s *Survey) AddArchived(ctx context.Context, versions *store.Client, anchors *trail.Anchors, from int64) {
	var all []Archived
	all, s.archiveFailure = s.nodes.FindArchived(ctx, versions, from)
	s.archived = TrailOf(all, anchors.Position.Point.History, s.Gateway)
	for segment := range s.archived {
		// A piece may be of a chain, or a segment, that has begun since the nodes were asked.
		_, isFinished := s.archived.Finished(segment)
		if s.copies[segment] == nil && (isFinished || segment.Before < anchors.Latest(s.Gateway, segment.Chain).GetNumber()) {
			s.copies[segment] = nil
		}
	}
}

// Explain adds to a report of missing entries that they may be in an archive which can't be read.
func (s *Survey) Explain(f trail.Flaw) trail.Flaw {
	if f.Kind == trail.Gap && s.archiveFailure != nil {
		f.Message += fmt.Sprintf(" (an archive may have them: %v)", s.archiveFailure)
	}
	return f
}

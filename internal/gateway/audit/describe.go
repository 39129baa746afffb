package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// SourceOf returns what the history records as the source of a write request.
func SourceOf(req proto.Message) string {
	switch req := req.(type) {
	case *picketv1.WritePermissionsRequest:
		sources := map[string]bool{}
		for _, change := range req.Changes {
			sources[cmp.Or(change.Source, req.Source, keys.ByHand)] = true
		}
		return strings.Join(slices.Sorted(maps.Keys(sources)), ",")
	case *picketv1.PutDocumentsRequest:
		if req.Load != nil {
			return cmp.Or(req.Load.Source, keys.DefaultSource)
		}
	case *picketv1.RetractDocumentsRequest:
		if feed := keys.FeedOfRequest(req.RequestId); feed != "" && validate.Source(feed) == nil {
			return feed
		}
	case *picketv1.WithdrawFilesRequest:
		if req.Date != nil {
			return cmp.Or(req.Source, keys.DefaultSource)
		}
		return keys.FolderSource
	}
	return keys.ByHand
}

// describeChange says what one write did, leaving out what bears on nobody's access and on no kept text.
func describeChange(of token.Store, change *wire.Change) (all []*picketv1.RecordedChange, _ error) {
	ops := netOps(change.Ops)
	for _, op := range ops {
		describe := describeFact
		switch {
		case keys.BucketOf(op.Key) == keys.Pinned:
			continue
		case keys.BucketOf(op.Key) == keys.Retention:
			describe = describeRetention
		case keys.BucketOf(op.Key) == keys.Roots:
			describe = describeRoot
		case keys.BucketOf(op.Key) == keys.Control:
			describe = describeSynonyms
		case keys.BucketOf(op.Key) == keys.Questions:
			describe = describeAnswer
		case of == token.Versions:
			describe = describeVersion
		case change.Source == keys.ReviewSource:
			describe = describeAnsweredFact
		}
		found, err := describe(op)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	pinned, err := describePins(change, ops)
	if err != nil {
		return nil, err
	}
	all = append(joinPurges(all), pinned...)
	for _, c := range all {
		c.Time, c.Revision = timestamppb.New(time.UnixMicro(change.Time)), change.Revision
		c.Author, c.Source = change.Author, change.Source
	}
	return all, nil
}

// netOps gives one op for each key, from its first old value to its last new one.
func netOps(ops []*wire.Op) (net []*wire.Op) {
	byKey := map[string]*wire.Op{}
	for _, op := range ops {
		if first := byKey[string(op.Key)]; first != nil {
			first.Value, first.Deleted = op.Value, op.Deleted
		} else {
			byKey[string(op.Key)], net = op, append(net, op)
		}
	}
	return net
}

// describeRoot tells only whether walls follow text among a root's files.
func describeRoot(op *wire.Op) ([]*picketv1.RecordedChange, error) {
	var is, was picketv1.Root
	if err := errors.Join(is.UnmarshalVT(op.Value), was.UnmarshalVT(op.Old)); err != nil || is.ByPath == was.ByPath {
		return nil, err
	}
	c := &picketv1.RecordedChange{Action: "by path", Object: "folder:" + string(keys.Name(op.Key)), Detail: "walls and levels follow only whole files"}
	if !is.ByPath {
		c.Action, c.Detail = "by text", "walls and levels follow sentences again"
	}
	if is.IsFile {
		c.Object = "doc:" + string(keys.Name(op.Key))
	}
	return []*picketv1.RecordedChange{c}, nil
}

// actions has what adding and removing each kind of fact is called.
var actions = map[keys.Relation][2]string{
	keys.Viewer: {"granted", "revoked"}, keys.Blocked: {"walled", "unwalled"}, keys.MemberOf: {"joined", "left"},
	keys.Parent: {"moved", "unfiled"}, keys.Level: {"level set", "level set"}, keys.Suspended: {"suspended", "resumed"},
	keys.Requires: {"required", "unrequired"}, keys.NoInherit: {"inheritance stopped", "inheritance resumed"},
	keys.ViewerEnd: {"end set", "end cleared"}, keys.MemberEnd: {"end set", "end cleared"},
	keys.Departure: {"departed", "departure ended"},
}

func describeFact(op *wire.Op) ([]*picketv1.RecordedChange, error) {
	is, err := keys.ParseFact(op.Key, op.Value)
	was, oldErr := keys.ParseFact(op.Key, op.Old)
	if err == nil && is.Relation == keys.Frozen {
		return describeLifts(op)
	}
	same := string(is.Target) == string(was.Target) && is.WallsOnly == was.WallsOnly && is.Until == was.Until
	if err := errors.Join(err, oldErr); err != nil || op.Existed != op.Deleted && same || is.Relation == keys.Leaver {
		return nil, err
	}
	fact, action := is, actions[is.Relation][0]
	if op.Deleted {
		fact, action = was, actions[is.Relation][1]
	}
	c := &picketv1.RecordedChange{Action: action, Object: fact.Name(), Sources: strings.Split(fact.Sources(), ",")}
	switch fact.Relation {
	case keys.Suspended, keys.NoInherit:
	case keys.Departure:
		c.Detail, c.Sources = fact.DescribeLimit()+" go with it", nil
	case keys.Level:
		c.Detail = fmt.Sprintf("from %d to %d", was.Level(), is.Level())
	default:
		r := fact.Relationship()
		c.Object, c.Subject = r.Object, r.Subject
		if fact.Relation == keys.Parent && op.Existed && !op.Deleted {
			c.Detail = "from folder:" + string(was.Target)
		}
		if fact.Relation.IsEnd() && !op.Deleted {
			c.Detail = "until " + keys.FormatEnd(fact.Until)
		}
		if fact.WallsOnly {
			c.Detail = strings.TrimPrefix(c.Detail+", walls only", ", ")
		}
	}
	return []*picketv1.RecordedChange{c}, nil
}

const liftAction = "lifted"

// describeLifts gives a row for each revocation or end that a change to a frozen record has lifted.
func describeLifts(op *wire.Op) (found []*picketv1.RecordedChange, _ error) {
	var is, was wire.Frozen
	err := errors.Join(is.UnmarshalVT(op.Value), was.UnmarshalVT(op.Old))
	for _, rule := range is.GetRules().GetRules() {
		if op.Existed && rule.Lifted && !was.GetRules().Find(rule.Principal).GetLifted() {
			found = append(found, &picketv1.RecordedChange{
				Action: liftAction, Object: is.Rules.Holder, Subject: rule.Principal, Detail: "its revocation or end no longer holds for what has moved",
			})
		}
	}
	return found, err
}

// gained returns what a sorted list has that it lacked before.
func gained[T cmp.Ordered](before, after []T) []T {
	return slices.DeleteFunc(slices.Clone(after), func(one T) bool {
		_, earlier := slices.BinarySearch(before, one)
		return earlier
	})
}

func expiryOf(v *wire.Version) string {
	if v.Expires == nil {
		return "never"
	}
	return time.UnixMicro(*v.Expires).UTC().Format(time.RFC3339)
}

func whyWithdrawn(v *wire.Version) string {
	switch {
	case v.MovedTo != "":
		return "its file has moved to doc:" + v.MovedTo
	case v.Origin == wire.Version_ORIGIN_NAMED:
		return "its row is gone, has no text or has moved"
	}
	return "its file is gone"
}

func describeVersion(op *wire.Op) (found []*picketv1.RecordedChange, _ error) {
	var was, is wire.Version
	if err := errors.Join(was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value)); err != nil || keys.IsCopy(string(keys.Name(op.Key))) {
		return nil, err
	}
	add := func(action, detail string) *picketv1.RecordedChange {
		c := &picketv1.RecordedChange{Action: action, Object: "doc:" + string(keys.Name(op.Key)), Version: is.Number, Detail: detail}
		found = append(found, c)
		return c
	}
	if is.Number != was.Number && is.TextSince != 0 && was.Number != 0 {
		add("patched", "")
	} else if is.Number != was.Number && !is.Placeholder {
		add("put", fmt.Sprintf("%d chunks", is.Chunks))
		was.Retracted, was.Withdrawn, was.RetractedChunks = false, false, nil
	}
	switch {
	case keys.WhollyRetracted(&was) && is.Retracted && !keys.WhollyRetracted(&is):
		add("released", "its retraction is lifted, so its next load serves it")
	case is.Withdrawn && !was.Withdrawn:
		add("withdrawn", whyWithdrawn(&is))
	case keys.WhollyRetracted(&is) && !keys.WhollyRetracted(&was):
		add("retracted", "")
	}
	for _, present := range gained(was.PresentIds, is.PresentIds) {
		add("renamed", "only those who may read that id may read this one").Subject = "doc:" + present
	}
	var chunks []string
	for _, chunk := range gained(was.RetractedChunks, is.RetractedChunks) {
		chunks = append(chunks, strconv.Itoa(int(chunk)))
	}
	if len(chunks) > 0 {
		add("retracted", "chunks "+strings.Join(chunks, " "))
	}
	if (is.Expires == nil) != (was.Expires == nil) || is.GetExpires() != was.GetExpires() {
		if c := add("expiry set", expiryOf(&is)); is.ExpirySource != "" {
			c.Sources = []string{is.ExpirySource}
		}
	}
	return found, nil
}

// leaves reports whether a change that describeFact has made is a move out of a folder.
func leaves(c *picketv1.RecordedChange, folder string) bool {
	return c.Action == actions[keys.Parent][0] && (c.Detail == "from "+folder || c.Detail == "from "+folder+", walls only")
}

package backup

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/ingest/roster"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A feed may have been loaded in both clusters, and what was loaded here last may be the older export. So neither side's
// records of a feed replace the other's.

// joinSourceRecords takes two values of a key in the bucket Sources.
func joinSourceRecords(key, ours, theirs []byte) ([]byte, error) {
	name := string(keys.Name(key))
	source := keys.SourceOfRoster(name)
	switch {
	case bytes.HasPrefix(key, keys.ExportedAtPrefix):
		return slices.MaxFunc([][]byte{ours, theirs}, bytes.Compare), nil
	case source == name:
		return mergeDocumentHistories(ours, theirs, time.Now())
	case name == keys.RosterPage(source, roster.ExportsPage):
		return roster.JoinExports(ours, theirs, time.Now())
	case name == keys.RosterPage(source, roster.End): // only a guard against cut files reads it
		return nil, errors.ErrUnsupported
	}
	return roster.Union(ours, theirs)
}

// theirExports returns the old cluster's full exports, for the sources that it has synced since the backup.
func (n *news) theirExports() map[string]roster.Exports {
	exports := map[string]roster.Exports{}
	for _, d := range n.under(hasPrefix(keys.Sources.Key(""))) {
		name := string(keys.Name(d.key))
		if items, err := roster.Decode(d.theirs.GetValue()); err == nil && strings.HasSuffix(name, "/"+roster.ExportsPage) {
			exports[keys.SourceOfRoster(name)] = roster.ParseExports(items, time.Time{})
		}
	}
	return exports
}

// sentVersion returns the lowest source_version that may serve a record's text, or later text, again.
// A withdrawal has stored one less.
func sentVersion(v *wire.Version) uint64 {
	if v.Withdrawn && v.SourceVersion != nil {
		return *v.SourceVersion + 1
	}
	return v.GetSourceVersion()
}

// isOutdatedThere reports whether the old cluster has replaced or withdrawn the version that was put here since the restore.
func (c documentChange) isOutdatedThere() bool {
	ours, theirs := c.ours, c.theirs
	isSameLine := len(ours.Digest) > 0 && bytes.Equal(ours.Digest, theirs.Digest)
	isAsBackedUp := theirs.Retracted == c.base.Retracted && keys.SameEdition(theirs, c.base) && !c.hasLaterWord(c.base)
	switch {
	case !c.isWrittenHere() || isAsBackedUp || isSameLine && !theirs.Retracted:
		return false
	case ours.SourceVersion != nil && *ours.SourceVersion < sentVersion(theirs):
		return true
	case ours.GetSourceVersion() > sentVersion(theirs): // but a row's absence has only a date
		return theirs.Withdrawn && c.hasLaterWord(ours)
	}
	hasReplacedOurs := len(theirs.ReplacedDigest) > 0 && bytes.HasPrefix(ours.Digest, theirs.ReplacedDigest)
	return c.hasLaterWord(ours) || (isSameLine || hasReplacedOurs) && ours.Origin != wire.Version_ORIGIN_FILE
}

// hasLaterWord reports whether a source has spoken of the id in the old cluster after it did in a record.
// An export that the old cluster has had too counts as of then, since a copy or a pipe has a later date.
func (c documentChange) hasLaterWord(v *wire.Version) bool {
	return slices.ContainsFunc(c.theirs.Feeds, func(their *wire.FeedWord) bool {
		own := wordOf(v, their.Source)
		if at, isKnown := c.theirExports[their.Source][own.GetRows()]; isKnown && their.At > at {
			return true
		}
		return own != nil && own.At != 0 && their.At > own.At
	})
}

func wordOf(v *wire.Version, source string) *wire.FeedWord {
	if i := slices.IndexFunc(v.GetFeeds(), func(word *wire.FeedWord) bool { return word.Source == source }); i >= 0 {
		return v.Feeds[i]
	}
	return nil
}

// joinFeedWords gives a withdrawn record the other's words. The old cluster's counts in any case, since it is why the
// record is withdrawn, and our date may be only that of a copy.
func joinFeedWords(v, other *wire.Version, isTheirs bool) {
	for _, word := range other.Feeds {
		own := wordOf(v, word.Source)
		if own != nil && (!isTheirs || own.At >= word.At && feedgate.HasNoText(own)) {
			continue
		}
		word = proto.CloneOf(word)
		if word.State == wire.FeedWord_STATE_HAS && !bytes.Equal(v.Digest, other.Digest) {
			word.State = wire.FeedWord_STATE_REPLACED
		}
		v.Feeds = append(slices.DeleteFunc(v.Feeds, func(w *wire.FeedWord) bool { return w == own }), word)
	}
}

package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// carried are the prefixes of the records that close nothing themselves, but keep a later load, answer or directory from
// opening something: pins, what each source has loaded, which restrictions an answer may lift, and SCIM's ids.
var carried = [...][][]byte{
	token.Permissions: {keys.Pinned.Key(""), keys.NotePrefix, keys.Provisional.Key(""), keys.Directory.Key(""), keys.EndedAdminKeysPrefix},
	token.Versions:    {keys.Sources.Key(""), keys.Provisional.Key("")},
}

// registerPrefix begins the pages of the importer's register of files without text.
var registerPrefix = keys.Sources.Key(keys.RegisterPrefix)

func (l *lister) listRecords(n *news) error {
	hasImported := false
	for key := range n.edits.clients {
		hasImported = hasImported || strings.HasPrefix(key, string(keys.ImportedPrefix))
	}
	for _, d := range n.under(hasPrefix(carried[n.of]...)) {
		if n.staysOurs(d) {
			continue
		}
		r := restriction{Kind: kindRecord, Store: n.of, Key: d.key, Value: d.theirs.GetValue(), Replaces: d.base.GetValue()}
		if keys.BucketOf(d.key) == keys.Directory && !n.edits.clients[string(d.key)] { // an earlier list may have changed it
			r.Replaces = d.ours.GetValue()
		}
		switch bucket, changes := keys.BucketOf(d.key), r.recordEntry(d.ours) != nil; {
		case bucket == keys.Directory && !changes:
			l.add(restriction{Kind: kindCheck}, "SCIM has changed %q in both clusters: have the directory provision again", keys.Name(d.key))
		case bytes.HasPrefix(d.key, registerPrefix) && hasImported:
			l.add(restriction{Kind: kindCheck}, "the old cluster has imported files without text, such as scans, and an import has run "+
				"here too: repeat their restrictions on any files that they have become")
		case !changes || n.isReleased(d.key) || bucket == keys.Control && d.theirs == nil:
		case bucket == keys.Directory:
			l.add(r, "note SCIM's record %q", keys.Name(d.key))
		case bucket == keys.Control:
			l.add(r, "note that an admin key was replaced")
		case bucket == keys.Provisional:
			l.add(r, "keep an answer in picket review from lifting what the old cluster may have closed for good")
		case bucket == keys.Pinned:
			fact, _ := keys.ParseFact(keys.Name(d.key), nil) // listFacts reports a malformed one
			l.add(r, "keep loads from reopening %s", quoteRow(fact))
		default:
			l.add(r, "note what %q has loaded, so that its earlier files are stale", keys.Name(d.key))
		}
	}
	if n.of == token.Versions {
		return nil
	}
	for _, d := range n.under(permissions.IsAboutNames) {
		if f, ok := permissions.ParseForward(d.key); ok && d.ours == nil {
			l.listForward(f, f.WithoutGrants(d.theirs.Value))
		}
	}
	l.listCredentials(n)
	return nil
}

func (n *news) staysOurs(d difference) bool {
	return n.of == token.Permissions && (isOfDepartures(d.key) || n.describesOurRecord(d) || n.keepsOurLease(d))
}

func isConnectorsNote(key []byte) bool {
	return bytes.HasPrefix(key, slices.Concat(keys.NotePrefix, []byte(keys.ConnectSource+".")))
}

// keepsOurLease reports whether a record is a connector's note that doesn't describe the lease which will be in force here.
// That is ours, unless no pass here has renewed it, and the old cluster's ends sooner.
func (n *news) keepsOurLease(d difference) bool {
	if !isConnectorsNote(d.key) {
		return false
	}
	var ours, theirs struct{ Until time.Time }
	err := errors.Join(json.Unmarshal(d.ours.GetValue(), &ours), json.Unmarshal(d.theirs.GetValue(), &theirs))
	return err != nil || n.edits.clients[string(d.key)] || !theirs.Until.Before(ours.Until)
}

// listForward takes the link's value, which is nil for one that only closes.
func (l *lister) listForward(f permissions.Forward, value []byte) {
	const says = "have later restrictions of %q reach %q"
	l.add(restriction{Kind: kindRecord, Key: f.Key(), Value: value, Adds: true}, says, f.From, f.To)
	if key := f.OldNameKey(); key != nil {
		l.add(restriction{Kind: kindRecord, Key: key, Adds: true}, says, f.From, f.To)
	}
}

func (l *lister) listCredentials(n *news) {
	for _, d := range n.under(hasPrefix(keys.Control.Key(""))) {
		if r := (restriction{Kind: kindCredential, Key: d.key, Value: d.theirs.GetValue()}); r.recordEntry(d.ours) != nil {
			l.add(r, "revoke, narrow or turn off %q", keys.Name(d.key))
		}
	}
}

// isReleased reports whether a key has the provisional restrictions of a document that the old cluster has none on.
func (n *news) isReleased(key []byte) bool {
	doc, ok := keys.CutProvisionalKey(key)
	if !ok || n.of != token.Versions {
		return false
	}
	d := n.changed[string(keys.VersionKey(string(doc)))]
	_, theirs, err := parsePair[wire.Version](d.pair)
	return err == nil && d.theirs != nil && theirs.Expires == nil && !keys.HasRetractions(theirs)
}

// recordEntries returns one store's writes for some restrictions, given our records of their keys.
func recordEntries(of token.Store, list []restriction, ours []*wire.Op) (entries []*wire.RawWrite_Entry) {
	for i, r := range list {
		entry := r.recordEntry(ours[i])
		if r.Store != of || entry == nil {
			continue
		}
		if entries = append(entries, entry); keys.BucketOf(r.Key).HoldsFacts() { // followers count facts by their ops
			entry.Delete, entries = true, append(entries, &wire.RawWrite_Entry{Key: entry.Key, Value: entry.Value})
		}
	}
	return entries
}

// recordEntry returns the write that gives our record what a restriction has, or nil if it needs none.
func (r restriction) recordEntry(ours *wire.Op) *wire.RawWrite_Entry {
	p := pair{key: r.Key, ours: ours, theirs: &wire.Op{Value: r.Value}}
	if r.Adds && ours == nil {
		return p.set(r.Value)
	}
	value, err := r.join(p)
	if err != nil { // it is in another program's format, or has no rule of its own
		if value = ours.GetValue(); bytes.Equal(value, r.Replaces) {
			value = r.Value
		}
	}
	if bytes.Equal(value, ours.GetValue()) {
		return nil
	}
	entry := p.set(value)
	entry.Delete = len(value) == 0
	return entry
}

// join returns a value that has both sides' restrictions.
func (r restriction) join(p pair) ([]byte, error) {
	ours := p.ours.GetValue()
	switch bucket := keys.BucketOf(r.Key); {
	case p.ours == nil && r.Kind == kindCredential, bucket == keys.Provisional:
		return nil, nil
	case bucket.HoldsFacts() && (len(ours) == 0 || len(r.Value) == 0): // an empty value can't be told from an absent one
		return ours, nil
	case r.Kind == kindCredential:
		return credential.Narrow(r.Key, ours, r.Value)
	case r.Folder != "" || r.Group != "":
		return withWallsOf(r.Folder, ours)
	case bucket == keys.Pinned:
		if stricter, _ := theirPinIsStricter(p); stricter {
			return r.Value, nil
		}
		return ours, nil
	case bytes.HasPrefix(r.Key, keys.NotePrefix) && !isConnectorsNote(r.Key):
		return rules.MergeNotes(ours, r.Value, time.Now())
	case bucket == keys.Sources:
		return joinSourceRecords(r.Key, ours, r.Value)
	}
	return nil, errors.ErrUnsupported
}

func mergeDocumentHistories(ours, theirs []byte, now time.Time) ([]byte, error) {
	our, ourErr := age.ParseHistory(ours)
	their, theirErr := age.ParseHistory(theirs)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return nil, err
	}
	merged := age.Merge(their, our, now)
	if len(merged.Current) > 0 { // it is a feed's, whose files are told by their dates alone
		merged.Replaced = nil
	}
	merged.Forgotten = 0
	return age.EncodeHistory(merged)
}

// theirPinIsStricter reports whether the survivor's pin keeps out a source that ours lets in.
func theirPinIsStricter(p pair) (bool, error) {
	ours, theirs, err := parsePair[wire.PermissionPin](p)
	onlyWeLetIn := func(source string) bool { return !slices.Contains(theirs.Agreed, source) }
	switch {
	case err != nil || p.theirs == nil:
		return false, err
	case !theirs.Closed: // it may still reserve a parent, or have the levels beneath one
		return p.ours == nil && (len(theirs.Beneath) > 0 || slices.ContainsFunc(theirs.Wishes, (*wire.PermissionPin_Wish).GetReserves)), nil
	case !ours.Closed:
		return true, nil
	case ours.Reopened != theirs.Reopened: // a reopened pin keeps out only the sources that it names
		return ours.Reopened, nil
	case isGuess(ours) && !isGuess(theirs) && slices.Equal(ours.Agreed, theirs.Agreed): // a release would lift what is theirs for good
		return true, nil
	}
	onlyWeLack := func(wish *wire.PermissionPin_Wish) bool {
		i := slices.IndexFunc(theirs.Wishes, func(other *wire.PermissionPin_Wish) bool { return other.Source == wish.Source })
		return wish.LackedSince != 0 && onlyWeLetIn(wish.Source) && (i < 0 || theirs.Wishes[i].LackedSince == 0 ||
			theirs.Wishes[i].LackedSince > wish.LackedSince || wish.Removed && !theirs.Wishes[i].Removed)
	}
	return slices.ContainsFunc(ours.Agreed, onlyWeLetIn) || slices.ContainsFunc(ours.Wishes, onlyWeLack) || bytes.Compare(capOf(theirs), capOf(ours)) < 0, nil
}

// isGuess reports whether a pin lists its fact as closed by a guess or a question.
func isGuess(pin *wire.PermissionPin) bool {
	return slices.ContainsFunc(pin.Wishes, func(wish *wire.PermissionPin_Wish) bool {
		return picketv1.HeldChange_Reason(wish.Reason) == picketv1.HeldChange_REASON_GUESSED
	})
}

// capOf returns the clearance that a pin lets a feed give beyond the present one, or nil.
func capOf(pin *wire.PermissionPin) []byte {
	for _, wish := range pin.Wishes {
		if wish.Source == keys.ByHand {
			return wish.Target
		}
	}
	return nil
}

package tree

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// A connected share is imported from a copy, which gives only bytes. What is there, and which file or folder each thing is,
// are the server's word. So the cluster's records have the server's identities, and no import reads another share's copy.
// See journal/the-server-says-which-file-is-which.md.

// shareHost stands for the host of a connected share's root. No machine has that name.
const shareHost = "a connected share"

// A Share is what a file server has. The keys are ids.
type Share struct {
	Files map[string]SharedFile
	// Folders has their identities, which are empty where the server's word is uncertain.
	Folders map[string]string
	// Unlisted has the folders that may hold more than the rest says. Nothing has left them.
	Unlisted map[string]bool
	// Others has the names of the cluster's connected sources, since release 0.4.0 didn't mark their roots.
	Others []string
	// Overlap has the other shares' documents with the identities of this one's files.
	Overlap []string
	// Former turns the identities that release 0.4.0 recorded, which were those of its copy, into the server's.
	Former map[string]string
}

// A SharedFile is one that the server has.
type SharedFile struct {
	Identity string
	// IsUnwritten says that its date is its birth. Samba gives that of files from an archive, which may share it, and take each
	// other's numbers. So it isn't a file with its identity and other bytes.
	IsUnwritten bool
	Copy        CopyState
	// Gates is the sorted keys.GateMeaning of those that its rules call for.
	Gates []string
	// Twins is all the ids of a file that has several, as by a link.
	Twins []string
}

// A CopyState says what the copy has of a file.
type CopyState uint8

const (
	// Unread leaves the file's document as it is, and says nothing of its text.
	Unread CopyState = iota
	// Copied has the file's bytes.
	Copied
	// Erased has none, since the file holds just what its retracted document did.
	Erased
)

// ServerIdentity joins a server's number for a file or folder with its time of birth. Without a number there is none.
func ServerIdentity(number, born string) string {
	if number == "" {
		return ""
	}
	return "@" + number + ":" + born
}

// serverNumber returns "" of an identity that is not a server's.
func serverNumber(identity string) string {
	if number, _, _ := strings.Cut(identity, ":"); strings.HasPrefix(number, "@") {
		return number
	}
	return ""
}

// Renamed returns the FileIdentity that each of Former's stands for.
func (s *Share) Renamed() map[uint64]uint64 {
	renamed := make(map[uint64]uint64, len(s.Former))
	for former, identity := range s.Former {
		renamed[traces.Identity(former)] = traces.Identity(identity)
	}
	return renamed
}

// MayHave reports whether a file may be at an id.
func (s *Share) MayHave(id string) bool {
	if _, isListed := s.Files[id]; isListed {
		return true
	}
	for id = path.Dir(id); id != "."; id = path.Dir(id) {
		if s.Unlisted[id] {
			return true
		}
	}
	return false
}

// shareOf returns nil unless the import is of a share, and the id lies in it.
func (t *Tree) shareOf(id string) *Share {
	if root, _, _ := strings.Cut(id, "/"); root != t.options.As {
		return nil
	}
	return t.options.Share
}

// isKept reports whether a document stays as it is, since the import has no bytes of a file that may be there.
func (t *Tree) isKept(id string) bool {
	share := t.shareOf(id)
	return !t.Has(id) && (t.damaged[id] || share != nil && share.MayHave(id))
}

// isOutOfSight reports whether nothing tells if a file is still at its id.
func (t *Tree) isOutOfSight(id string) bool {
	if share := t.shareOf(id); share != nil {
		_, isListed := share.Files[id]
		return !isListed && share.MayHave(id)
	}
	return t.isOnOtherHost(id)
}

// isImported is false of whatever else lies in a share's copy.
func (t *Tree) isImported(f source.TextFile) bool {
	share := t.shareOf(f.ID)
	return share == nil || share.Files[f.ID].Copy == Copied
}

// withServersIdentity returns a record, or a copy of it.
func (t *Tree) withServersIdentity(doc *picketv1.StoredDocument) *picketv1.StoredDocument {
	if identity := t.renamed[doc.GetFileIdentity()]; identity != 0 {
		doc = proto.CloneOf(doc)
		doc.FileIdentity = identity
	}
	return doc
}

// isConnected takes the id of a file or folder.
func (t *Tree) isConnected(id string) bool {
	name, _, _ := strings.Cut(id, "/")
	r := t.roots.named(name)
	return t.shareOf(id) != nil || r != nil && r.isShare
}

// readOverlap is for an import that has had no cause to read the other roots.
func (t *Tree) readOverlap(ctx context.Context) error {
	if t.options.Share == nil {
		return nil
	}
	unread := slices.DeleteFunc(slices.Clone(t.options.Share.Overlap), func(id string) bool { return t.stored[id] != nil })
	if len(unread) == 0 {
		return nil
	}
	return t.describe(ctx, unread, false)
}

// addUnread makes files without text of those that have no document yet, so that the register keeps their identities.
func (t *Tree) addUnread(share *Share) {
	for id, f := range share.Files {
		if f.Copy == Unread && f.Identity != "" && isVacant(t.stored[id]) {
			t.unsupported[id] = unreadPath
		}
	}
}

// unreadPath names no file.
const unreadPath = "\x00"

// linkOtherShares is for a file that has the text of one in another share, which may have left. On one disk, it keeps its identity too.
func (m *matcher) linkOtherShares() {
	byIdentity, byText := map[uint64][]string{}, map[fingerprint.Sketch][]string{}
	for id, doc := range m.stored {
		if doc.GetMovedTo() == "" && m.shareOf(id) == nil && m.isConnected(id) {
			byIdentity[doc.GetFileIdentity()], byText[sketchOf(doc)] = append(byIdentity[doc.GetFileIdentity()], id), append(byText[sketchOf(doc)], id)
		}
	}
	delete(byIdentity, 0)
	m.linkOverlaps(byIdentity)
	for _, to := range m.arrivals {
		found := slices.DeleteFunc(slices.Clone(byIdentity[m.SharedIdentity(to)]), func(from string) bool { return m.isUnwritten(to) && !m.hasTextOf(to, m.stored[from]) })
		if same := byText[m.files[to].sketch]; len(same) <= fewHolders && m.isNew(to) { // or else it is a blank form
			found = append(found, same...)
		}
		for _, from := range besides(to, found) {
			if m.isRestricted(from, to) {
				m.suspect(from, to, quotes|closes|derives, picketv1.Suspicion_REASON_UNCHECKED_FILE)
			}
		}
	}
}

// linkOverlaps is linkTwins for the files that another share has too, and that this one has had already.
func (m *matcher) linkOverlaps(byIdentity map[uint64][]string) {
	var pairs []Move
	var ids []string
	for _, f := range m.Files {
		if m.shareOf(f.ID) == nil || isVacant(m.stored[f.ID]) {
			continue
		}
		for _, from := range besides(f.ID, byIdentity[m.SharedIdentity(f.ID)]) {
			if doc := m.stored[from]; !doc.GetWithdrawn() && (!m.isUnwritten(f.ID) || m.hasTextOf(f.ID, doc)) {
				pairs, ids = append(pairs, Move{from, f.ID}), append(ids, from, f.ID)
			}
		}
	}
	m.readAccess(ids)
	for _, pair := range pairs {
		m.linkTwin(pair.From, pair.To)
	}
}

// isUnwritten reports whether a share's file can have no other bytes than it was born with.
func (t *Tree) isUnwritten(id string) bool {
	share := t.shareOf(id)
	return share != nil && share.Files[id].IsUnwritten
}

// followPlaces is for a share's files that were saved anew while a folder above them was renamed. Without the rename each would
// have kept its id, so it is no question that the restrictions follow.
func (m *matcher) followPlaces(folderMoves []Carry) {
	was := map[string][]string{}
	for _, carry := range folderMoves {
		if !carry.Provisional && m.shareOf(carry.To) != nil {
			was[carry.To] = append(was[carry.To], carry.From)
		}
	}
	for _, to := range m.arrivals {
		for _, folder := range was[path.Dir(to)] {
			from := folder + "/" + path.Base(to)
			if l := m.linked[Move{from, to}]; l != nil && l.is(succeeds) {
				l.isSure = true
			} else if m.gone[from] && !isVacant(m.stored[from]) && m.movedTo[from] == "" {
				m.addLink(from, to, wholly, nil).isSure = true
			}
		}
	}
}

// linkFormerTwins moves each document that has lost its path to the ids at which its file was already, and stays.
func (m *matcher) linkFormerTwins() {
	stayers := map[uint64][]string{}
	for _, f := range m.Files {
		if doc := m.stored[f.ID]; m.shareOf(f.ID) != nil && !isVacant(doc) && m.hasIdentityOf(f.ID, doc) {
			stayers[doc.GetFileIdentity()] = append(stayers[doc.GetFileIdentity()], f.ID)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(m.gone)) {
		if !m.vanishesNow(from) {
			continue
		}
		for _, to := range stayers[m.stored[from].GetFileIdentity()] {
			switch {
			case to == from: // it is still there, and gives no text
			case m.movedTo[from] == "":
				m.suspect(from, to, wholly|succeeds, picketv1.Suspicion_REASON_MOVED_TEXT, m.has(to)...)
			case m.isRestricted(from, to):
				m.suspect(from, to, wholly, picketv1.Suspicion_REASON_MOVED_TEXT, m.has(to)...)
			}
		}
	}
}

// linkTwins gives each id of a file that has several what restricts the others. Nobody can tell which is the link.
func (m *matcher) linkTwins() {
	if m.options.Share == nil {
		return
	}
	m.linkFormerTwins()
	m.linkOtherShares()
	files := m.options.Share.Files
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(id string) bool { return len(files[id].Twins) == 0 || !isValidID(id) })
	m.readAccess(ids)
	for _, from := range ids {
		for _, to := range files[from].Twins {
			m.linkTwin(from, to)
		}
	}
}

func (m *matcher) linkTwin(from, to string) {
	if to == from || !m.Has(to) || !m.hasRestriction(from) {
		return
	}
	b := closes
	if m.stored[from].GetHasRetractions() && !m.stored[to].GetRetracted() || m.expiresSooner(from, to) {
		b |= quotes | derives
	}
	if b != closes || m.mayRestrict(from, to) {
		m.twinLinks = append(m.twinLinks, m.suspect(from, to, b, picketv1.Suspicion_REASON_COPIED_TEXT, m.has(to)...))
	}
}

// retractTwins fills in the plan's TwinRetractions. A put can't bring those: an unchanged file takes nothing again from a
// document that it is linked to already, as a twin is that was loaded later.
func (m *matcher) retractTwins(plan *Plan) {
	for _, l := range m.twinLinks {
		from, to := m.stored[l.From], m.stored[l.To]
		if !isServed(to) || !m.isUnchanged(l.To) {
			continue
		}
		lacking := slices.DeleteFunc(slices.Clone(from.GetRetractedChunks()), func(i uint32) bool { return slices.Contains(to.GetRetractedChunks(), i) })
		if isWhollyRetracted(from) {
			plan.TwinRetractions = append(plan.TwinRetractions, &picketv1.Retraction{DocumentId: l.To})
		} else if len(lacking) > 0 && m.hasTextOf(l.To, from) && from.GetChunks() == to.GetChunks() {
			r := &picketv1.Retraction{DocumentId: l.To, Chunks: lacking, ExpectedVersion: new(to.GetVersion()), Inherited: true}
			plan.TwinRetractions = append(plan.TwinRetractions, r)
		}
	}
}

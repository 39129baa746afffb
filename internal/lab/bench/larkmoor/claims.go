package larkmoor

import (
	"math"
	"strconv"
	"strings"
)

// This file has what the claims workload adds: a folder for each claim, topics that follow
// departments, and text and metadata of a real size.

const (
	// MinClaims is the least Config.Claims of the claims workload.
	MinClaims = 1000
	// MaxClaims is the most.
	MaxClaims = 20_000_000
	// NoClaim is the claim of every document in a world without claims.
	NoClaim = math.MaxUint32

	authors             = 45_000
	topicsPerDepartment = topics / departments
	// ownTopicShare is how many searches are about a topic of the user's own department.
	ownTopicShare = 0.7
)

// DefaultClaims is a million at the full size, which is eleven documents a claim.
func DefaultClaims(chunks int) int { return max(MinClaims, chunks/150) }

// makeClaims files each claim in a leaf. All have a handler, and some a wall or a level.
func (w *World) makeClaims() {
	s, staff := w.stream(forClaims, 0, 0, 0), w.byKind[Staff]
	w.ClaimFolders = make([]Folder, w.Claims)
	for i := range w.ClaimFolders {
		claim := Folder{Rule: noRule, Parent: w.drawLeaf(&s)}
		claim.Viewers[0] = UserPrincipal(staff[s.below(len(staff))])
		if s.chance(0.02) {
			claim.Blocked = firstWall + Principal(s.below(walls))
		}
		if s.chance(0.02) {
			claim.Level = uint8(1 + s.below(3))
		}
		w.ClaimFolders[i] = claim
	}
	w.departmentTopics, w.vocabulary = Zipf(topicsPerDepartment), w.makeVocabulary()
	w.departments = make([]uint8, len(w.Users))
	for user := range w.departments {
		w.departments[user] = w.findDepartment(UserPrincipal(uint32(user)))
	}
}

// ClaimOf returns the claim that a document belongs to.
func (w *World) ClaimOf(doc uint32) uint32 {
	s := w.stream(forClaims, 1, uint64(doc), 0)
	return uint32(s.below(w.Claims))
}

// movableClaims is how many claims, counted from the first, have a Move.
func (w *World) movableClaims() uint32 { return uint32(min(20_000, w.Claims/10)) }

// makeMoves gives each movable claim a second leaf, which is mostly in another department.
func (w *World) makeMoves() {
	s := w.stream(forClaims, 2, 0, 0)
	for claim := range w.movableClaims() {
		to := w.drawLeaf(&s)
		for to == w.ClaimFolders[claim].Parent {
			to = w.drawLeaf(&s)
		}
		w.Moves = append(w.Moves, Move{Claim: claim, From: w.ClaimFolders[claim].Parent, To: to})
	}
}

// A Move takes a claim from the leaf that it is loaded in to another, and later back.
// World.Moves[i] is the move of claim i.
type Move struct{ Claim, From, To uint32 }

// Changes moves the claim away, or back.
func (m Move) Changes(away bool) Changes {
	leaf := m.From
	if away {
		leaf = m.To
	}
	return Changes{add(claimName(m.Claim), "parent", folderName(leaf))}
}

// Refile makes a folder in a document's claim, grants it to the claim's handler, and moves the
// document there. Who may see the document stays the same. Each number makes another folder.
func (w *World) Refile(doc uint32, number uint64) Changes {
	claim := w.ClaimOf(doc)
	folder := claimName(claim) + "-" + strconv.FormatUint(number, 36)
	return Changes{
		add(folder, "parent", claimName(claim)),
		w.ClaimFolders[claim].FirstEnds.limit(add(folder, "viewer", w.ClaimFolders[claim].Viewers[0].String())),
		add(docName(doc), "parent", folder),
	}
}

// ClaimRules returns the permissions of some claims' folders.
func (w *World) ClaimRules(claims []uint32) (out Changes) {
	for _, claim := range claims {
		folder, name := &w.ClaimFolders[claim], claimName(claim)
		out = folder.appendTo(append(out, add(name, "parent", folderName(folder.Parent))), name)
	}
	return out
}

func claimName(claim uint32) string { return "folder:c" + strconv.Itoa(int(claim)) }

// departmentOf numbers the department of a leaf, section or department from 0. The library's sections take turns.
func departmentOf(folder int) uint8 {
	switch {
	case folder >= firstLeaf:
		return departmentOf(parentFolder(folder))
	case folder >= firstSection:
		return uint8((folder - firstSection) % departments)
	}
	return uint8(folder - firstDepartment)
}

// findDepartment gives an employee the first that their team reads in, and a contractor that of their section.
func (w *World) findDepartment(member Principal) uint8 {
	for _, group := range w.MemberOf[member] {
		switch {
		case group >= firstTeam && group < firstProject:
			return w.findDepartment(group)
		case group >= firstDepartment && group < firstLeaf:
			return departmentOf(int(group))
		}
	}
	return 0
}

func (w *World) drawDepartmentTopic(s *stream, department uint8) int {
	return w.departmentTopics.Draw(s.float())*departments + int(department)
}

// A vocabulary has each word, after a space, as often as it is common.
type vocabulary [1 << 14]string

// makeVocabulary adds made-up words to the real ones, until text is as hard to compress as a contract.
func (w *World) makeVocabulary() *vocabulary {
	const size, consonants, vowels = 4000, "bcdfghlmnprstvw", "aeiou"
	s, all := w.stream(forClaims, 3, 0, 0), make([]string, size)
	for i := copy(all, words); i < size; i++ {
		for range 2 + s.below(3) {
			all[i] += string([]byte{consonants[s.below(len(consonants))], vowels[s.below(len(vowels))]})
		}
	}
	v, weights := new(vocabulary), Zipf(size)
	for i := range v {
		v[i] = " " + all[weights.Draw(s.float())]
	}
	return v
}

// appendProse appends about 600 to 1,400 bytes.
func (v *vocabulary) appendProse(dst []byte, s *stream) []byte {
	for end := len(dst) + 580 + s.below(800); len(dst) < end; {
		dst = append(dst, v[s.below(len(v))]...)
	}
	return dst
}

var (
	statuses  = strings.Fields("open reserved disputed settled closed reopened")
	fileKinds = strings.Fields("notice report estimate invoice letter opinion photograph statement")
	regions   = strings.Fields("north south east west midlands overseas")
)

// addClaimFields adds ten fields to the two that every document has. No two documents share a reference.
func (d *Doc) addClaimFields(metadata map[string]string) {
	ofClaim, ofDoc := stream(d.Claim), ^stream(d.ID)
	metadata["reference"] = "LM-" + d.Year + "-" + strconv.Itoa(1_000_000_000+int(d.ID))
	metadata["claim"] = "C" + strconv.Itoa(10_000_000+int(d.Claim))
	metadata["policy"] = "P" + strconv.Itoa(10_000_000+ofClaim.below(500_000))
	metadata["broker"] = "Broker " + strconv.Itoa(ofClaim.below(800))
	metadata["status"] = statuses[ofClaim.below(len(statuses))]
	metadata["region"] = regions[ofClaim.below(len(regions))]
	metadata["department"] = "Department " + strconv.Itoa(int(departmentOf(int(d.Folder))))
	metadata["kind"] = fileKinds[ofDoc.below(len(fileKinds))]
	metadata["author"] = UserID(uint32(ofDoc.below(authors)))
	metadata["received"] = d.Received()
}

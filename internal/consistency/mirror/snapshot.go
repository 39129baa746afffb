package mirror

import (
	"bytes"
	"encoding/binary"
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

// A Snapshot is one closed pair, at one time, as one user sees it. It is valid
// only inside the function given to Mirror.Read.
type Snapshot struct {
	// Token names it.
	Token token.Token

	state *state
	user  access.User
	// confinement is that of the key that asks.
	confinement confinement
	// timedUser is the user's name if some of their memberships have an end, so that user depends on the time.
	timedUser string
	// chains remembers the chains of some folders: see folderChain.
	chains map[id]access.Chain
	// judge is nil until the snapshot meets a departure.
	judge *departureJudge
	// warmth keeps the compiler from dropping the loads of Warm.
	warmth uint32
}

// A Version is what a reader may know of a document that passed the recheck.
type Version struct {
	access.Version
	Title
	// Shard is where the content was first made durable.
	Shard int
	// TextSince is 0 unless a patch made the version. The versions from that one on then have the same chunks.
	TextSince uint64
}

func (s *state) snapshot(at token.Token, user string) *Snapshot {
	asker, isTimed := s.user(user, at.Time)
	snap := &Snapshot{Token: at, state: s, user: asker}
	if isTimed {
		snap.timedUser = user
	}
	return snap
}

// AdvanceTo raises the snapshot's time, before anything is judged by it. Setting Token.Time would leave ended memberships in force.
func (s *Snapshot) AdvanceTo(time int64) {
	if time <= s.Token.Time {
		return
	}
	s.Token.Time, s.judge = time, nil
	if s.timedUser != "" {
		s.user, _ = s.state.user(s.timedUser, time)
	}
}

func (s *state) user(name string, time int64) (_ access.User, isTimed bool) {
	i := s.principals.find([]byte("user:" + name))
	if shard, position := s.principals.locate(i); i == 0 || !shard.used(position) {
		return access.User{}, false
	}
	p, _ := s.principals.row(i)
	user, someWallsOnly := access.User{Level: p.level, Suspended: p.suspended}, false
	user.Principals = access.Principals(access.Principal(i), func(member access.Principal) []access.Principal {
		groups, hasOthers := s.grantingGroupsOf(member, time)
		row, _ := s.principals.row(id(member))
		someWallsOnly, isTimed = someWallsOnly || hasOthers, isTimed || row.limited
		return groups
	})
	if someWallsOnly {
		user.ForWalls = new(access.Principals(access.Principal(i), s.allGroupsOf))
	}
	return user, isTimed
}

func (s *state) allGroupsOf(member access.Principal) []access.Principal {
	p, in := s.principals.row(id(member))
	return slices.Concat(in.subjects(p.groups).Members, in.subjects(p.wallGroups).Members)
}

// document returns a document's id. An unknown one is 0, which has the zero row.
func (s *state) document(doc string) id { return s.documents.find([]byte(doc)) }

// Recheck returns the document's latest version if the user may see the chunk.
func (s *Snapshot) Recheck(doc string, chunk access.Chunk) (Version, bool) {
	latest, chain := s.load(doc)
	if !visible(&s.user, chain, &latest.Version, chunk, s.Token.Time) {
		return Version{}, false
	}
	return latest, true
}

// Latest returns the document's latest version if the user may see any of its chunks.
// The version's HeldChunks says which, also once the snapshot is no longer valid.
func (s *Snapshot) Latest(doc string) (Version, bool) {
	latest, chain := s.load(doc)
	if !access.Visible(&s.user, chain, &latest.Version, latest.FirstUnretracted(), s.Token.Time) {
		return Version{}, false
	}
	return latest, true
}

// Document is Latest, with which of the chunks the user may see.
func (s *Snapshot) Document(doc string) (latest Version, visible []bool, ok bool) {
	latest, ok = s.Latest(doc)
	return latest, latest.HeldChunks(s.Token.Time), ok
}

// load returns a document's latest version and its chain.
func (s *Snapshot) load(doc string) (Version, access.Chain) {
	i := s.state.document(doc)
	d, _ := s.state.documents.row(i)
	return s.state.servedVersion(i, d), s.documentChain(i)
}

func (s *Snapshot) documentChain(i id) access.Chain {
	d, in := s.state.documents.row(i)
	if s.isOutsideConfinement(d) {
		return access.Chain{Blocked: true}
	}
	return s.withRule(s.folderChain(id(d.parent), 1), documentOwner(i), &d.rule, in)
}

func (s *state) version(i id, d *document) Version {
	v := s.record(i, d)
	latest := Version{Shard: int(v.shard), TextSince: v.textSince, Version: access.Version{
		Number: v.number, Content: binary.LittleEndian.Uint64(d.content[:]), Expires: v.expires, Chunks: v.chunks, Retracted: v.retracted,
	}}
	if v.someRetracted {
		r, name := &s.retractions[s.documents.number(uint64(i))], s.documents.name(i)
		latest.RetractedChunks, latest.Title = r.Chunks[string(name)], r.Titles[string(name)]
	}
	return latest
}

func (s *Snapshot) withRule(above access.Chain, o owner, r *rule, in *sets) access.Chain {
	chain := above.WithLevel(r.level)
	if !r.inherits() {
		chain = chain.WithoutGrants()
	}
	if r.limited {
		if s.isKeptOut(o) {
			chain = chain.KeptOut(o.bucket != keys.Folders)
		}
		until := func(viewer access.Principal) int64 { return s.state.until(o, viewer) }
		chain = chain.WithTimedViewers(&s.user, in.subjects(r.viewers), until, s.Token.Time)
		chain = chain.WithRequired(&s.user, s.state.required(o))
	} else if r.viewers != 0 {
		chain = chain.WithViewers(&s.user, in.subjects(r.viewers))
	}
	if r.blocked != 0 {
		chain = chain.WithBlocked(&s.user, in.subjects(r.blocked))
	}
	return chain
}

// rememberEvery is how many folders a walk passes for each that it remembers. Most chains are shorter.
const rememberEvery = 8

// folderChain returns the chain of a folder that is some steps above a document. A snapshot
// remembers the chains that were costly, so that candidates share deep chains and wide rules.
func (s *Snapshot) folderChain(folder id, steps int) access.Chain {
	if folder == 0 {
		return access.Chain{}
	}
	r, in := s.state.folders.row(folder)
	if steps%rememberEvery != 0 && !r.viewers.isWide() && !r.blocked.isWide() {
		return s.withRule(s.folderChain(id(r.parent), steps+1), folderOwner(folder), r, in)
	}
	chain, ok := s.chains[folder]
	if !ok {
		if s.chains == nil {
			s.chains = map[id]access.Chain{}
		}
		s.chains[folder] = access.Chain{Blocked: true} // the store refuses cycles; one would end here, and admit nobody
		chain = s.withRule(s.folderChain(id(r.parent), steps+1), folderOwner(folder), r, in)
		s.chains[folder] = chain
	}
	return chain
}

// Hints is what the index needs to search only what the user may see.
type Hints struct {
	// Principals holds all of the user's, then a keys.LeaverHint for each that they have left, and last those with keys.WallsOnlyHint.
	// Even one that no rule names is needed, since a shard that is behind may still have such a rule.
	// It is empty for a user who is unknown or suspended.
	// The folders of a confinement come first, with keys.FolderHint, so that every request to a shard has them.
	// The names alias the mirror's bytes, which are never overwritten.
	Principals [][]byte
	Level      uint8
}

// Hints returns the user's hints.
func (s *Snapshot) Hints() Hints {
	h := Hints{Level: s.user.Level}
	if !s.user.Suspended {
		h.Principals = make([][]byte, 0, len(s.confinement.names)+len(s.user.Principals.Members))
		if len(s.user.Principals.Members) > 0 {
			h.Principals = s.confinement.appendHints(h.Principals)
		}
		for _, p := range s.user.Principals.Members {
			h.Principals = append(h.Principals, s.state.principals.name(id(p)))
		}
		wallsOnly := s.user.WallsOnly()
		h.Principals = s.state.appendLeaverHints(s.state.appendLeaverHints(h.Principals, s.user.Principals.Members), wallsOnly)
		for _, p := range wallsOnly {
			h.Principals = append(h.Principals, append([]byte{keys.WallsOnlyHint}, s.state.principals.name(id(p))...))
		}
	}
	return h
}

// Equal reports whether two hints have the same level and the same principals, in any order.
func (h Hints) Equal(other Hints) bool {
	same := func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
	sorted := func(names [][]byte) [][]byte { return slices.SortedFunc(slices.Values(names), bytes.Compare) }
	return h.Level == other.Level &&
		(same(h.Principals, other.Principals) || same(sorted(h.Principals), sorted(other.Principals)))
}

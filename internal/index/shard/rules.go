package shard

import (
	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// ApplyRules takes in changes to the permission store, in order. It ignores
// those that are about users and groups. After an error, the ops
// before the malformed one have been applied.
func (s *Shard) ApplyRules(ops []*wire.Op) error {
	if len(ops) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.sweepNames()
	defer s.publish()
	defer s.commitRules()
	s.inflow.add(len(ops))
	return s.apply(ops)
}

// LoadRules is ApplyRules for all the rules at a start. It orders the folders once, where changes a slice at a time
// would graft each and order them again and again. Every other update waits for it.
func (s *Shard) LoadRules(ops []*wire.Op) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.publish()
	defer s.folders.Reorder()
	defer s.commitRules()
	s.folders.Grafted, s.folders.GraftedSince = nil, nil
	if len(s.docs) == 0 {
		s.docs = make(map[docKey]doc, len(s.dormant))
	}
	return s.apply(ops)
}

func (s *Shard) apply(ops []*wire.Op) error {
	var pace pace.Pacer
	for _, op := range ops {
		pace.Step(16)
		if len(op.Key) >= 2 && keys.BucketOf(op.Key) > keys.Principals {
			continue
		}
		fact, err := keys.ParseFact(op.Key, op.Value)
		if err != nil {
			return err
		}
		switch {
		case fact.Relation == keys.Frozen && op.Deleted:
			s.frozen.Free(fact.Owner)
		case fact.Relation == keys.Frozen:
			err = s.frozen.Set(fact.Owner, fact.Record)
		case fact.Bucket == keys.Folders:
			s.applyToFolder(fact, !op.Deleted)
		case fact.Bucket < keys.Folders:
			s.applyToDoc(fact, !op.Deleted)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) commitRules() {
	s.folderRules.Commit(nil)
	s.folderRequires.Commit(func(id uint64) { s.folders.SetRequires(access.FolderID(id), len(s.folderRequires.Get(id)) > 0) })
	s.folderDepartures.Commit(func(id uint64) { s.folders.SetDeparted(access.FolderID(id), len(s.folderDepartures.Get(id)) > 0) })
	refresh := func(key docKey) { s.setDoc(key, s.doc(key)) }
	s.walls.Commit(refresh)
	s.docDepartures.Commit(refresh)
	s.required.Commit(refresh)
	s.timed.Commit(refresh)
	s.viewers.Commit(refresh)
}

func (s *Shard) applyToFolder(fact keys.Fact, present bool) {
	s.steady.beginChange()
	id := s.folders.ID(s.folderNames.Add(fact.Owner))
	stage := func(kind access.RuleKind) (principal uint64) {
		principal = s.principalNames.Add(fact.Target)
		s.folderRules.Stage(principal, uint64(access.NewFolderRule(id, kind)), present)
		return principal
	}
	switch fact.Relation {
	case keys.Viewer:
		stage(access.Grant)
	case keys.Blocked:
		stage(access.Wall)
	case keys.ViewerEnd:
		s.folderEnds.set(uint64(id), stage(access.End), fact.Until, present)
	case keys.Requires:
		s.folderRequires.Stage(uint64(id), s.principalNames.Add(fact.Target), present)
	case keys.Departure:
		s.hasDepartures.Store(true)
		s.folderDepartures.Stage(uint64(id), s.frozen.Key(fact.Target), present)
	case keys.NoInherit:
		s.folders.SetPrivate(id, present)
	case keys.Parent:
		s.folders.Place(id, s.parentIn(fact, present), fact.WallsOnly)
	case keys.Level:
		s.folders.SetLevel(id, levelIn(fact, present))
	}
}

func (s *Shard) applyToDoc(fact keys.Fact, present bool) {
	key := s.docNames.Add(fact.Owner)
	d := s.doc(key)
	seg := s.byNumber[d.segment]
	if seg != nil {
		s.steady.beginChange()
	}
	switch fact.Relation {
	case keys.Viewer:
		principal := s.principalNames.Add(fact.Target)
		s.viewers.Stage(key, principal, present)
		if seg != nil && present {
			seg.index.granted = append(seg.index.granted, grant{principal, seg.RowsOf(d.slot)})
			seg.regranted++
		}
	case keys.Blocked:
		principal := s.principalNames.Add(fact.Target)
		s.walls.Stage(key, principal, present)
		if seg != nil {
			seg.noteChange(d.slot)
		}
	case keys.ViewerEnd:
		principal := s.principalNames.Add(fact.Target)
		s.timed.Stage(key, principal, present)
		s.docEnds.set(key, principal, fact.Until, present)
	case keys.Requires:
		s.required.Stage(key, s.principalNames.Add(fact.Target), present)
	case keys.Departure:
		s.hasDepartures.Store(true)
		s.docDepartures.Stage(key, s.frozen.Key(fact.Target), present)
		if seg != nil {
			seg.noteChange(d.slot)
		}
	case keys.NoInherit:
		d.private = present
		s.setDoc(key, d)
	case keys.Parent:
		d.folder, d.wallsOnly = s.parentIn(fact, present), present && fact.WallsOnly
		s.setDoc(key, d)
		if seg != nil && present {
			seg.index.moved = append(seg.index.moved, access.Group{Folder: d.folder, Rows: seg.RowsOf(d.slot)})
		}
	case keys.Level:
		d.level = levelIn(fact, present)
		s.setDoc(key, d)
		if seg != nil {
			seg.noteChange(d.slot)
		}
	}
}

func (s *Shard) parentIn(fact keys.Fact, present bool) access.FolderID {
	if !present {
		return access.NoFolder
	}
	return s.folders.ID(s.folderNames.Add(fact.Target))
}

func levelIn(fact keys.Fact, present bool) uint8 {
	if !present {
		return 0
	}
	return fact.Level()
}

// setDoc stores a document, and brings the state of its slot up to date.
func (s *Shard) setDoc(key docKey, d doc) {
	if d == (doc{}) {
		delete(s.docs, key)
		return
	}
	s.docs[key] = d
	if seg := s.byNumber[d.segment]; seg != nil {
		seg.slots[d.slot].packed.Store(uint64(s.stateOf(key, d)))
		seg.touch(d.slot)
	}
}

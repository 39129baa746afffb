package backup

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/feed"
)

// A witnessed is a committed point of an old store, with the file that showed it.
type witnessed struct {
	Of       token.Store `json:"of"`
	Path     string      `json:"path"`
	History  uint64      `json:"history"`
	Revision uint64      `json:"revision"`
	Term     uint64      `json:"term"`
}

// hearWitnesses compares the survivors with the last committed point that each old node had seen of their store.
// Nothing on a replica's own disk shows that it is an older copy.
func (c *catchUp) hearWitnesses() {
	earlier := c.origin.Missing
	c.origin.Missing = nil
	for _, w := range earlier {
		c.hear(w.Of, w.Path, &wire.Point{History: w.History, Revision: w.Revision, Term: w.Term})
	}
	for of, role := range [...]cluster.Role{token.Permissions: cluster.Permissions, token.Versions: cluster.Versions} {
		for _, dir := range c.witnessDirs {
			path := filepath.Join(dir, store.WitnessPrefix+string(role))
			seen, err := store.ReadWitness(path)
			if err != nil {
				c.problems = append(c.problems, fmt.Errorf("a witness's file could not be read, and may have shown later writes: %w", err))
			} else if seen != nil {
				c.hear(token.Store(of), path, seen)
			}
		}
	}
}

// hear notes a problem unless a witnessed point is accounted for, or is some other cluster's.
func (c *catchUp) hear(of token.Store, path string, seen *wire.Point) {
	related := slices.DeleteFunc(slices.Clone(c.best[of]), func(old *survivor) bool {
		return !token.SameOrigin(old.history(), seen.History)
	})
	// JSON would change an invalid path, and the stored record must encode as it was read.
	missing := witnessed{Of: of, Path: strings.ToValidUTF8(path, "?"), History: seen.History, Revision: seen.Revision, Term: seen.Term}
	isKnown, diverged := c.accountsFor(of, related, seen)
	if isKnown || len(related) == 0 && !c.origin.knowsOrigin(of, seen.History) || slices.Contains(c.origin.Missing, missing) {
		return
	}
	c.origin.Missing = append(c.origin.Missing, missing)
	advice := "name the disks of all its replicas"
	if len(related) == 0 { // otherwise reach says from when
		advice += fmt.Sprintf(", or repeat the %s made since %s", lostWrites[of], c.origin.Backup.date())
	}
	c.problems = append(c.problems, fmt.Errorf("%s shows a revision %d of the %s that no replica here has: %s",
		path, seen.Revision, of, advice))
	if i := slices.IndexFunc(related, func(old *survivor) bool { return old.history() == seen.History }); i >= 0 {
		related = related[i : i+1]
	}
	for _, old := range related {
		old.outrun, old.diverged = true, old.diverged || diverged
	}
}

// accountsFor reports whether the backup, a survivor or an earlier catch-up has a point, or the store itself found it lost.
// If not, wroteOn says that a log goes on without it.
func (c *catchUp) accountsFor(of token.Store, related []*survivor, seen *wire.Point) (isKnown, wroteOn bool) {
	backup, made := c.origin.Backup.part(of), c.origin.CaughtUp[seen.History].End
	if seen.History == backup.History && seen.Revision <= backup.Revision || seen.Term == made.Term && seen.Revision <= made.Index {
		return true, false
	}
	diverged := false // then a revision's number alone says nothing
	judge := func(history uint64, lineage *wire.Lineage, end logEnd) {
		verdict := feed.Judge(lineage, end.Index, seen)
		// Judge takes a later write of the last term to be on its way, which it is not to a stopped replica.
		isKnown = isKnown || verdict == feed.Kept && (seen.History != history || seen.Revision <= end.Index)
		diverged = diverged || verdict == feed.Lost
		wroteOn = wroteOn || verdict == feed.Lost && (seen.Term < end.Term || seen.Revision <= end.Index)
	}
	for _, old := range related {
		judge(old.history(), old.state.Lineage(), old.end)
	}
	for history, encoded := range c.origin.Lineages {
		lineage, end := &wire.Lineage{}, c.origin.CaughtUp[history].End
		if token.SameOrigin(history, seen.History) && end.Index > 0 && lineage.UnmarshalVT(encoded) == nil {
			judge(history, lineage, end)
		}
	}
	return isKnown || !diverged && seen.Revision <= c.origin.has(of, seen.History), wroteOn
}

// knowsOrigin reports whether a history is of the store that was backed up, or of one that has been caught up with.
func (o *origin) knowsOrigin(of token.Store, history uint64) bool {
	for known := range o.CaughtUp {
		if token.SameOrigin(known, history) {
			return true
		}
	}
	return token.SameOrigin(o.Backup.part(of).History, history)
}

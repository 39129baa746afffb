package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	rpc "connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
)

// stored is what the cluster has of one directory.
type stored struct {
	rows map[row]standing
	// pins has the rows that somebody else has revoked. It is true for those that the directory has asked for since.
	pins map[row]bool
	// records has the names that accounts have had: see renames.go.
	records map[record]bool
	// marks has those of all directories.
	marks []row
	// taken has the users whom another directory has named.
	taken map[string]bool
	// domain is that of the reading for which the rows were chosen, and matches is what they were last brought to.
	domain  string
	matches *wanted
	// relistAt is when it is time to look for what people have changed.
	relistAt time.Time
}

// A listing is stored, and what else is known only just after it was listed.
type listing struct {
	*stored
	people personal
}

// list reads every permission, since the API has no way to ask for memberships alone. It calls between after each page but the last.
func (s *Source) list(ctx context.Context, between func() error) (l listing, _ error) {
	began, advance := time.Now(), s.config.Progress("reading permissions", -1)
	for token := ""; ; {
		if token == "" {
			l = listing{people: personal{}, stored: &stored{
				rows: map[row]standing{}, pins: map[row]bool{}, records: map[record]bool{}, taken: map[string]bool{}, domain: s.wanted.read.domain,
			}}
		}
		page, err := connect.Patiently(ctx, s.cluster.ListPermissions, &picketv1.ListPermissionsRequest{PageToken: token, WithSources: true})
		if token != "" && rpc.CodeOf(err) == rpc.CodeAborted {
			token, between = "", func() error { return nil } // it may have been left idle for too long
			continue
		} else if err != nil {
			return listing{}, fmt.Errorf("listing the cluster's permissions: %w", err)
		}
		l.addPage(s.wanted, page)
		advance(len(page.GetPermissions()))
		if token = page.GetNextPageToken(); token == "" {
			const restFactor = 20 // so listings take a twentieth of the time, whatever the cluster's size
			l.relistAt = time.Now().Add(restFactor * time.Since(began))
			return l, nil
		}
		if err := between(); err != nil {
			return listing{}, err
		}
	}
}

func rowOf(r *picketv1.Relationship) (_ row, isMembership bool) {
	return row{r.GetObject(), r.GetSubject()}, r.GetRelation() == "member" || r.GetRelation() == memberWalls
}

func (l listing) addPage(w *wanted, page *picketv1.ListPermissionsResponse) {
	for i, change := range page.GetPermissions() {
		r, isMembership := rowOf(change.GetAdd())
		rec, isRecord := parseRecord(w.source, r)
		sources, _ := keys.SplitRelays(page.GetSources()[i])
		switch {
		case isMembership && isRecord:
			l.records[rec] = true
		case change.GetAdd().GetRelation() == "member" && w.owns(r): // whoever has it: only the directory says who is in its groups
			l.rows[r] = full
		case !isMembership || !strings.Contains(","+sources+",", ","+connect.RuleSource+","):
			l.people.addFact(change)
		case w.owns(r):
			l.rows[r] = wallsOnly
		case strings.HasPrefix(r.member, "user:"):
			l.taken[r.member] = true
		}
		if change.GetAdd().GetRelation() == "member" && strings.HasPrefix(r.group, connect.Principal("")) && strings.HasSuffix(r.group, ":read") {
			l.marks = append(l.marks, r)
		}
	}
	for _, change := range page.GetRevoked() {
		l.people.addRevoked(change)
	}
	for _, change := range page.GetPinned() {
		l.addPin(w, change, false)
	}
	for _, held := range page.GetHeld() {
		l.addPin(w, held.GetChange(), true)
		l.people.addHeld(held.GetChange())
	}
}

func (st *stored) addPin(w *wanted, change *picketv1.PermissionChange, isAskedFor bool) {
	if r, isMembership := rowOf(change.GetAdd()); isMembership && change.GetSource() == connect.RuleSource && w.owns(r) {
		st.pins[r] = isAskedFor
	}
}

// isStoredCurrent reports whether the lease is as the last pass left it. Otherwise the cluster may have been restored.
func (s *Source) isStoredCurrent(ctx context.Context) bool {
	if s.stored == nil || s.stored.domain != s.wanted.read.domain {
		return false
	}
	for req := (&picketv1.ListPermissionsRequest{OnlyNotes: true}); ; {
		page, err := connect.Patiently(ctx, s.cluster.ListPermissions, req)
		var note connect.Note
		if json.Unmarshal(page.GetSourceNotes()[connect.NotePrefix+s.config.Name], &note) == nil {
			return !note.ReadAt.Before(s.endedBefore) && note.ReadAt.Before(s.ended)
		}
		if req.PageToken = page.GetNextPageToken(); err != nil || req.PageToken == "" {
			return false
		}
	}
}

package directory

import (
	"context"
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
	// taken has the users whom another directory has named, and namesNote is connect.NamesNote as of then.
	taken     map[string]standing
	namesNote []byte
	// isOutraced says that another directory has claimed names since, so that some of this one's have yet to be.
	isOutraced bool
	// formerNames has the users that any directory's account has given up.
	formerNames map[string]bool
	// keptOut has, by share, the members of this directory's keep-outs.
	keptOut map[string][]string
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
	shares *sharesRules
}

// list reads every permission, since the API has no way to ask for memberships alone. It calls between after each page but the last.
func (s *Source) list(ctx context.Context, between func() error) (l listing, _ error) {
	began, advance := time.Now(), s.config.Progress("reading permissions", -1)
	for token := ""; ; {
		if token == "" {
			l = listing{people: personal{}, shares: newSharesRules(s.config.Name, s.turn.Shares()), stored: &stored{
				rows: map[row]standing{}, pins: map[row]bool{}, records: map[record]bool{}, taken: map[string]standing{},
				formerNames: map[string]bool{}, domain: s.wanted.read.domain,
			}}
		}
		page, err := connect.Patiently(ctx, s.config.Cluster.ListPermissions, &picketv1.ListPermissionsRequest{PageToken: token, WithSources: true})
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
			l.relistAt, l.keptOut = time.Now().Add(restFactor*time.Since(began)), l.shares.keptOut()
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
	if note, isListed := page.GetSourceNotes()[connect.NamesNote]; isListed {
		l.namesNote = note
	}
	for i, change := range page.GetPermissions() {
		l.shares.add(change.GetAdd())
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
		case isUser(r.member) && change.GetAdd().GetRelation() == memberWalls:
			l.taken[r.member] = max(l.taken[r.member], wallsOnly)
		case isUser(r.member):
			l.taken[r.member] = full
		}
		if user, isFormer := formerName(r); isFormer {
			l.formerNames[user] = true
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

// yields reports whether another directory has the better claim to an account's name. Of two equal claims, which release 0.4.0
// could make, the first that is looked at yields.
func (st *stored) yields(named row) bool {
	return st.taken[named.member] != absent && st.taken[named.member] >= st.rows[named]
}

func (st *stored) addPin(w *wanted, change *picketv1.PermissionChange, isAskedFor bool) {
	if r, isMembership := rowOf(change.GetAdd()); isMembership && change.GetSource() == connect.RuleSource && w.owns(r) {
		st.pins[r] = isAskedFor
	}
}

package directory

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// A row is a membership.
type row struct{ group, member string }

// A standing is how much of a membership there is.
type standing uint8

const (
	absent standing = iota
	wallsOnly
	full
)

func (r row) change(to standing) *picketv1.PermissionChange {
	relationship := &picketv1.Relationship{Object: r.group, Relation: "member", Subject: r.member}
	switch to {
	case absent:
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: relationship}, Missing: true}
	case wallsOnly:
		relationship.Relation = memberWalls
	case full:
	}
	return add(relationship)
}

func add(r *picketv1.Relationship) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
}

const (
	memberWalls = "member_walls"
	// ownPrefix begins every name that connect.Own or connect.Lease gives.
	ownPrefix = keys.ConnectGroupPrefix
	// These begin a source's own names for a plain directory's entries, and for its settings.
	uuidPrefix, scopePrefix = "id:", "scope:"
	// trustedName is that of the source's own group of the domains that its domain trusts.
	trustedName = "trusted"
	// accountsName is that of a plain directory's enabled accounts.
	accountsName = "accounts"
)

// wanted is what the cluster should have for a reading, at a time.
type wanted struct {
	source string
	read   *reading
	// accounts is the group of the enabled ones, and users has their users' names by their principals.
	accounts string
	users    map[string]string
	rows     map[row]standing
	// seen has every account and group.
	seen map[string]bool
	// until is the next expiry, if there is one.
	until  time.Time
	report connect.Report
	// areNamesSaved is set by saveNames.
	areNamesSaved bool
}

func newWanted(source string, r *reading, now time.Time) *wanted {
	w := &wanted{
		source: source, read: r, accounts: connect.Own(source, accountsName),
		users: map[string]string{}, rows: make(map[row]standing, len(r.links)/2+2*len(r.accounts)), seen: map[string]bool{},
	}
	w.rows[w.scope()] = full
	if r.domain != "" {
		w.accounts = connect.Principal(r.domain)
		w.rows[row{connect.Everyone, connect.Lease(source)}] = full
		w.rows[w.mark()] = full
	}
	for _, l := range r.links {
		if l.isUnsure {
			w.rows[l.row] = max(w.rows[l.row], wallsOnly)
		} else if l.group != l.member {
			w.rows[l.row] = full
		}
	}
	for _, g := range r.groups {
		w.seen[g.principal] = true
	}
	for reason, names := range r.doubts {
		for _, name := range names {
			w.report.CloseMore(reason, name)
		}
	}
	w.admit(now)
	return w
}

// mark says which source has read the domain. Its member is a group that nobody is in.
func (w *wanted) mark() row {
	return row{connect.DomainMark(w.read.domain), connect.Own(w.source, "domain")}
}

// leasedTrust is written with the lease, and by no pass.
func (w *wanted) leasedTrust() row {
	return row{connect.Trusted(w.read.domain), connect.Own(w.source, trustedName)}
}

// scope says by which settings the source was read.
func (w *wanted) scope() row {
	hash := sha256.Sum256([]byte(w.read.settings))
	return row{connect.Own(w.source, scopePrefix+hex.EncodeToString(hash[:8])), w.mark().member}
}

// admit joins the enabled accounts to their names. Any other keeps its groups, which no user reaches.
func (w *wanted) admit(now time.Time) {
	var enabled []account
	holders := map[string]int{}
	for _, a := range w.read.accounts {
		w.seen[a.principal] = true
		if a.isDisabled || !a.expires.IsZero() && !now.Before(a.expires) {
			continue
		}
		if !a.expires.IsZero() && (w.until.IsZero() || a.expires.Before(w.until)) {
			w.until = a.expires
		}
		enabled = append(enabled, a)
		holders[a.name]++
	}
	for _, a := range enabled {
		user := "user:" + a.name
		switch named := (row{a.principal, user}); {
		case validate.PermissionChange(named.change(full)) != nil || validate.PermissionChange(record{user, a.principal, false}.row(w.source).change(full)) != nil:
			w.report.CloseMore("it has no name that a search could use, or several", a.dn)
		case holders[a.name] > 1:
			w.report.CloseMore("another enabled account has the same name", a.dn)
		default:
			w.users[a.principal] = user
			w.rows[named], w.rows[row{w.accounts, a.principal}] = full, full
		}
	}
}

func (w *wanted) holdsAt(now time.Time) bool { return w.until.IsZero() || now.Before(w.until) }

// owns tells this directory's rows from the others of connect.RuleSource. A row that names a source is that source's,
// and any other is that of its group's domain.
func (w *wanted) owns(r row) bool {
	own := connect.Own(w.source, "")
	switch {
	case strings.HasPrefix(r.group, keys.TrustedGroupPrefix):
		return false
	case strings.HasPrefix(r.group, ownPrefix):
		return strings.HasPrefix(r.group, own)
	case strings.HasPrefix(r.member, ownPrefix):
		return strings.HasPrefix(r.member, own) || r.member == connect.Lease(w.source)
	}
	domain := w.read.domain
	return domain != "" && (r.group == w.accounts || strings.HasPrefix(r.group, w.accounts+"-") || strings.HasPrefix(r.group, connect.Abroad(domain+"-")))
}

func (w *wanted) describe(report *connect.Report) {
	counts := report.Counts
	counts["accounts"], counts["closed_accounts"], counts["groups"] = len(w.users), len(w.read.accounts)-len(w.users), len(w.read.groups)
	for reason, names := range w.report.ClosedMore {
		for _, name := range names {
			report.CloseMore(reason, name)
		}
	}
}

// saveNames writes the table in which people look up the principal for a rule of their own.
func (w *wanted) saveNames(dir string) error {
	if w.areNamesSaved {
		return nil
	}
	lines := [][]string{{"principal", "user", "dn"}}
	for _, g := range w.read.groups {
		lines = append(lines, []string{g.principal, "", g.dn})
	}
	for _, a := range w.read.accounts {
		lines = append(lines, []string{a.principal, w.users[a.principal], a.dn})
	}
	slices.SortFunc(lines[1:], slices.Compare)
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(lines) // a buffer takes anything
	path := filepath.Join(dir, "principals.csv")
	if old, _ := os.ReadFile(path); !bytes.Equal(old, text.Bytes()) {
		if err := os.WriteFile(path, text.Bytes(), 0o600); err != nil {
			return fmt.Errorf("saving the table of principals: %w", err)
		}
	}
	w.areNamesSaved = true
	return nil
}

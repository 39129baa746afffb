package directory

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	ber "github.com/go-asn1-ber/asn1-ber"
	"github.com/go-ldap/ldap/v3"

	"larkmoor.example/picket/internal/ingest/connect"
)

var (
	accountClasses = []string{"person", "inetOrgPerson", "account", "posixAccount"}
	groupClasses   = []string{"groupOfNames", "groupOfUniqueNames", "posixGroup"}
	// uniqueSuffix is the optional bit string after the DN of a uniqueMember.
	uniqueSuffix = regexp.MustCompile(`#'[01]*'B$`)
)

// A tree joins the entries of a plain directory, which name each other by DN, uid and gidNumber.
type tree struct {
	*reading
	source       string
	byDN         map[string]string
	byUID, byGID map[string][]string
	// outside has the entries beyond the base, by their principals. A group's is nil once it has been joined, and so is an account's.
	outside map[string]*ldap.Entry
	// hasGroups says, for the shape of each DN that was read, whether a group has it.
	hasGroups map[string]bool
}

func (s *session) readPlain(r *reading, tops []string) error {
	userAttribute := cmp.Or(s.userAttribute, "uid")
	read := func(base string) ([]*ldap.Entry, error) {
		filter := "(|(objectClass=" + strings.Join(slices.Concat(accountClasses, groupClasses), ")(objectClass=") + "))"
		return s.entries(base, filter, "objectClass", "entryUUID", "uid", "gidNumber", "member", "uniqueMember", "memberUid",
			"pwdAccountLockedTime", "pwdEndTime", "nsAccountLock", "shadowExpire", userAttribute)
	}
	entries, err := read(s.base)
	if err != nil {
		return err
	}
	t := tree{r, s.Name, map[string]string{}, map[string][]string{}, map[string][]string{}, map[string]*ldap.Entry{}, map[string]bool{}}
	for _, e := range entries {
		if t.principalOf(e) == "" {
			return fmt.Errorf("%s may not read the entryUUID of %s, by which a rename is told from a newcomer", s.User, e.DN)
		}
		t.add(e, userAttribute)
	}
	if slices.ContainsFunc(entries, t.hasUnknownMember) {
		for _, top := range tops {
			if foldDN(top) == foldDN(s.base) {
				continue
			}
			beyond, err := read(top)
			if _, isRefused := errors.AsType[refusedSearch](err); err != nil && !isRefused {
				return err
			}
			t.addOutside(beyond)
		}
	}
	for _, e := range entries {
		if !hasClass(e, accountClasses...) {
			t.join(e, false)
		}
	}
	return nil
}

// principalOf is empty if the entry's identity is hidden.
func (t tree) principalOf(e *ldap.Entry) string {
	if uuid := e.GetEqualFoldAttributeValue("entryUUID"); uuid != "" {
		return connect.Own(t.source, uuidPrefix+strings.ToLower(uuid))
	}
	return ""
}

func (t tree) place(e *ldap.Entry) {
	folded, principal := foldDN(e.DN), t.principalOf(e)
	t.byDN[e.DN], t.byDN[folded] = principal, principal
	t.hasGroups[shapeOf(folded)] = t.hasGroups[shapeOf(folded)] || !hasClass(e, accountClasses...)
}

// shapeOf takes a folded DN, and leaves out the value of its first part.
func shapeOf(dn string) string {
	parsed, err := ldap.ParseDN(dn)
	if err != nil || len(parsed.RDNs) == 0 {
		return dn
	}
	return parsed.RDNs[0].Attributes[0].Type + "," + (&ldap.DN{RDNs: parsed.RDNs[1:]}).String()
}

func (t tree) addOutside(entries []*ldap.Entry) {
	for _, e := range entries {
		if t.principalOf(e) == "" || t.entryAt(e.DN) != "" {
			continue
		}
		t.place(e)
		if t.outside[t.principalOf(e)] = e; hasClass(e, accountClasses...) {
			t.outside[t.principalOf(e)] = nil
		}
	}
}

func (t tree) add(e *ldap.Entry, userAttribute string) {
	principal := t.principalOf(e)
	t.place(e)
	if !hasClass(e, accountClasses...) {
		t.groups = append(t.groups, group{principal, e.DN})
		return
	}
	for _, uid := range e.GetEqualFoldAttributeValues("uid") {
		t.byUID[uid] = append(t.byUID[uid], principal)
	}
	if gid := e.GetEqualFoldAttributeValue("gidNumber"); gid != "" {
		t.byGID[gid] = append(t.byGID[gid], principal)
	}
	a := account{principal: principal, dn: e.DN, name: nameOf(e, userAttribute)}
	a.isDisabled = strings.EqualFold(e.GetEqualFoldAttributeValue("nsAccountLock"), "true")
	if locked, isSet := timeIn(e, "pwdAccountLockedTime"); isSet && locked.Unix() <= 0 { // a later time is that of a lockout
		a.isDisabled = true
	}
	if day, ok := number(e, "shadowExpire"); ok && day >= 0 {
		const lastDay = 1 << 30
		a.expires = time.Unix(min(day, lastDay)*24*60*60, 0)
	}
	if end, isSet := timeIn(e, "pwdEndTime"); isSet && (a.expires.IsZero() || end.Before(a.expires)) {
		a.expires = end
	}
	t.accounts = append(t.accounts, a)
}

// timeIn reads a GeneralizedTime in any of its spellings. What it can't read, or is before 1970, counts as the start of that year.
func timeIn(e *ldap.Entry, attribute string) (_ time.Time, isSet bool) {
	text := e.GetEqualFoldAttributeValue(attribute)
	at, err := ber.ParseGeneralizedTime([]byte(text))
	if err != nil || at.Unix() < 0 {
		at = time.Unix(0, 0)
	}
	return at, text != ""
}

func membersOf(e *ldap.Entry) []string {
	members := slices.Clone(e.GetEqualFoldAttributeValues("member"))
	for _, dn := range e.GetEqualFoldAttributeValues("uniqueMember") {
		if strings.HasSuffix(dn, "'B") {
			dn = uniqueSuffix.ReplaceAllString(dn, "")
		}
		members = append(members, dn)
	}
	return slices.DeleteFunc(members, func(dn string) bool { return dn == "" })
}

func (t tree) hasUnknownMember(e *ldap.Entry) bool {
	return slices.ContainsFunc(membersOf(e), func(dn string) bool { return t.entryAt(dn) == "" })
}

// join takes a group. One outside the base passes on its groups' walls, and none of their grants.
func (t tree) join(e *ldap.Entry, isOutside bool) {
	own := t.principalOf(e)
	for _, dn := range membersOf(e) {
		member := t.entryAt(dn)
		unjoined, isBeyond := t.outside[member]
		switch {
		case member == "":
			t.joinUnknown(e, dn)
		case isBeyond:
			t.link(own, member, true)
			t.doubt("it has a member outside the base, through which nobody gets more than its walls", e.DN)
		default:
			t.link(own, member, isOutside)
		}
		if unjoined != nil {
			t.outside[member] = nil
			t.join(unjoined, true)
		}
	}
	for _, uid := range e.GetEqualFoldAttributeValues("memberUid") {
		for _, member := range t.byUID[uid] {
			t.link(own, member, isOutside)
		}
	}
	for _, member := range t.byGID[e.GetEqualFoldAttributeValue("gidNumber")] {
		t.link(own, member, isOutside)
	}
}

// joinUnknown takes a member that the server doesn't show. It says the same of a hidden entry as of a deleted one, and keeps
// the DNs of deleted accounts in their groups. So one that is named and placed as only accounts are counts as an account.
func (t tree) joinUnknown(e *ldap.Entry, dn string) {
	if hasGroups, isKnown := t.hasGroups[shapeOf(foldDN(dn))]; isKnown && !hasGroups {
		t.doubt("it has a member among the accounts that is hidden or deleted", e.DN)
		return
	}
	t.link(t.principalOf(e), connect.Own(t.source, accountsName), true)
	t.doubt("it has a member that is hidden or deleted, and may be a group, so its walls hold for everybody", e.DN)
}

func (t tree) entryAt(dn string) string {
	if principal, isExact := t.byDN[dn]; isExact {
		return principal
	}
	return t.byDN[foldDN(dn)]
}

// foldDN gives the spellings of one DN one form.
func foldDN(dn string) string {
	parsed, err := ldap.ParseDN(dn)
	if err != nil {
		return dn
	}
	return strings.ToLower(parsed.String())
}

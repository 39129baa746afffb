package directory

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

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
	byDN         map[string]string
	byUID, byGID map[string][]string
}

func (s *session) readPlain(r *reading) error {
	userAttribute := cmp.Or(s.userAttribute, "uid")
	filter := "(|(objectClass=" + strings.Join(slices.Concat(accountClasses, groupClasses), ")(objectClass=") + "))"
	entries, err := s.entries(s.base, filter, "objectClass", "entryUUID", "uid", "gidNumber", "member", "uniqueMember", "memberUid",
		"pwdAccountLockedTime", "pwdEndTime", "nsAccountLock", "shadowExpire", userAttribute)
	if err != nil {
		return err
	}
	t := tree{r, map[string]string{}, map[string][]string{}, map[string][]string{}}
	principals := make([]string, len(entries))
	for i, e := range entries {
		uuid := e.GetEqualFoldAttributeValue("entryUUID")
		if uuid == "" {
			return fmt.Errorf("%s may not read the entryUUID of %s, by which a rename is told from a newcomer", s.User, e.DN)
		}
		principals[i] = connect.Own(s.Name, uuidPrefix+strings.ToLower(uuid))
		t.add(e, principals[i], userAttribute)
	}
	for i, e := range entries {
		if !hasClass(e, accountClasses...) {
			t.join(e, principals[i])
		}
	}
	return nil
}

func (t tree) add(e *ldap.Entry, principal, userAttribute string) {
	t.byDN[e.DN], t.byDN[foldDN(e.DN)] = principal, principal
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
	const lockedForGood = "000001010000Z"
	a := account{principal: principal, dn: e.DN, name: nameOf(e, userAttribute)}
	a.isDisabled = e.GetEqualFoldAttributeValue("pwdAccountLockedTime") == lockedForGood || strings.EqualFold(e.GetEqualFoldAttributeValue("nsAccountLock"), "true")
	if day, ok := number(e, "shadowExpire"); ok && day >= 0 {
		const lastDay = 1 << 30
		a.expires = time.Unix(min(day, lastDay)*24*60*60, 0)
	}
	if text := e.GetEqualFoldAttributeValue("pwdEndTime"); text != "" {
		end, err := time.Parse("20060102150405Z0700", text)
		if a.isDisabled = a.isDisabled || err != nil; a.expires.IsZero() || end.Before(a.expires) {
			a.expires = end
		}
	}
	t.accounts = append(t.accounts, a)
}

func (t tree) join(e *ldap.Entry, own string) {
	for _, attribute := range []string{"member", "uniqueMember"} {
		for _, dn := range e.GetEqualFoldAttributeValues(attribute) {
			if strings.HasSuffix(dn, "'B") && attribute == "uniqueMember" {
				dn = uniqueSuffix.ReplaceAllString(dn, "")
			}
			if member := t.entryAt(dn); member != "" {
				t.link(own, member, false)
			} else if dn != "" {
				t.doubt("it has a member that is no account or group under the base", e.DN)
			}
		}
	}
	for _, uid := range e.GetEqualFoldAttributeValues("memberUid") {
		for _, member := range t.byUID[uid] {
			t.link(own, member, false)
		}
	}
	for _, member := range t.byGID[e.GetEqualFoldAttributeValue("gidNumber")] {
		t.link(own, member, false)
	}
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

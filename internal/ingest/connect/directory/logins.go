package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-ldap/ldap/v3"
	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/connect"
)

// A listing can't show what a hidden group is in, nor anything of an account whose memberOf is hidden. The controller can:
// tokenGroups has all the groups of one account's login. That is a search for each, so it is asked only of accounts in doubt.
// A group that the listing doesn't explain brings its walls, and no grant. See journal/asking-for-logins.md.

// mostAsked bounds each of the two kinds of search, so that a reading of a large domain still takes well under a minute.
const mostAsked = 2000

type logins struct {
	*domain
	// above has the groups that each account or group is directly in.
	above map[string][]string
	// shared has, for each hidden group, what all the logins with it have had. That includes every group that it is in.
	shared map[string]map[string]bool
}

func (d *domain) askForLogins() error {
	l := logins{domain: d, above: map[string][]string{}, shared: map[string]map[string]bool{}}
	for _, link := range d.links {
		l.above[link.member] = append(l.above[link.member], link.group)
	}
	var inHidden, bare []*account
	for i, a := range d.accounts {
		switch {
		case a.isDisabled:
		case len(d.hidden) > 0 && len(l.hiddenAmong(l.explained(a.principal))) > 0:
			inHidden = append(inHidden, &d.accounts[i])
		case d.showsNoGroups[a.principal]:
			bare = append(bare, &d.accounts[i])
		}
	}
	for _, accounts := range [][]*account{inHidden, bare} { // the first of this order are a fair sample, and a steady one
		slices.SortFunc(accounts, func(a, b *account) int {
			return cmp.Compare(xxh3.HashString(a.principal), xxh3.HashString(b.principal))
		})
	}
	if err := l.askInHidden(inHidden); err != nil {
		return err
	}
	return l.askBare(bare)
}

// askInHidden gives the accounts past mostAsked all that their hidden groups may be in.
func (l logins) askInHidden(accounts []*account) error {
	for i, a := range accounts {
		hidden := l.hiddenAmong(l.explained(a.principal))
		login := map[string]bool{}
		for _, group := range hidden {
			maps.Copy(login, l.shared[group])
		}
		if i < mostAsked || slices.ContainsFunc(hidden, func(group string) bool { return l.shared[group] == nil }) {
			var err error
			if login, err = l.loginOf(a); err != nil {
				return err
			}
			l.narrow(hidden, login)
		}
		if len(login) == 0 {
			a.isDisabled = true
			l.doubt("it is in a group that the directory doesn't show, and the connector's account may not read its tokenGroups, so its denies are unknown", a.dn)
		}
		l.wall(a, login)
	}
	return nil
}

func (l logins) narrow(hidden []string, login map[string]bool) {
	for _, group := range hidden {
		switch {
		case !login[group]:
		case l.shared[group] == nil:
			l.shared[group] = maps.Clone(login)
		default:
			maps.DeleteFunc(l.shared[group], func(other string, _ bool) bool { return !login[other] })
		}
	}
}

// askBare goes on past mostAsked only if the listing has missed something of one of those.
func (l logins) askBare(accounts []*account) error {
	anyMissed := false
	for i := 0; i < len(accounts) && (i < mostAsked || anyMissed); i++ {
		login, err := l.loginOf(accounts[i])
		if err != nil {
			return err
		}
		anyMissed = l.wall(accounts[i], login) || anyMissed
	}
	return nil
}

// explained returns the groups that the listing has an account in.
func (l logins) explained(principal string) map[string]bool {
	found := map[string]bool{principal: true}
	for queue := []string{principal}; len(queue) > 0; queue = queue[1:] {
		for _, group := range l.above[queue[0]] {
			if !found[group] {
				found[group], queue = true, append(queue, group)
			}
		}
	}
	return found
}

func (l logins) hiddenAmong(groups map[string]bool) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(groups)), func(group string) bool { return !l.hidden[group] })
}

// loginOf returns the domain's own groups in an account's login. It is empty if the controller doesn't tell.
func (l logins) loginOf(a *account) (map[string]bool, error) {
	result, err := l.conn.Search(&ldap.SearchRequest{BaseDN: "<SID=" + strings.TrimPrefix(a.principal, connect.Principal("")) + ">", Filter: anything, Attributes: []string{"tokenGroups"}})
	if ldap.IsErrorAnyOf(err, ldap.LDAPResultNoSuchObject, ldap.LDAPResultOperationsError, ldap.LDAPResultUnavailable) {
		return nil, nil // it has just been deleted, or the controller has no global catalog to ask
	} else if err != nil {
		return nil, fmt.Errorf("reading the groups of %s: %s", a.dn, explain(err))
	}
	login := map[string]bool{}
	for _, e := range result.Entries {
		for _, raw := range e.GetEqualFoldAttributeValues("tokenGroups") {
			if sid := sidText(raw); l.has(sid) {
				login[connect.Principal(sid)] = true
			}
		}
	}
	return login, nil
}

// wall reports whether the listing has missed any of a login's groups.
func (l logins) wall(a *account, login map[string]bool) (anyMissed bool) {
	explained := l.explained(a.principal)
	for group := range login {
		if !explained[group] {
			l.link(group, a.principal, true)
			anyMissed = true
		}
	}
	if anyMissed && len(l.hiddenAmong(explained)) == 0 {
		l.doubt(doubtHiddenGroup, a.dn)
	}
	return anyMissed
}

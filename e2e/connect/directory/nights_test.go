//go:build samba

package directory

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-ldap/ldap/v3"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

// A firm changes its directory at random, and takes the server's word for each account's groups and whether it may log in.
type firm struct {
	*site
	domain *sambatest.Domain
	random *rand.Rand
	prefix string
	// users has the accounts by their CNs, and groups the SIDs.
	users  map[string]*user
	groups map[string]string
	// names has every name that an account has had.
	names []string
}

type user struct {
	name, sid string
	// walled has the files that people have closed to the account. An empty one stands for all.
	walled map[string]bool
	// revoked says that a person has taken it out of a group, after which it may read less than the server allows.
	revoked bool
}

func pick[V any](f *firm, from map[string]V) string {
	keys := slices.Sorted(maps.Keys(from))
	return keys[f.random.IntN(len(keys))]
}

func (f *firm) newName() string {
	f.names = append(f.names, fmt.Sprint(f.prefix, "u", len(f.names)))
	return f.names[len(f.names)-1]
}

func (f *firm) hire(name string) {
	cn := f.newName()
	f.users[cn] = &user{name: cn, sid: f.domain.AddUser(cn), walled: map[string]bool{}}
	f.rename(cn, name)
}

func (f *firm) rename(cn, name string) {
	replace(f.t, f.domain.LDAP, sambatest.DN(cn), "sAMAccountName", name)
	f.users[cn].name = name
}

// try makes a change that the server may refuse, as it does a primary group that the account isn't in.
func (f *firm) try(cn string, edit func(*ldap.ModifyRequest)) (isMade bool) {
	req := ldap.NewModifyRequest(sambatest.DN(cn), nil)
	edit(req)
	err := f.domain.LDAP.Modify(req)
	if err == nil {
		f.t.Log(cn, req.Changes)
	}
	return err == nil
}

func (f *firm) change() {
	cn, group := pick(f, f.users), pick(f, f.groups)
	set := func(cn, attribute string, values ...string) {
		f.try(cn, func(req *ldap.ModifyRequest) { req.Replace(attribute, []string{values[f.random.IntN(len(values))]}) })
	}
	toggle := func(member string) {
		dn := []string{sambatest.DN(member)}
		if !f.try(group, func(req *ldap.ModifyRequest) { req.Delete("member", dn) }) {
			f.try(group, func(req *ldap.ModifyRequest) { req.Add("member", dn) })
		}
	}
	switch f.random.IntN(20) {
	case 0:
		set(cn, "userAccountControl", "512", "512", "514")
	case 1:
		set(cn, "accountExpires", "0", "9223372036854775807", "130000000000000000", "160000000000000000")
	case 2:
		f.rename(cn, f.newName())
	case 3: // a newcomer gets a leaver's name, and so what people have closed to it
		if leaver := f.users[cn]; len(leaver.walled) == 0 && !leaver.revoked {
			require.NoError(f.t, f.domain.LDAP.Del(ldap.NewDelRequest(sambatest.DN(cn), nil)))
			delete(f.users, cn)
			f.hire(leaver.name)
		}
	case 4:
		set(group, "groupType", "2", "-2147483646", "-2147483646")
	case 5, 6:
		set(cn, "primaryGroupID", f.groups[group][len(sambatest.SID)+1:], "513")
	case 7:
		set(group, "sAMAccountName", fmt.Sprint(f.prefix, "g", f.random.Int32()))
	case 8, 9, 10:
		toggle(pick(f, f.groups))
	default:
		toggle(cn)
	}
}

// restrict is for a time when Picket has the accounts' present names.
func (f *firm) restrict(night int) {
	u, group := f.users[slices.Sorted(maps.Keys(f.users))[night%2]], pick(f, f.groups)
	switch night % 3 {
	case 0:
		f.picket("grant", "--allow-unknown", "doc:deny-"+group, "blocked", "user:"+u.name)
		u.walled["deny-"+group] = true
	case 1:
		r := &picketv1.Relationship{Object: connect.Principal(f.groups[group]), Relation: "member", Subject: connect.Principal(u.sid)}
		_, err := f.client.WritePermissions(f.t.Context(), &picketv1.WritePermissionsRequest{
			Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_Remove{Remove: r}}}, AllowUnknown: true, KeepWalls: true,
		})
		require.NoError(f.t, err)
		u.revoked = true
	case 2:
		if night > 6 && night%2 == 0 {
			f.picket("suspend", "user:"+u.name)
			u.walled[""] = true
		}
	}
}

// opens returns the files that the server and people let each name read.
func (f *firm) opens() map[[2]string]bool {
	opens := map[[2]string]bool{}
	for cn, u := range f.users {
		conn, err := f.domain.Login(cn)
		if err != nil {
			require.True(f.t, ldap.IsErrorWithCode(err, ldap.LDAPResultInvalidCredentials), err)
			continue
		}
		found, err := conn.Search(&ldap.SearchRequest{Filter: "(objectClass=*)", Attributes: []string{"tokenGroups"}})
		require.NoError(f.t, err)
		require.NoError(f.t, conn.Close())
		for group, sid := range f.groups {
			isIn := slices.ContainsFunc(found.Entries[0].GetRawAttributeValues("tokenGroups"), func(raw []byte) bool {
				return len(raw) == 28 && sid == fmt.Sprint(sambatest.SID, "-", binary.LittleEndian.Uint32(raw[24:]))
			})
			file := map[bool]string{true: "allow-", false: "deny-"}[isIn] + group
			opens[[2]string{u.name, file}] = !u.walled[file] && !u.walled[""]
		}
	}
	return opens
}

// differences lists who reads more than they may, and with isExact who reads less.
func (f *firm) differences(opens map[[2]string]bool, isExact bool) (found []string) {
	for _, name := range f.names {
		mayReadLess := !isExact || slices.ContainsFunc(slices.Collect(maps.Values(f.users)), func(u *user) bool { return u.name == name && u.revoked })
		for group := range f.groups {
			for _, file := range []string{"allow-" + group, "deny-" + group} {
				if may, does := opens[[2]string{name, file}], f.reads(name, file); does && !may || may && !does && !mayReadLess {
					found = append(found, fmt.Sprint(name, " ", file, " ", does))
				}
			}
		}
	}
	return found
}

// Each night the directory changes, and a person restricts somebody. Some nights have a connector that runs meanwhile
// and is killed. Halfway the cluster is lost, and restored from a backup that is some nights old; at the end it is
// restored again, and caught up from the lost one's disks.
func runNights(s *site, d *sambatest.Domain, seed uint64) {
	f := &firm{site: s, domain: d, random: rand.New(rand.NewPCG(seed, 0)), prefix: fmt.Sprint("s", seed), users: map[string]*user{}, groups: map[string]string{}}
	for i := range 4 {
		group := fmt.Sprint(f.prefix, "g", i)
		f.groups[group] = d.AddGroup(group)
		s.put("allow-"+group, "viewer", connect.Everyone, "requires", connect.Principal(f.groups[group]))
		s.put("deny-"+group, "viewer", connect.Everyone, "blocked", connect.Principal(f.groups[group]))
	}
	for range 5 {
		f.hire(f.newName())
	}
	backup, served := filepath.Join(s.t.TempDir(), "backup"), 0
	restore := func(catchesUp bool) {
		old := s.cluster
		old.Kill(old.All()...)
		s.cluster = rig.Start(s.t, smallest)
		s.picket("restore", backup)
		if catchesUp {
			s.picket("catch-up", filepath.Join(old.Dir, "data"))
		}
		s.picket("release", "--accept-gap")
		s.cluster.WaitReady()
		s.use(s.cluster)
		require.NoError(s.t, os.RemoveAll(backup))
	}
	for night := range 14 {
		s.t.Log("night", night)
		kill := func() {}
		if night%3 > 0 {
			kill = s.follow()
		}
		for range 10 {
			f.change()
		}
		opens := f.opens()
		if night%3 == 1 {
			rig.Eventually(s.t, "the connector has followed", func() bool { return len(f.differences(opens, true)) == 0 })
		}
		time.Sleep(time.Duration(f.random.IntN(30)) * time.Millisecond) // only varies where the kill falls
		if kill(); night == 6 {
			restore(false)
		}
		s.pass()
		require.Empty(s.t, f.differences(opens, true), "night %d", night)
		for pair, may := range opens {
			if may && strings.HasPrefix(pair[1], "allow") {
				served++
			}
		}
		if night < 4 || night > 5 { // a restore without a catch-up would lose it
			f.restrict(night)
		}
		if night == 3 || night == 9 {
			s.picket("backup", backup)
		}
	}
	require.NotZero(s.t, served)
	restore(true)
	opens := f.opens()
	require.Empty(s.t, f.differences(opens, false))
	s.t.Log(s.pass().ClosedMore)
	require.Empty(s.t, f.differences(opens, false))
	f.hire(f.newName())
	s.pass()
	require.True(s.t, s.reads(f.names[len(f.names)-2], "deny-"+pick(f, f.groups)), "the source is served again")
}

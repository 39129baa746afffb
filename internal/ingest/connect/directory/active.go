package directory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-ldap/ldap/v3"

	"larkmoor.example/picket/internal/ingest/connect"
)

const (
	activeDirectoryOID = "1.2.840.113556.1.4.800"

	accountDisabled = 0x2
	normalAccount   = 0x200
	securityEnabled = 0x80000000
	domainLocal     = 0x4

	// These are a trust's directions, and its attribute for selective authentication (MS-ADTS 6.1.6.7).
	inbound, outbound, crossOrganization = 0x1, 0x2, 0x10
)

var activeControls = []ldap.Control{
	// Domain scope: no referrals to the forest's other partitions, which have none of this domain's accounts or groups.
	ldap.NewControlString("1.2.840.113556.1.4.1339", true, ""),
	// Extended DNs, as text: each member comes with its SID, so no rename during the reading can part it from its group.
	ldap.NewControlString("1.2.840.113556.1.4.529", true, "\x30\x03\x02\x01\x01"),
}

// inEveryToken has Everyone, Network, Authenticated Users and This Organization.
var inEveryToken = []string{"S-1-1-0", "S-1-5-2", "S-1-5-11", "S-1-5-15"}

// A domain joins the entries of an Active Directory by their SIDs.
type domain struct {
	*session
	*reading
	// used says, for each entry that was read, whether it is an account under the base or a security group.
	used map[string]bool
	// primary has the accounts' primary groups. Samba puts one in its holder's token even if it is a distribution list.
	primary map[string]bool
	// isTrusted says that another domain's servers may admit this one's accounts. partners has all that it shares a trust with.
	isTrusted bool
	partners  []string
	// hidden has the groups that something is in, and that weren't read. showsNoGroups has the accounts without any memberOf.
	hidden, showsNoGroups map[string]bool
}

// readActive reads the whole domain, whatever the base: a group anywhere in it may be denied a file.
func (s *session) readActive(r *reading, top string) error {
	s.controls = activeControls
	base, err := s.entry(s.base, "1.1")
	if err != nil {
		return err
	}
	root, err := s.entry(top, "objectSid")
	if err != nil {
		return err
	}
	if r.domain = sidText(root.GetEqualFoldAttributeValue("objectSid")); r.domain == "" {
		return fmt.Errorf("%s may not read the SID of %s", s.User, top)
	}
	userAttribute := cmp.Or(s.userAttribute, "sAMAccountName")
	entries, err := s.entries(top, "(|(objectClass=user)(objectClass=group)(objectClass=trustedDomain))",
		"trustDirection", "trustAttributes", "securityIdentifier",
		"objectSid", "sIDHistory", "member", "memberOf", "groupType", "userAccountControl", "accountExpires", "primaryGroupID", userAttribute)
	if err != nil {
		return err
	}
	baseDN, err := ldap.ParseDN(plainDN(base.DN))
	if err != nil {
		return err
	}
	return s.joinDomain(r, entries, baseDN, userAttribute)
}

func (s *session) joinDomain(r *reading, entries []*ldap.Entry, base *ldap.DN, userAttribute string) error {
	d := domain{session: s, reading: r, used: map[string]bool{}, primary: map[string]bool{}, hidden: map[string]bool{}, showsNoGroups: map[string]bool{}}
	for _, e := range entries {
		d.add(e, base, userAttribute)
		d.addTrust(e)
	}
	for _, e := range entries {
		if err := d.join(e); err != nil {
			return err
		}
	}
	return d.askForLogins()
}

const doubtTrust = "a share admits another domain's accounts only by its own domain's direct trust, without selective authentication, " +
	"and not by their domain-local groups or SID history"

func (d *domain) addTrust(e *ldap.Entry) {
	direction, isTrust := number(e, "trustDirection")
	if !isTrust {
		return
	}
	d.doubt(doubtTrust, plainDN(e.DN))
	d.isTrusted = d.isTrusted || direction&inbound != 0
	attributes, areShown := number(e, "trustAttributes")
	other := sidText(e.GetEqualFoldAttributeValue("securityIdentifier"))
	if other == "" {
		return
	}
	d.partners = append(d.partners, other)
	if direction&inbound != 0 {
		d.link(connect.Visitors(d.domain, other), connect.Principal(d.domain), false)
	}
	if direction&outbound != 0 && areShown && attributes&crossOrganization == 0 {
		d.link(connect.Own(d.Name, trustedName), connect.Visitors(other, d.domain), false) // either side may end a trust
		d.trusted = append(d.trusted, other)
	}
}

func (d *domain) has(sid string) bool { return strings.HasPrefix(sid, d.domain+"-") }

func number(e *ldap.Entry, attribute string) (int64, bool) {
	n, err := strconv.ParseInt(e.GetEqualFoldAttributeValue(attribute), 10, 64)
	return n, err == nil
}

func (d *domain) add(e *ldap.Entry, base *ldap.DN, userAttribute string) {
	sid, dn := sidText(e.GetEqualFoldAttributeValue("objectSid")), plainDN(e.DN)
	if !d.has(sid) { // a built-in group is the controller's own, and in no token at a file server
		return
	}
	if kind, isGroup := number(e, "groupType"); isGroup {
		if d.used[sid] = kind&securityEnabled != 0; d.used[sid] {
			d.groups = append(d.groups, group{connect.Principal(sid), dn})
		}
		return
	}
	flags, hasFlags := number(e, "userAccountControl")
	expires, hasExpiry := number(e, "accountExpires")
	primary, hasGroup := number(e, "primaryGroupID")
	if !hasFlags || !hasExpiry || !hasGroup {
		d.doubt("the directory doesn't show whether it is enabled, or what it is", dn)
		return
	}
	parsed, err := ldap.ParseDN(dn)
	if d.used[sid] = flags&normalAccount != 0 && err == nil && (base.AncestorOfFold(parsed) || base.EqualFold(parsed)); d.used[sid] {
		d.primary[fmt.Sprint(d.domain, "-", primary)] = true
		d.accounts = append(d.accounts, account{connect.Principal(sid), dn, nameOf(e, userAttribute), flags&accountDisabled != 0, expiry(expires)})
	}
}

// expiry takes tenths of microseconds since 1601.
func expiry(ticks int64) time.Time {
	const perSecond, secondsBefore1970 = 10_000_000, 11_644_473_600
	if ticks == 0 || ticks == math.MaxInt64 {
		return time.Time{}
	}
	return time.Unix(ticks/perSecond-secondsBefore1970, 0)
}

// join reads an entry's memberships from both ends, since the connector's account may be unable to see a group or its members.
func (d *domain) join(e *ldap.Entry) error {
	sid, dn := sidText(e.GetEqualFoldAttributeValue("objectSid")), plainDN(e.DN)
	if !d.used[sid] && !d.primary[sid] {
		return nil
	}
	own := connect.Principal(sid)
	if kind, _ := number(e, "groupType"); d.isTrusted && kind&domainLocal == 0 {
		d.link(connect.Abroad(sid), own, false)
	}
	for _, earlier := range e.GetEqualFoldAttributeValues("sIDHistory") {
		if earlier := sidText(earlier); strings.HasPrefix(earlier, "S-1-5-21-") && strings.Count(earlier, "-") == 7 {
			via := connect.Own(d.Name, "history:"+earlier) // tells the row from those of that SID's own domain
			d.link(connect.Principal(earlier), via, true)  // nor does it bring the grants of that SID's groups
			d.link(connect.History(d.domain, earlier), via, !d.isWindows)
			d.link(via, own, false)
			if !d.isWindows {
				d.doubt("it has a SID history, which only Windows puts in a login, and gets only the denies of that", dn)
			}
		}
	}
	groups, err := d.values(e, "memberOf")
	if err != nil {
		return err
	}
	for i, group := range groups {
		groups[i] = sidIn(group)
	}
	if rid, isAccount := number(e, "primaryGroupID"); isAccount {
		d.showsNoGroups[own] = len(groups) == 0
		primary := fmt.Sprint(d.domain, "-", rid)
		if _, isKnown := d.used[primary]; isKnown {
			d.link(connect.Principal(primary), own, false)
		} else {
			groups = append(groups, primary)
		}
	}
	for _, group := range groups {
		if isUsed, isKnown := d.used[group]; isUsed {
			d.link(connect.Principal(group), own, false)
		} else if !isKnown && d.has(group) {
			d.link(connect.Principal(group), own, true)
			d.hidden[connect.Principal(group)] = true
			d.doubt(doubtHiddenGroup, dn)
		}
	}
	if !d.used[sid] {
		return nil
	}
	return d.joinMembers(e, own)
}

const doubtHiddenGroup = "it is in a group that the directory doesn't show, and gets only that group's denies"

func (d *domain) joinMembers(e *ldap.Entry, own string) error {
	members, err := d.values(e, "member")
	for _, dn := range members {
		member := sidIn(dn)
		switch isUsed, isKnown := d.used[member]; {
		case isUsed:
			d.link(own, connect.Principal(member), false)
		case isKnown || member == "": // a computer, a distribution list or a contact
		case slices.Contains(inEveryToken, member):
			d.wallEverybody(own)
			d.doubt("it has Everyone or the like as a member, which no login shows, so everybody gets its denies and walls, and none of its grants", plainDN(e.DN))
		case strings.HasPrefix(member, "S-1-5-21-") && !d.has(member) && strings.Contains(strings.ToLower(dn), ",cn=foreignsecurityprincipals,"):
			d.link(own, connect.Principal(member), true) // another forest's group has none of this domain's accounts
			d.doubt("it has a member of another domain, who gets its denies and walls, and none of its grants", plainDN(e.DN))
		default:
			d.wallEverybody(own)
			d.link(own, connect.Principal(member), true)
			d.doubt("it has a member that is hidden or elsewhere in the forest, and may be a group, so its denies and walls hold for everybody", plainDN(e.DN))
		}
	}
	return err
}

// wallEverybody is for a group that anybody may be in, also from across a trust.
func (d *domain) wallEverybody(group string) {
	for _, domain := range append([]string{d.domain}, d.partners...) {
		d.link(group, connect.Principal(domain), true)
	}
}

// plainDN takes the parts <GUID=…>; and <SID=…>; off an extended DN.
func plainDN(dn string) string {
	for strings.HasPrefix(dn, "<") {
		_, dn, _ = strings.Cut(dn, ">;")
	}
	return dn
}

// sidIn returns the SID of an extended DN, or "".
func sidIn(dn string) string {
	_, rest, _ := strings.Cut(dn[:len(dn)-len(plainDN(dn))], "<SID=")
	sid, _, _ := strings.Cut(rest, ">")
	return sid
}

// sidText spells a binary SID, and returns "" for anything else.
func sidText(raw string) string {
	const header = 8
	if len(raw) < header || raw[0] != 1 || len(raw) != header+4*int(raw[1]) {
		return ""
	}
	text := strconv.AppendUint([]byte("S-1-"), binary.BigEndian.Uint64([]byte(raw))&(1<<48-1), 10)
	for part := range slices.Chunk([]byte(raw[header:]), 4) {
		text = strconv.AppendUint(append(text, '-'), uint64(binary.LittleEndian.Uint32(part)), 10)
	}
	return string(text)
}

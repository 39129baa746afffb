package connect

import "larkmoor.example/picket/internal/schema/keys"

// A share knows only SIDs, and a directory says who is in each. These names are where the two meet.
// See journal/naming-a-sources-principals.md.

// Everyone holds the enabled accounts of every directory that is fresh, and nobody else.
const Everyone = keys.SIDGroupPrefix + "S-1-1-0"

// Principal returns the group that stands for a SID, such as "S-1-5-21-1-2-3-1104". A user's own SID is a group of one.
// A domain's SID holds the enabled accounts whose groups in that domain are all known.
func Principal(sid string) string { return keys.SIDGroupPrefix + sid }

// Abroad returns the group that holds a SID at the servers of other domains. A domain-local group has none, since
// it is in no login there (MS-KILE 3.3.5.7.3). Nor has any SID of a domain that no other trusts.
func Abroad(sid string) string { return Principal("abroad:" + sid) }

// Trusted returns the enabled accounts of the other domains that may log in to every server of a domain,
// for as long as that domain's own directory is fresh.
func Trusted(domainSID string) string { return keys.TrustedGroupPrefix + domainSID }

// Visitors returns the enabled accounts of one domain, for as long as that shows a trust by which they may log in to another.
func Visitors(homeSID, hostSID string) string { return Abroad(homeSID + "-at-" + hostSID) }

// History returns those of a domain who have an earlier SID in their history. A trust may filter it (MS-PAC 4.1.2.2),
// so that grants only at the same domain's servers. It brings the earlier SID's denies everywhere.
func History(domainSID, earlier string) string {
	return Principal("history:" + domainSID + ":" + earlier)
}

// Lease returns the group whose one membership ends when the source has not been read for its MaxLag.
func Lease(source string) string { return keys.ConnectGroupPrefix + source }

// Own returns the name of a group that a source has made for its own use.
func Own(source, name string) string { return Lease(source) + ":" + name }

// KeepOutPrefix begins the groups that directories wall off from a share which has yet to be read after a change of members.
// Such a wall is one of the share's gates, by its name, and the share takes it down.
func KeepOutPrefix(share string) string { return Own(share, "any:unread:") }

// DomainMark returns a group that only a directory names, once it has read that domain. A share asks whether the name is
// known, in order to list the entries that nobody can explain. No access depends on that answer.
func DomainMark(domainSID string) string { return Principal(domainSID) + ":read" }

// RuleSource is the one source of every share's walls and every directory's memberships. Whoever leaves a group keeps the
// walls that any other source has set against it. So under two names, a deny would outlast the membership that it came by.
const RuleSource = keys.ConnectSource

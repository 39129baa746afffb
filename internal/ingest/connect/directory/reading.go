package directory

import "time"

// A reading is a whole directory. It names accounts and groups by the groups that stand for them in the cluster.
type reading struct {
	// domain is the SID of an Active Directory, and empty for another kind.
	domain string
	// settings has those that decide which accounts there are, and their names.
	settings string
	// version, if it is set, changes whenever anything in the directory does.
	version string
	began   time.Time

	accounts []account
	groups   []group
	links    []link
	// trusted has the SIDs of the other domains whose accounts this one's servers admit.
	trusted []string
	// doubts has, by the reason, what the reading couldn't settle.
	doubts map[string][]string
}

type account struct {
	principal, dn string
	// name is the id that searches use.
	name       string
	isDisabled bool
	// expires is zero if it never does.
	expires time.Time
}

type group struct{ principal, dn string }

// A link is a membership. One that is unsure brings its group's walls, and no grant.
type link struct {
	row
	isUnsure bool
}

func (r *reading) link(group, member string, isUnsure bool) {
	r.links = append(r.links, link{row{group, member}, isUnsure})
}

func (r *reading) doubt(reason, dn string) {
	if r.doubts == nil {
		r.doubts = map[string][]string{}
	}
	if known := r.doubts[reason]; len(known) == 0 || known[len(known)-1] != dn {
		r.doubts[reason] = append(known, dn)
	}
}

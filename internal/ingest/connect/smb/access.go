package smb

import (
	"slices"
	"strings"
)

// Windows goes through a list in order. An entry that names one of the user's SIDs grants some bits, or refuses the whole
// request if it denies a bit that is not granted yet (MS-DTYP 2.5.3.2). Picket can say only "any of these, and none of those".
// That is exact if the denies come first, and each reader has all the bits by one SID. Otherwise it admits fewer.

// A right is the bits that a request asks for. Nobody has it without its main bit.
type right struct{ bits, main, generic uint32 }

const (
	readData       = 0x00000001
	traverse       = 0x00000020
	readControl    = 0x00020000
	fileRead       = 0x00120089
	genericAll     = 0x10000000
	genericExecute = 0x20000000
	genericAny     = 0xF0000000
	noReadUp       = 0x2
)

var (
	// toRead is what a program asks for when it opens a file to read it. Every generic right has some of that.
	toRead     = right{fileRead, readData, genericAny}
	toTraverse = right{traverse, traverse, genericAll | genericExecute}
)

const (
	everyone    = "S-1-1-0"
	ownerRights = "S-1-3-4"
)

// An audience is those who have any SID of allowed, and none of denied.
type audience struct {
	allowed, denied []string
	// doubts say why the server may admit others too.
	doubts []string
}

const (
	doubtOrder     = "its rules let somebody in before they deny a group, and Picket keeps out all of that group"
	doubtPartial   = "its rules allow or deny only a part of the right to read"
	doubtCondition = "its rules have a condition, which only the server can judge"
	doubtUnknown   = "its rules have a kind of entry that Picket doesn't know"
	doubtUnix      = "its rules name somebody without letting them in, whom Samba may then refuse; if the server is Windows, pass --windows"
	doubtUnixOrder = "its rules are not plain denies followed by plain allows, and Samba may then go by earlier rules; if the server is Windows, pass --windows"
	doubtUnixOwner = "its rules let a group in as the owner, which Samba doesn't honour; if the server is Windows, pass --windows"
	doubtUnixNamed = "its rules deny a group and allow somebody by name, whom Samba refuses if they were in that group when the rules were set; " +
		"allow them by a group, or if the server is Windows, pass --windows"
	doubtPolicy = "it has an integrity label or a central access policy, which only the server can judge"
)

// inLogin returns what a SID stands for in the login of an account over the network: everyone, itself, or "" if it is in none.
func inLogin(sid string) string {
	switch sid {
	case "S-1-5-2", "S-1-5-11": // Network, and Authenticated Users
		return everyone
	case "S-1-0-0", "S-1-2-0", "S-1-2-1", "S-1-5-1", "S-1-5-3", "S-1-5-4", "S-1-5-6", "S-1-5-7", "S-1-5-13", "S-1-5-14", // other ways to log in
		"S-1-3-0", "S-1-3-1", // the creator and their group, which only inheritance fills in
		"S-1-5-18", "S-1-5-19", "S-1-5-20": // the system and its services
		return ""
	}
	if strings.HasPrefix(sid, "S-1-5-80-") || strings.HasPrefix(sid, "S-1-15-") { // services and packaged programs
		return ""
	}
	return sid
}

// A sidKind is what the server says that a SID is.
type sidKind uint8

const (
	unknownKind sidKind = iota
	userKind
	groupKind
)

// A unixList stands for the list that Samba keeps on its disk beside a descriptor, and that must admit a reader too.
// It tells users from groups, since that list does.
type unixList func(sid string) sidKind

// audience goes by the descriptor alone if kindOf is nil. Otherwise it also leaves out those whom Samba's disk may refuse.
func (d descriptor) audience(r right, kindOf unixList) audience {
	if slices.ContainsFunc(d.sacl, func(e ace) bool {
		return e.flags&inheritOnly == 0 && (e.kind == centralPolicy || e.kind == mandatoryLabel && e.mask&noReadUp != 0)
	}) {
		return audience{doubts: []string{doubtPolicy}}
	}
	if !d.hasDACL {
		return audience{allowed: []string{everyone}}
	}
	list := slices.DeleteFunc(slices.Clone(d.dacl), func(e ace) bool { return e.flags&inheritOnly != 0 })
	c := check{right: r, granted: map[string]uint32{}}
	if owner := inLogin(d.owner); owner != "" && !slices.ContainsFunc(list, func(e ace) bool { return e.sid == ownerRights }) {
		c.granted[owner] = readControl & r.bits
	}
	for _, e := range list {
		if e.sid == ownerRights {
			e.sid = d.owner
			if kindOf != nil && e.kind == allow && e.mask&r.bits != 0 && kindOf(d.owner) != userKind {
				c.doubt(doubtUnixOwner)
				continue
			}
		}
		if !c.take(e) {
			break
		}
	}
	for sid, bits := range c.granted {
		if bits&r.main != 0 && !c.admits(sid) {
			c.doubt(doubtPartial)
		}
	}
	if kindOf != nil && len(c.allowed) > 0 {
		if !isPlain(d.dacl) {
			return audience{doubts: []string{doubtUnixOrder}}
		}
		c.refuseNamedUsers(list, kindOf)
		c.narrowAsUnix(list)
	}
	slices.Sort(c.allowed)
	return c.audience
}

// isPlain is true of denies that allows follow. For any other descriptor Samba makes no Unix list, and its disk goes on by the
// list before, which no call tells.
func isPlain(list []ace) bool {
	for len(list) > 0 && list[0].kind == deny {
		list = list[1:]
	}
	return !slices.ContainsFunc(list, func(e ace) bool { return e.kind != allow })
}

// refuseNamedUsers allows for Samba's way with a group's deny. It takes those rights from the Unix entry of each user who is in
// the group when the rules are set. That entry outlasts the membership, and takes the place of all the user's groups.
func (c *check) refuseNamedUsers(list []ace, kindOf unixList) {
	if !slices.ContainsFunc(c.denied, func(sid string) bool { return kindOf(sid) != userKind }) {
		return
	}
	for _, e := range list {
		if e.kind == allow && domainOf(e.sid) != "" && !slices.Contains(c.denied, e.sid) && kindOf(e.sid) != groupKind {
			c.denied = append(c.denied, e.sid)
			c.doubt(doubtUnixNamed)
		}
	}
}

// narrowAsUnix allows for a Unix entry of a user or group, which takes the place of the wider ones even if it was only about writing.
func (c *check) narrowAsUnix(list []ace) {
	for _, e := range list {
		sid := inLogin(e.sid)
		isDisplaced := sid != everyone && !slices.ContainsFunc(list, func(own ace) bool {
			return own.sid == e.sid && own.kind == allow && own.mask&c.right.bits == c.right.bits
		})
		if sid != "" && sid != ownerRights && isDisplaced && !slices.Contains(c.denied, sid) {
			c.denied = append(c.denied, sid)
			c.doubt(doubtUnix)
		}
	}
}

// A check is an audience in the making.
type check struct {
	audience
	right right
	// granted has the bits that each SID has been given so far.
	granted map[string]uint32
	// pending has the denies that no allow has followed yet, and their doubts. Until then they refuse nobody who would get in.
	pending audience
}

func (a *audience) doubt(reasons ...string) {
	for _, reason := range reasons {
		if !slices.Contains(a.doubts, reason) {
			a.doubts = append(a.doubts, reason)
		}
	}
}

func (a *audience) admits(sid string) bool {
	return slices.Contains(a.allowed, sid) || slices.Contains(a.allowed, everyone)
}

// take reports whether later entries can still let anybody in.
func (c *check) take(e ace) bool {
	if e.sid == "" {
		c.doubt(doubtUnknown)
		return false
	}
	sid := inLogin(e.sid)
	if sid == "" || e.mask&(c.right.bits|c.right.generic) == 0 || c.admits(sid) {
		return true
	}
	switch e.kind {
	case allow:
		c.grant(sid, e.mask)
	case allowIf:
		c.doubt(doubtCondition)
	default:
		if e.kind == deny && sid == everyone && e.mask&c.right.main != 0 {
			return false
		}
		c.refuse(sid, e)
	}
	return true
}

func (c *check) grant(sid string, mask uint32) {
	c.granted[sid] |= mask & c.right.bits
	if mask&c.right.generic != 0 { // a server spells these out when it stores a descriptor, and its check passes over them
		c.doubt(doubtPartial)
	}
	for sid, bits := range c.granted {
		if bits|c.granted[everyone] == c.right.bits && !slices.Contains(c.allowed, sid) {
			c.allowed, c.denied = append(c.allowed, sid), append(c.denied, c.pending.denied...)
			c.doubt(c.pending.doubts...)
			c.pending = audience{}
		}
	}
}

func (c *check) refuse(sid string, e ace) {
	c.pending.denied = append(c.pending.denied, sid)
	switch {
	case e.kind == denyIf:
		c.pending.doubt(doubtCondition)
	case e.mask&c.right.main == 0:
		c.pending.doubt(doubtPartial)
	}
	for _, bits := range c.granted {
		if bits&c.right.main != 0 {
			c.pending.doubt(doubtOrder)
		}
	}
}

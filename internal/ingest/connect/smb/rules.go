package smb

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/connect/filetree"
)

// A judge turns descriptors into rules, once for each that differs. It is for one walk, and safe for concurrent use.
type judge struct {
	source string
	// hasUnixLists and checksFolders say what the server asks of a reader besides a file's descriptor.
	hasUnixLists, checksFolders bool
	// domain is the SID of the server's own, or empty if it has none.
	domain string
	mu     sync.Mutex
	known  map[judged]*verdict
	kinds  map[string]sidKind
}

type judged struct {
	raw   string
	right right
}

type verdict struct {
	audience
	filetree.Rule
}

// verdictOn returns errRules, or the error of asking the server about a SID.
func (j *judge) verdictOn(raw []byte, r right, ask func(sid string) (sidKind, error)) (*verdict, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if v := j.known[judged{string(raw), r}]; v != nil {
		return v, nil
	}
	d, err := parseDescriptor(raw)
	if err != nil {
		return nil, errRules
	}
	var kindOf unixList
	if j.hasUnixLists {
		kindOf = func(sid string) sidKind {
			if _, isKnown := j.kinds[sid]; !isKnown && err == nil && domainOf(sid) != "" {
				var kind sidKind
				if kind, err = ask(sid); err == nil {
					j.kinds[sid] = kind
				}
			}
			return j.kinds[sid]
		}
	}
	v := &verdict{audience: d.audience(r, kindOf)}
	if err != nil {
		return nil, fmt.Errorf("asking the server whether a SID is a user's: %w", err)
	}
	v.Rule = j.ruleFor(v.audience)
	j.known[judged{string(raw), r}] = v
	return v, nil
}

// shareVerdict judges the share's own rules, which have no Unix list. It takes nil for none.
func (j *judge) shareVerdict(raw []byte) (*verdict, error) {
	if raw == nil {
		return &verdict{}, nil
	}
	d, err := parseDescriptor(raw)
	a := d.audience(toRead, nil)
	return &verdict{a, j.ruleFor(a)}, err
}

// domainOf returns the SID of the domain or machine that an account or group belongs to, or "".
func domainOf(sid string) string {
	if strings.HasPrefix(sid, "S-1-5-21-") && strings.Count(sid, "-") == 7 {
		return sid[:strings.LastIndexByte(sid, '-')]
	}
	return ""
}

func (j *judge) ruleFor(a audience) (rule filetree.Rule) {
	doubt := func(unless, format string, args ...any) {
		rule.Doubts = append(rule.Doubts, filetree.Doubt{Reason: fmt.Sprintf(format, args...), Unless: unless})
	}
	for _, reason := range a.doubts {
		doubt("", "%s", reason)
	}
	doubtDomain := func(domain string) {
		doubt(connect.DomainMark(domain), "its rules name accounts of %s, and no connected directory has that domain", domain)
		if domain != j.domain {
			doubt("", "its rules name accounts of %s, which is not the server's domain, and Picket can't tell what a trust lets through", domain)
		}
	}
	if !slices.Contains(a.allowed, everyone) { // the entrance requires that much
		var groups []string
		for _, sid := range a.allowed {
			if domain := domainOf(sid); domain != "" {
				groups = append(groups, j.holders(sid)...)
				doubtDomain(domain)
			} else {
				local := connect.Own(j.source, "local:"+sid)
				groups = append(groups, local)
				doubt("", "its rules allow %s, whose members only the server knows; Picket lets in those whom you have put in %s", sid, local)
			}
		}
		rule.Gates = append(rule.Gates, filetree.Require(j.source, groups...))
	}
	for _, sid := range a.denied {
		// A wall against a group that nobody has filled would keep out nobody.
		if domain := domainOf(sid); domain != "" {
			rule.Gates = append(rule.Gates, filetree.Block(j.source, connect.Principal(sid)), filetree.Require(j.source, connect.Principal(domain)))
			doubtDomain(domain)
		} else {
			rule.Gates = append(rule.Gates, filetree.Require(j.source))
			doubt("", "its rules deny %s, which may be anybody", sid)
		}
	}
	return rule
}

// holders returns the groups of those who surely have a domain's SID in their login at the server.
func (j *judge) holders(sid string) []string {
	if domainOf(sid) == j.domain {
		return []string{connect.Principal(sid), connect.History(j.domain, sid)}
	}
	return []string{connect.Abroad(sid), connect.History(j.domain, sid)}
}

// entrance is the way to the share. Whatever its rules allow, the server takes logins only from its own domain, and those that this trusts.
func (j *judge) entrance() *way {
	if j.domain == "" {
		return &way{Rule: filetree.Rule{
			Gates:  []filetree.Gate{filetree.Require(j.source)},
			Doubts: []filetree.Doubt{{Reason: "the server is in no domain, so no directory has its accounts", Folder: "."}},
		}}
	}
	unexplained := fmt.Sprintf("the server is in %s, and no connected directory has that domain", j.domain)
	return &way{Rule: filetree.Rule{
		Gates:  []filetree.Gate{filetree.Require(j.source, connect.Principal(j.domain), connect.Trusted(j.domain))},
		Doubts: []filetree.Doubt{{Reason: unexplained, Folder: ".", Unless: connect.DomainMark(j.domain)}},
	}}
}

// A way is what the share and the folders above a file ask of its readers. It is used by one goroutine at a time.
type way struct {
	filetree.Rule
	// folders has those that not everybody may traverse.
	folders []passage
	// rules has those of the files in the folder that the way leads to.
	rules map[*verdict]*filetree.Rule
}

type passage struct {
	path string
	*verdict
}

func (w *way) then(v *verdict) filetree.Rule {
	rule := filetree.Rule{Gates: slices.Clone(w.Gates), Doubts: slices.Clone(w.Doubts)}
	for _, gate := range v.Gates {
		if !slices.Contains(rule.Gates, gate) {
			rule.Gates = append(rule.Gates, gate)
		}
	}
	return rule
}

// through goes on into a folder, or into the share.
func (w *way) through(path string, v *verdict, isFolder bool) *way {
	next := &way{Rule: w.then(v), folders: w.folders}
	for _, doubt := range v.Doubts {
		if !slices.ContainsFunc(w.Doubts, func(d filetree.Doubt) bool { return d.Reason == doubt.Reason }) {
			doubt.Folder = path
			next.Doubts = append(next.Doubts, doubt)
		}
	}
	if isFolder && len(v.Gates) > 0 && !slices.ContainsFunc(w.folders, func(p passage) bool { return slices.Equal(p.Gates, v.Gates) }) {
		next.folders = append(slices.Clone(w.folders), passage{path, v})
	}
	return next
}

const doubtTraverse = "a file below this folder may have readers who may not traverse it; Samba may refuse them, so if the server is Windows, pass --windows"

// to returns the rule of a file at the way's end.
func (w *way) to(file *verdict) *filetree.Rule {
	if rule := w.rules[file]; rule != nil {
		return rule
	}
	rule := w.then(file)
	rule.Doubts = append(rule.Doubts, file.Doubts...)
	for _, folder := range w.folders {
		isWider := slices.ContainsFunc(file.allowed, func(sid string) bool { return !folder.admits(sid) })
		if isWider || slices.ContainsFunc(folder.denied, func(sid string) bool { return !slices.Contains(file.denied, sid) }) {
			rule.Doubts = append(rule.Doubts, filetree.Doubt{Reason: doubtTraverse, Folder: folder.path})
		}
	}
	if w.rules == nil {
		w.rules = map[*verdict]*filetree.Rule{}
	}
	w.rules[file] = &rule
	return &rule
}

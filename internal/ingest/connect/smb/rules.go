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
	source    string
	isWindows bool
	mu        sync.Mutex
	known     map[judged]*verdict
}

type judged struct {
	raw   string
	right right
}

type verdict struct {
	audience
	filetree.Rule
}

func (j *judge) verdictOn(raw []byte, r right) (*verdict, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if v := j.known[judged{string(raw), r}]; v != nil {
		return v, nil
	}
	d, err := parseDescriptor(raw)
	if err != nil {
		return nil, err
	}
	v := &verdict{audience: d.audience(r, j.isWindows)}
	v.Rule = j.ruleFor(v.audience)
	j.known[judged{string(raw), r}] = v
	return v, nil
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
	const unexplained = "its rules name accounts of %s, and no connected directory has that domain"
	if !slices.Contains(a.allowed, everyone) { // the lease requires that much
		groups := make([]string, len(a.allowed))
		for i, sid := range a.allowed {
			if domain := domainOf(sid); domain != "" {
				groups[i] = connect.Principal(sid)
				doubt(connect.DomainMark(domain), unexplained, domain)
			} else {
				groups[i] = connect.Own(j.source, "local:"+sid)
				doubt("", "its rules allow %s, whose members only the server knows; Picket lets in those whom you have put in %s", sid, groups[i])
			}
		}
		rule.Gates = append(rule.Gates, filetree.Require(j.source, groups...))
	}
	for _, sid := range a.denied {
		// A wall against a group that nobody has filled would keep out nobody.
		if domain := domainOf(sid); domain != "" {
			rule.Gates = append(rule.Gates, filetree.Block(j.source, connect.Principal(sid)), filetree.Require(j.source, connect.Principal(domain)))
			doubt(connect.DomainMark(domain), unexplained, domain)
		} else {
			rule.Gates = append(rule.Gates, filetree.Require(j.source))
			doubt("", "its rules deny %s, which may be anybody", sid)
		}
	}
	return rule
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

const doubtTraverse = "a file below this folder may have readers who may not traverse it; Samba refuses them, so if the server is Windows, pass --windows"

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

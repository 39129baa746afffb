package filetree

import (
	"slices"

	"golang.org/x/text/unicode/norm"
)

// Samba shows a link as its target, and yet checks the folders above the target too. No answer tells which path is the link.
// So a file that a walk meets under several paths is served only to those whom all of them admit.

const (
	doubtTwin = "the file has another path too, as by a link, and its readers must be admitted by both"
	errTwin   = Unreadable("the file has another path too, as by a link, whose rules can't be read")
)

// joinTwins gives each such file the rules of all its paths.
func joinTwins(entries []*Entry) {
	byNumber := make(map[string][]*Entry, len(entries))
	for _, e := range entries {
		if !e.IsDir && e.Number != "" {
			byNumber[e.Number] = append(byNumber[e.Number], e)
		}
	}
	for _, rest := range byNumber {
		for len(rest) > 1 {
			// The disks of one share may each use a number. Its birth may move between two sights of a file, and so may the rest.
			first := rest[0].Stamp
			isTwin := func(e *Entry) bool { return e.Stamp.Born == first.Born || e.Stamp.isAsLong(first) }
			join(slices.DeleteFunc(slices.Clone(rest), func(e *Entry) bool { return !isTwin(e) }))
			rest = slices.DeleteFunc(rest, isTwin)
		}
	}
}

func join(twins []*Entry) {
	if len(twins) < 2 {
		return
	}
	var all gates
	var names []string
	isRefused := false
	for _, e := range twins {
		if isRefused = isRefused || e.Rule == nil; e.Rule != nil {
			all = all.with(e.Rule.Gates)
		}
		names = append(names, norm.NFC.String(e.Path))
	}
	for _, e := range twins {
		e.twins = names
		switch {
		case e.Rule == nil:
		case isRefused:
			e.Refused = errTwin
		case len(all.without(e.Rule.Gates)) > 0:
			e.Rule = &Rule{Gates: all, Doubts: append(slices.Clone(e.Rule.Doubts), Doubt{Reason: doubtTwin})}
		}
	}
}

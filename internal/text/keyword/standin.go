package keyword

import "slices"

// isMixed reports whether the query has both stand-ins and terms that were typed.
func (q *Query) isMixed() bool {
	return slices.ContainsFunc(q.Terms, func(t QueryTerm) bool { return t.standIn != q.Terms[0].standIn })
}

// hasTyped reports whether a chunk with these postings has any term that was typed.
func (q *Query) hasTyped(postings []Posting) bool {
	for i, p := range postings {
		if p != 0 && !q.Terms[i].standIn {
			return true
		}
	}
	return false
}

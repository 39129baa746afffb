package wire

import "bytes"

// PostingsProtocol is the first in which index nodes write postings 9.
const PostingsProtocol = 7

// WithheldLabels has labels by their content ids.
type WithheldLabels map[uint64]*WithheldLabel

// With adds labels, each in place of any earlier one of its content. The nil map stays nil if there are none.
func (m WithheldLabels) With(labels ...*WithheldLabel) WithheldLabels {
	if m == nil && len(labels) > 0 {
		m = WithheldLabels{}
	}
	for _, label := range labels {
		m[label.Content] = label
	}
	return m
}

// Equal reports whether two labels of one content withhold the same. Either may be nil, which withholds nothing.
func (l *WithheldLabel) Equal(other *WithheldLabel) bool {
	return l.GetTitle() == other.GetTitle() && l.GetPhrases() == other.GetPhrases() &&
		l.GetAllValues() == other.GetAllValues() && bytes.Equal(l.GetExactValues(), other.GetExactValues())
}

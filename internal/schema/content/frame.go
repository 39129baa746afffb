package content

// An index node keeps a chunk's text in memory in a form of its own, and beside it the rest of the passage:
//
//	frame = label [mark pairs (key value)...] seal:8
//
// The label has its length before it. It is empty but in one frame of each document. A passage that is made of those has
// its text as it was written (expanded.go).

// AppendFrame appends the frame of chunk i.
func (b Blob) AppendFrame(dst []byte, i int, withLabel bool) []byte {
	var label []byte
	if withLabel {
		label = b.label()
	}
	_, body, seal := b.chunk(i)
	_, text := cutBody(body)
	return append(append(appendString(dst, label), body[:len(body)-len(text)]...), seal...)
}

// A Frame is a passage without its text. It aliases its encoding.
type Frame struct {
	// Label is nil if another frame has it.
	Label, own, seal []byte
}

// ParseFrame reports false for bytes that are no frame.
func ParseFrame(b []byte) (f Frame, ok bool) {
	label, rest, ok := cutString(b)
	if !ok || len(rest) < sealSize {
		return Frame{}, false
	}
	if len(label) > 0 {
		f.Label = label
	}
	f.own, f.seal = rest[:len(rest)-sealSize], rest[len(rest)-sealSize:]
	return f, true
}

// AppendBefore appends what a passage has before its text.
func (f Frame) AppendBefore(dst []byte) []byte { return append(appendString(dst, f.Label), f.own...) }

// AppendAfter appends what a passage has after its text.
func (f Frame) AppendAfter(dst []byte) []byte { return append(dst, f.seal...) }

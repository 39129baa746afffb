package record

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// doctor spoils a sound record in one way at a time, and expects the right complaint.
func doctor(t *testing.T, sound *record, m model) {
	// The last read is the healed cluster's answer to the user "steady".
	last, first := sound.reads[len(sound.reads)-1], sound.reads[slices.IndexFunc(sound.reads, func(r read) bool { return !r.notFound })]
	explained := explanation{request: sound.explanations[0].request, answer: proto.CloneOf(sound.explanations[0].answer)}
	explained.answer.Allowed = !explained.answer.Allowed
	gone, end := sound.keys[1], sound.points[last.snapshot]
	afterwards := span{gone.revoked.end.Add(time.Nanosecond), gone.revoked.end.Add(time.Second)}

	for promise, spoil := range map[string]func(*record, *read){
		"1 saved":                  func(_ *record, r *read) { r.snapshot = first.snapshot },
		"2, 4 allowed":             func(_ *record, r *read) { r.user = users[0] },
		"4 snapshot time":          func(_ *record, r *read) { r.start = end.time.Add(time.Millisecond) },
		"7 nothing lost":           func(_ *record, r *read) { r.results = r.results[1:] },
		"7 no chunk twice":         func(_ *record, r *read) { r.results = append(r.results[:1:1], r.results...) },
		"response is in the trail": func(_ *record, r *read) { r.id += "0" },
		"trail is accurate":        func(_ *record, r *read) { r.caller = "key:another" },
		"4, 5 refusals":            func(d *record, _ *read) { d.outages = []outage{{span: span{end: time.Now()}}} },
		"6 read back":              func(d *record, _ *read) { d.listed = nil },
		"explain agrees":           func(d *record, _ *read) { d.explanations = []explanation{explained} },
		"key revoked":              func(d *record, _ *read) { d.uses = []use{{span: afterwards, key: gone, outcome: served}} },
		"key scope":                func(d *record, _ *read) { d.uses = []use{{key: sound.keys[0], call: "ListKeys", outcome: served}} },
		"backup is a closed pair":  func(d *record, _ *read) { d.backups = []backup{{at: point{revision: [2]uint64{0, end.revision[1]}}}} },
		"verify passes at the end": func(d *record, _ *read) { d.final.Responses = 0 },
	} {
		d := &record{reads: []read{last}, points: sound.points, listed: sound.listed, final: sound.final}
		d.whoSaws = sound.whoSaws[len(sound.whoSaws)-len(documents):][:1]
		judged := func() map[string][]string {
			j := newJudge(d, m)
			j.checkAnswers()
			return j.broken
		}
		require.Empty(t, judged())
		spoil(d, &d.reads[0])
		require.Contains(t, judged(), promise)
	}
}

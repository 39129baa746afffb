package queue

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/cluster/display"
)

// An overview shows this many of each question's holders, and of each holder's traces.
const overviewHeld, overviewTraces = 10, 3

var reasons = map[string]string{
	"moved_text":     "has a sentence that the giver has lost",
	"copied_text":    "has a copy of the giver's text",
	"missing_file":   "is new, and may be the giver, which has vanished",
	"old_edition":    "may be an old edition, with text that has moved to the giver",
	"new_folder":     "is a new folder with a file of the giver",
	"revoked_folder": "has left the giver, which has a standing revocation",
	"unchecked_file": "has text of the giver, whose file can't be checked",
	"old_id":         "is a new id of the giver, which was closed after the move",
	"new_id":         "is an old id of the giver, which was closed after the move",
	"doubted_text":   "has text that may have been retracted from it",
	"earlier_guess":  "was closed by a guess that recorded no giver",
	"unspecified":    "may come from the giver",
}

// Overview cuts questions down to what fits a listing of them all, and says how many holders each has lost.
func Overview(questions []Question) (moreHeld map[string]int) {
	moreHeld = map[string]int{}
	for i, q := range questions {
		moreHeld[q.Name] = max(0, len(q.Held)-overviewHeld)
		questions[i].Held = q.Held[:len(q.Held)-moreHeld[q.Name]]
		for j, held := range questions[i].Held {
			shown := min(len(held.Traces), overviewTraces)
			q.Held[j].Traces, q.Held[j].MoreTraces = held.Traces[:shown], held.MoreTraces+uint32(len(held.Traces)-shown)
			shown = min(len(held.Contents), overviewHeld)
			q.Held[j].Contents, q.Held[j].MoreContents = held.Contents[:shown], held.MoreContents+len(held.Contents)-shown
		}
	}
	return moreHeld
}

// Write prints questions for a person. Ids and sentences are quoted, so none can steer a terminal.
func Write(to io.Writer, questions []Question, moreHeld map[string]int) error {
	out := bufio.NewWriter(to)
	line := func(format string, args ...any) { fmt.Fprintf(out, format+"\n", args...) }
	for _, q := range questions {
		since := ""
		if !q.Opened.IsZero() {
			since = ", since " + q.Opened.Format(time.RFC3339)
		}
		line("%s  from %q%s", q.Name, q.Giver, since)
		for _, held := range q.Held {
			if held.Through == "" {
				line("  %q %s", held.Object, reasons[held.Reason])
			} else {
				line("  %q got it through %q, which %s", held.Object, held.Through, reasons[held.Reason])
			}
			line("    %s", strings.Join(held.effects(), "; "))
			if held.SharedName != "" {
				line("    shares the name %q", held.SharedName)
			}
			if held.SharedFolder != "" {
				line("    shares the folder %q", held.SharedFolder)
			}
			for _, trace := range held.Traces {
				line("    %s", trace)
			}
			if held.MoreTraces > 0 {
				line("    and %d more shared", held.MoreTraces)
			}
			for _, doc := range held.Contents {
				line("    contains %q", doc)
			}
			if held.MoreContents > 0 {
				line("    and %d more documents", held.MoreContents)
			}
		}
		if moreHeld[q.Name] > 0 {
			line("  and %d more held; picket review %s lists them", moreHeld[q.Name], q.Name)
		}
		line("  to answer just what is listed now, add --seen %s", q.State)
		line("")
	}
	return out.Flush()
}

func (t Trace) String() string {
	text := fmt.Sprintf("%s, in %d files", t.Hash, t.Files)
	if t.Files == 1 {
		text = strings.TrimSuffix(text, "s")
	}
	if t.Text != "" {
		text += fmt.Sprintf(": %q", t.Text)
	}
	return text
}

func (h Held) effects() []string {
	when := func(holds bool, format string, args ...any) string {
		if !holds {
			return ""
		}
		return fmt.Sprintf(format, args...)
	}
	return slices.DeleteFunc([]string{
		when(len(h.KeptOut) > 0, "keeps out %s", display.Safe(strings.Join(h.KeptOut, ", "))),
		when(len(h.Limits) > 0, "%s", display.Safe(strings.Join(h.Limits, ", "))),
		when(h.Level > 0, "needs level %d", h.Level),
		when(h.Withheld, "withheld from its folder's readers"),
		when(!h.ExpiresAt.IsZero(), "expires %s", h.ExpiresAt.Format(time.RFC3339)),
		when(h.Retracted, "retracted"),
		when(len(h.Chunks) > 0, "holds back the chunks %v", h.Chunks),
		when(h.TextHeldBack && !h.Retracted && len(h.Chunks) == 0, "holds back the giver's retracted text"),
		when(h.Waits, "not loaded"),
	}, func(effect string) bool { return effect == "" })
}

// NeedsImport reports whether any of the questions kept text out of the cluster, which only an import can bring.
func NeedsImport(questions []Question) bool {
	return slices.ContainsFunc(questions, func(q Question) bool {
		return slices.ContainsFunc(q.Held, func(h Held) bool { return h.Retracted || h.TextHeldBack || h.Waits })
	})
}

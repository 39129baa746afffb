package loading_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// A claimFeed writes editions of one document, all with the same title and values.
type claimFeed struct {
	feed
	id, title string
	ids       []string
}

const (
	diagnosis     = "The claimant Zorbek was diagnosed with severe epilepsy in March last year."
	quotedPhrase  = "Zorbek was diagnosed with severe epilepsy"
	quotedCrumb   = "Notes > diagnosed with severe epilepsy > 4"
	innocentLabel = "Home insurance schedule"
)

func (c *claimFeed) edition(texts ...string) *picketv1.Document {
	doc := document(c.id, texts...)
	doc.Title, doc.Metadata = c.title, map[string]string{"summary": quotedPhrase, "path": quotedCrumb, "kind": innocentLabel}
	return doc
}

func (c *claimFeed) move(texts ...string) {
	old := c.id
	c.id += "-new"
	doc := c.edition(texts...)
	doc.MovedFrom, doc.MovedAt = []string{old}, timestamppb.New(time.Date(2020, 1, len(c.ids), 0, 0, 0, 0, time.UTC))
	c.ids = append(c.ids, c.id)
	c.load(doc)
}

func (c *claimFeed) do(step string) {
	switch step {
	case "down", "up":
		c.IndexDown, c.Unreachable = step == "down", nil
	case "retract":
		require.NoError(c.t, c.Retract(c.id, 1))
	case "retract another":
		require.NoError(c.t, c.Retract(c.id, 2))
	case "retract all":
		require.NoError(c.t, c.Retract(c.id))
	case "retract the old id":
		require.NoError(c.t, c.Retract(c.ids[0]))
	case "withdraw":
		files := []*picketv1.WithdrawFilesRequest_File{{DocumentId: c.id, Version: c.record(c.id).Number}}
		_, err := c.WithdrawFiles(c.t.Context(), &picketv1.WithdrawFilesRequest{Files: files})
		require.NoError(c.t, err)
	case "reload":
		c.load(c.edition(theft, diagnosis, fire))
	case "move":
		c.move(theft, diagnosis, fire)
	case "load correction":
		c.load(c.edition(flood))
	case "move correction":
		c.move(theft)
	case "correct":
		c.put(c.edition(flood))
	case "correct without label":
		c.put(document(c.id, flood))
	case "reinstate":
		c.put(c.edition(theft, diagnosis))
	case "reinstate by load":
		req := &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{c.edition(theft, diagnosis, fire)}, Load: &picketv1.Load{}}
		_, req.Load.ReinstateThrough = c.now()
		c.send(req)
	case "pay":
		for range 2 { // a title waits for the round after its inherited debts
			c.PayDebts(c.ids...)
		}
	default:
		c.t.Fatalf("no step %q", step)
	}
}

// served returns which of the title and the values are served.
func (c *claimFeed) served() map[string]bool {
	v := c.record(c.id)
	served := map[string]bool{"title": !v.Retracted && !keys.TitleWithheld(c.id, v)}
	for key, value := range c.edition().Metadata {
		served[key] = !v.Retracted && !c.withheld(c.id).Has(value)
	}
	return served
}

func TestAnOutageLeavesTheSameLabelsWithheld(t *testing.T) {
	histories := [][]string{
		{"down", "retract", "correct", "up"},
		{"down", "retract", "correct without label", "up"},
		{"down", "retract", "correct", "up", "load correction"},
		{"down", "retract", "retract all", "up", "pay", "correct"},
		{"down", "retract", "retract all", "correct", "up"},
		{"down", "retract", "up", "withdraw", "pay", "load correction"},
		{"down", "retract", "up", "reload"},
		{"down", "retract", "up", "move correction"},
		{"down", "retract", "move", "up"},
		{"down", "retract", "move", "move", "up"},
		{"down", "retract", "move", "correct", "up"},
		{"down", "retract", "move", "retract another", "up"},
		{"down", "retract", "reinstate", "up"},
	}
	for _, history := range histories {
		for _, title := range []string{innocentLabel, quotedPhrase} {
			t.Run(fmt.Sprint(history, title), func(t *testing.T) {
				run := func(outage bool) (served []map[string]bool) {
					c := &claimFeed{feed: newFeed(t), id: "claim", title: title, ids: []string{"claim"}}
					c.do("reload")
					for _, step := range history {
						if outage || step != "down" {
							c.do(step)
						}
					}
					c.do("pay")
					served = append(served, c.served())
					c.load(c.edition(flood, "Hail is covered."))
					return append(served, c.served())
				}
				calm, lifted := run(false), slices.Contains(history, "reinstate")
				require.Equal(t, map[string]bool{"title": lifted || title == innocentLabel, "summary": lifted, "path": lifted, "kind": true}, calm[1])
				require.Equal(t, calm, run(true))
			})
		}
	}
}

func TestALoadThatPaysADebtAndMakesNoVersionChecksTheTitle(t *testing.T) {
	f, doc := newFeed(t), document("claim", theft, diagnosis)
	doc.Title = innocentLabel
	f.load(doc)
	f.IndexDown = true
	require.NoError(t, f.Retract("claim", 1))
	f.IndexDown = false
	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(doc).Kind)
	require.False(t, keys.InDebt(f.record("claim")))
	f.PayDebts("claim")
	require.False(t, keys.TitleWithheld("claim", f.record("claim")))
}

func TestAMoveOntoADocumentInDebtBringsBackNoneOfItsRetractedText(t *testing.T) {
	for _, outage := range []bool{false, true} {
		f := newFeed(t)
		f.load(document("policy", flood, diagnosis))
		f.load(document("draft", theft, diagnosis, fire))
		f.Unreachable = map[uint64]bool{f.record("policy").Content: outage, f.record("draft").Content: outage}
		require.NoError(t, f.Retract("policy", 1))
		require.NoError(t, f.Retract("draft", 2))
		f.put(document("policy", flood))
		moved := document("policy", theft, diagnosis, fire)
		moved.MovedFrom, moved.MovedAt = []string{"draft"}, timestamppb.New(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
		f.load(moved)
		require.Contains(t, f.record("policy").RetractedChunks, uint32(1), "outage: %t", outage)
		f.Unreachable = nil
		f.PayDebts("draft", "policy")
		f.PayDebts("draft", "policy")
		f.load(document("policy", theft, diagnosis, fire, "Hail is covered."))
		require.Equal(t, []uint32{1, 2}, f.record("policy").RetractedChunks, "outage: %t", outage)
	}
}

// A chunk is retracted, its document moves, and a person reinstates the text, all before anybody can read what was retracted.
func TestAnOutageChangesNoFateOfReinstatedText(t *testing.T) {
	for isHeld, histories := range map[bool][][]string{
		false: {
			{"retract", "move", "reinstate", "up"},
			{"retract", "move", "move", "reinstate", "up"},
			{"retract", "move", "reinstate", "reload", "up"},
			{"retract", "move", "reinstate by load", "up"},
		},
		true: {
			{"retract", "move", "up"},
			{"retract", "move", "correct", "up"},
			{"retract", "move", "reinstate", "retract", "up"},
			{"retract", "move", "reinstate", "up", "pay", "retract"},
			{"retract", "move", "reinstate", "retract the old id", "up"},
		},
	} {
		for _, history := range histories {
			t.Run(fmt.Sprint(history), func(t *testing.T) {
				for _, outage := range []bool{false, true} {
					c := &claimFeed{feed: newFeed(t), id: "claim", title: innocentLabel, ids: []string{"claim"}}
					c.do("reload")
					c.Unreachable = map[uint64]bool{c.record("claim").Content: outage}
					for _, step := range history {
						c.do(step)
					}
					c.do("pay")
					for _, added := range []string{"Hail is covered.", "Frost is covered too."} {
						c.load(c.edition(theft, diagnosis, added))
						v := c.record(c.id)
						require.Equal(t, isHeld, v.Retracted || slices.Contains(v.RetractedChunks, 1), "outage: %t", outage)
					}
				}
			})
		}
	}
}

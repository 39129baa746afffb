package importer_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/write/questions"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/text/traces"
)

// A mailbox of form letters is retracted, and a reply quotes one. It waits under few questions. Releasing those opens
// nothing while others are unasked, and declaring the standard sentence stock answers all.
func TestAFileIsLinkedToFewOfManyRetractedFormLetters(t *testing.T) {
	const standard, letters, reply = "Please do not hesitate to contact us if you have any questions.", 90, "share/reply.eml"
	for _, areDeleted := range []bool{false, true} {
		s := newSite(t)
		for i := range letters {
			s.mail(fmt.Sprintf("share/%d.eml", i), "Claim", "", estimate(i)+" "+standard)
		}
		s.mail("share/own.eml", "Claim", "", arson+" "+standard)
		s.write("share/other.txt", "other")
		s.load("share")
		require.NoError(t, s.Retract("share/own.eml"))
		for i := range letters {
			require.NoError(t, s.Retract(fmt.Sprintf("share/%d.eml", i)))
			if areDeleted {
				s.remove(fmt.Sprintf("share/%d.eml", i))
			}
		}
		s.load("share")
		s.mail(reply, "RE: Claim", "", "Noted.\n\n> "+arson+" "+standard)
		answer := func(req *picketv1.AnswerQuestionRequest) {
			req.Verdict = picketv1.Verdict_VERDICT_RELEASE
			_, err := s.AnswerQuestion(t.Context(), req)
			require.NoError(t, err)
			_, _ = s.try(importer.Options{}, "share") // it fails while a file waits
		}
		_, _ = s.try(importer.Options{}, "share")
		givers := s.giversOf("doc:" + reply)
		require.NotContains(t, s.live(), reply)
		require.Contains(t, givers, "doc:share/own.eml")
		require.Less(t, len(givers), letters/2)

		for _, giver := range givers {
			if giver != "doc:share/own.eml" {
				answer(&picketv1.AnswerQuestionRequest{Name: questions.NameOf(giver)})
			}
		}
		require.NotContains(t, s.live(), reply)

		answer(&picketv1.AnswerQuestionRequest{Declared: &picketv1.Stock{Traces: traces.OfText([]*picketv1.Chunk{{Text: standard}}).All.Numbers()}})
		require.Contains(t, s.shown(reply), "Noted.")
		require.NotContains(t, s.shown(reply), "arson")
	}
}

// A narrowSite has stores that take the changes of only a few documents at once.
type narrowSite struct{ *site }

const narrowWrite = 2

func (s narrowSite) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	if len(req.GetDocuments()) > narrowWrite {
		return nil, refusal.ChangesTooMuch(128 << 20)
	}
	return s.site.PutDocuments(ctx, req)
}

func (s narrowSite) WithdrawFiles(ctx context.Context, req *picketv1.WithdrawFilesRequest) (*picketv1.WithdrawFilesResponse, error) {
	if len(req.GetFiles())+len(req.GetTransfers()) > narrowWrite {
		return nil, refusal.ChangesTooMuch(128 << 20)
	}
	return s.site.WithdrawFiles(ctx, req)
}

// Short letters take over the marks of a long manual, which makes their batch too much for the store. Then their folder is renamed.
func TestAnImportDividesAWriteThatChangesTooMuch(t *testing.T) {
	const letters = 7
	s := newSite(t)
	s.writeText("share/manual.txt", arson+"\n\n"+prose("manual"))
	s.load("share")
	require.NoError(t, s.Retract("share/manual.txt"))
	for i := range letters {
		s.writeText(fmt.Sprintf("share/a/%d.txt", i), prose(fmt.Sprint(i))+"\n\n"+arson)
	}
	for _, folder := range []string{"share/a", "share/b"} {
		if folder != "share/a" {
			s.move("share/a", folder)
		}
		_, err := importer.Import(t.Context(), narrowSite{s}, []string{s.path("share")}, importer.Options{Folders: true})
		require.NoError(t, err)
		require.Len(t, s.live(), letters)
		for i := range letters {
			id := fmt.Sprintf("%s/%d.txt", folder, i)
			require.Contains(t, s.live(), id)
			require.NotContains(t, s.shown(id), "arson")
		}
	}
}

// A feed splits a long document with retracted text, and each part takes over all of its marks.
func TestAnImportDividesMovesThatChangeTooMuch(t *testing.T) {
	const parts = 7
	s := newSite(t)
	load := func(lines string) {
		s.writeText("rows.jsonl", lines)
		_, err := importer.Import(t.Context(), narrowSite{s}, []string{s.path("rows.jsonl")}, importer.Options{Source: "cms"})
		require.NoError(t, err)
	}
	load(fmt.Sprintf(`{"id": "manual", "chunks": [{"text": %q}, {"text": "The rest of it."}]}`, arson))
	require.NoError(t, s.Retract("manual", 0))
	var split string
	for i := range parts {
		split += fmt.Sprintf(`{"id": "p%d", "chunks": [{"text": %q}, {"text": %q}], "moved_from": ["manual"], "moved_at": "2026-01-08T02:00:00Z"}`+"\n",
			i, estimate(i), arson)
	}
	load(split)
	require.Len(t, s.live(), parts)
	for i := range parts {
		require.Contains(t, s.shown(fmt.Sprint("p", i)), estimate(i))
		require.NotContains(t, s.shown(fmt.Sprint("p", i)), "arson")
	}
}

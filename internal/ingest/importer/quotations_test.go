package importer_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

const (
	arsonStart  = "The claimant was convicted of arson in Leeds nine years ago"
	arsonMiddle = "and didn’t declare it on the proposal form that she signed"
	arsonEnd    = "at the Otley branch in March."
	arson       = arsonStart + " " + arsonMiddle + " " + arsonEnd
	mailFooter  = "This message is confidential and intended only for the addressee. If you have received it in error, please tell the sender and delete it."
)

// mail saves a message. Its headers may have further lines.
func (s *site) mail(id, subject, headers, body string) {
	sent := fmt.Sprintf("3 Mar 2026 %02d:%02d +0000", len(id)%24, len(body)%60)
	s.writeText(id, "From: ana@example.com\nTo: ben@example.com\nDate: "+sent+"\nSubject: "+subject+"\n"+headers+"\n"+body)
}

func (s *site) mailWithFile(id, note, name, data string) {
	s.mail(id, "Claim", "Content-Type: multipart/mixed; boundary=b\n", "--b\n\n"+note+"\n--b\nContent-Disposition: attachment; filename=\""+name+
		"\"\nContent-Transfer-Encoding: base64\n\n"+base64.StdEncoding.EncodeToString([]byte(data))+"\n--b--\n")
}

// shown returns a document's served text, title and metadata.
func (s *site) shown(id string) string { return s.live()[id].GetContent().String() }

func (s *site) retractWith(id, word string) {
	for i, chunk := range s.live()[id].GetContent().GetChunks() {
		if strings.Contains(chunk.GetText(), word) {
			require.NoError(s.t, s.Retract(id, uint32(i)))
		}
	}
}

// A sentence is retracted from a message. Replies then repeat it in the ways that mail programs and people do. Each has the
// sentence held back and its own words served, under one question, and has all of its text after one release.
func TestRetractedTextIsHeldBackHoweverANewFileQuotesIt(t *testing.T) {
	const own, html = "Then we refuse the claim.\n\n", "Content-Type: text/html; charset=utf-8\n"
	lines := func(pattern string) string { return own + fmt.Sprintf(pattern, arsonStart, arsonMiddle, arsonEnd) }
	within := func(text string) string { return own + "> " + strings.Replace(arson, "Leeds", "Leeds"+text, 1) }
	for name, reply := range map[string]struct{ headers, body string }{
		"wrapped anew":         {"", lines("> %s\n%s\n> %s\n")},
		"a paragraph a line":   {html, lines("<p>%s<p>%s<p>%s")},
		"below a greeting":     {"", lines("> Hi Ben,\n> %s\n> %s\n> %s\n")},
		"with tabs":            {"", lines("Ana wrote:\n\t%s\n\t%s\n\t%s\n")},
		"with bars":            {"", lines("| %s\n| %s\n| %s\n")},
		"with initials":        {"", lines("AB> %s\nAB> %s\n CD> AB> %s\n")},
		"double-spaced":        {"", lines("> %s\n>\n> %s\n>\n> %s\n")},
		"parted by an answer":  {"", lines("> Hi Ben,\n> %s\n\nReally? I had no idea.\n\n> %s\n> %s\n")},
		"parted by two":        {"", lines("> %s\n\nReally?\n\n> %s\n\nWho checked it\n\n> %s\n")},
		"initials and answers": {"", lines("AB> %s\nReally?\nAB> %s\nAB> %s\n")},
		"with a link":          {"", within("<https://news.example/r/17?a=b>")},
		"with a wrapped link":  {"", within(" <https://news.example/r/\n> 17>")},
		"with an address":      {"", within("<mailto:leeds@example.com>")},
		"with a picture":       {"", within(" [cid:image001.png@01D9A2B3.4C5D6E70]")},
		"with a link in round": {"", within(" (https://news.example/r/17)")},
		"with a link's number": {"", within(" [1]")},
		"in Latin-1":           {"Content-Type: text/plain; charset=iso-8859-1\n", own + "> " + strings.ReplaceAll(arson, "’", "\x92")},
		"within a sentence":    {"", own + "I can confirm that t" + arson[1:len(arson)-1] + ", so we are off risk."},
		"in quotation marks":   {"", own + `her note says "t` + arson[1:] + `" and no more.`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.mail("share/1.eml", "Claim", html, "<div>Hi Ben,</div><div>"+arson+"</div>")
			s.load("share")
			s.retractWith("share/1.eml", "arson")
			s.mail("share/2.eml", "RE: Claim", reply.headers, reply.body)
			for range 2 {
				s.load("share")
				require.NotRegexp(t, "arson|proposal|Otley", s.shown("share/2.eml"))
				require.Contains(t, s.shown("share/2.eml"), "we refuse")
				require.Equal(t, []string{"doc:share/1.eml"}, s.giversOf("doc:share/2.eml"))
			}
			s.move("share/2.eml", "share/filed/2.eml")
			s.load("share")
			require.NotRegexp(t, "arson|proposal|Otley", s.shown("share/filed/2.eml"))
			require.Contains(t, s.shown("share/filed/2.eml"), "we refuse")
			s.requireOnlyAsked(s.nightOf("share"), func(id string) bool { return strings.Contains(s.shown(id), "arson") }, "share/filed/2.eml")
		})
	}
}

func TestRetractedTextIsHeldBackAsATitleOrAnAttachmentsName(t *testing.T) {
	const diagnosis = "Mr Dunwoody has been diagnosed with schizophrenia"
	s := newSite(t)
	s.mail("share/1.eml", "Claim", "", diagnosis+".")
	s.load("share")
	s.retractWith("share/1.eml", "Dunwoody")
	s.mailWithFile("share/2.eml", "See the file.", strings.ReplaceAll(diagnosis, " ", "_")+".txt", "The van was parked outside.")
	s.mail("share/3.eml", "FW: "+diagnosis, "", "The van was parked outside.")
	s.writeText("share/4.md", "---\ntitle: "+diagnosis+"\n---\nThe van was parked outside.")
	s.load("share")
	for _, id := range []string{"share/2.eml", "share/3.eml", "share/4.md"} {
		require.NotContains(t, s.shown(id), "schizophrenia")
		require.Contains(t, s.shown(id), "parked outside")
		s.requireOnlyAsked(s.nightOf("share"), func(id string) bool { return strings.Contains(s.shown(id), "schizophrenia") }, id)
	}
}

// A message is retracted whole, by this release or by one that marked no subjects. Its replies repeat the subject.
func TestRepliesDoNotServeTheSubjectOfARetractedMessage(t *testing.T) {
	const body = "Please put this on the file of the van claim, and tell nobody else."
	for _, subject := range []string{"Mr Dunwoody has been diagnosed with schizophrenia", "Roe has schizophrenia too", "Dunwoody schizophrenia"} {
		for _, isEarlier := range []bool{false, true} {
			t.Run(fmt.Sprint(subject, isEarlier), func(t *testing.T) {
				s := newSite(t)
				s.mail("share/1.eml", subject, "", body)
				s.load("share")
				if chunks := s.live()["share/1.eml"].GetContent().GetChunks(); isEarlier {
					s.retractWithout("share/1.eml", chunks, subject)
				} else {
					require.NoError(t, s.Retract("share/1.eml"))
				}
				s.mail("share/2.eml", "RE: "+subject, "", "Noted, thanks.\n\n> Subject: "+subject+"\n>\n> "+body)
				s.mail("share/away.eml", "Automatic reply: "+subject, "", "Noted, thanks.")
				s.mail("share/ticket.eml", "RE: "+subject+" [Ticket 4412]", "", "Noted, thanks.")
				s.mail("share/3.eml", "AW: RE: "+subject, "", "Noted, thanks.")
				s.load("share")
				s.remove("share/1.eml")
				s.load("share")
				s.mail("share/later/4.eml", "Fwd: "+subject, "", "Noted, thanks.")
				s.load("share")
				for _, id := range []string{"share/2.eml", "share/3.eml", "share/away.eml", "share/ticket.eml", "share/later/4.eml"} {
					require.NotContains(t, s.shown(id), "schizophrenia")
					require.Contains(t, s.shown(id), "Noted, thanks.")
				}
			})
		}
	}
}

// retractWithout retracts a whole document, and marks all of its text but for one sentence.
func (s *site) retractWithout(id string, chunks []*picketv1.Chunk, sentence string) {
	retractions := []*picketv1.Retraction{{DocumentId: id}}
	notes := s.MarkRetracted(s.t.Context(), []string{id}, retractions)
	unwanted := fingerprint.Mark([]*picketv1.Chunk{{Text: sentence + "."}}, nil)
	require.NotEqual(s.t, fingerprint.Mark(chunks, nil), fingerprint.Mark(chunks, nil).Without(unwanted))
	for _, note := range notes {
		note.Learned.Marks = fingerprint.Marks(note.Learned.Marks).Without(unwanted)
	}
	_, _, err := s.Commit(&wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: id}}, Notes: notes})
	require.NoError(s.t, err)
}

// A workbook of short rows is retracted. It is mailed night after night, and at last with other figures.
func TestARetractedWorkbookIsHeldBackInEveryMessageThatHasIt(t *testing.T) {
	book := func(pay int) string {
		var rows string
		for _, row := range [][]string{{"Rosamund Vance", "misconduct"}, {"Tobiah Oakeshott", "illness"}} {
			rows += fmt.Sprintf(`<row><c t="inlineStr"><is><t>%s</t></is></c><c t="inlineStr"><is><t>%s</t></is></c><c><v>%d</v></c></row>`, row[0], row[1], pay)
		}
		return officeFile(t, "schedule.xlsx", map[string]string{
			"xl/worksheets/sheet1.xml": "<worksheet><sheetData>" + rows + "</sheetData></worksheet>", "xl/worksheets/sheet3.xml": "<worksheet/>",
		})
	}
	s := newSite(t)
	s.writeText("share/leavers.xlsx", book(91234))
	s.load("share")
	require.NoError(t, s.Retract("share/leavers.xlsx"))
	for i, pay := range append(make([]int, 19), 1) {
		id := fmt.Sprintf("share/%d.eml", i)
		s.mailWithFile(id, fmt.Sprintf("Passing on copy %d.", i), "leavers.xlsx", book(91234+pay))
		s.load("share")
		require.NotContains(t, s.shown(id), "Vance")
		require.Contains(t, s.shown(id), "Passing on")
	}
}

// Half of the messages with the firm's footer are retracted. The footer hides nothing, since the others serve it.
func TestARetractedFooterThatManyFilesServeIsServedInNewOnes(t *testing.T) {
	s := newSite(t)
	for i := range 40 {
		s.mail(fmt.Sprintf("share/old/%02d.eml", i), "Claim", "", estimate(i)+"\n\n"+mailFooter)
	}
	s.load("share")
	s.relate("folder:share", "viewer", "user:ana")
	for i := range 20 {
		require.NoError(t, s.Retract(fmt.Sprintf("share/old/%02d.eml", i)))
	}
	s.mail("share/a/plain.eml", "Claim", "", estimate(100)+"\n\n"+mailFooter)
	s.mail("share/b/wrapped.eml", "Claim", "", "AB> "+strings.Replace(mailFooter, " only ", "\nAB> only ", 1))
	report := s.load("share")
	require.Contains(t, s.shown("share/a/plain.eml"), "addressee")
	require.Contains(t, s.shown("share/b/wrapped.eml"), "addressee")
	require.Zero(t, report.Questions)
}

func estimate(i int) string { return fmt.Sprintf("Estimate number %d comes tomorrow.", 1000+i) }

// Messages with the firm's footer are retracted, one expires, and a single other serves the footer. New ones lose it and
// nothing else, under one question. Once the footer is stock they have it back, and what is really quoted stays held back.
func TestARetractedFooterTakesNothingElseFromNewMessages(t *testing.T) {
	s := newSite(t)
	for i := range 21 {
		s.mail(fmt.Sprintf("share/old/%02d.eml", i), "Claim", "", estimate(i)+"\n\n"+mailFooter)
	}
	s.mail("share/old/00.eml", "Claim", "", arson+"\n\n"+mailFooter)
	s.load("share")
	s.relate("folder:share", "viewer", "user:ana")
	require.NoError(t, s.SetExpiry("share/old/00.eml", new(int64(1))))
	for i := range 20 {
		require.NoError(t, s.Retract(fmt.Sprintf("share/old/%02d.eml", i)))
	}
	news := []string{"share/a/new.eml", "share/b/new.eml", "share/b/reply.eml"}
	for i, id := range news {
		body := estimate(100+i) + "\n\n" + mailFooter
		if id == "share/b/reply.eml" {
			body += "\n\nAB> " + arsonStart + "\nAB> " + arsonMiddle + " " + arsonEnd
		}
		s.mail(id, "Claim", "", body)
		s.load("share")
		version := s.live()[id].GetVersion()
		s.load("share")
		require.Equal(t, version, s.live()[id].GetVersion())
		require.Contains(t, s.shown(id), estimate(100+i))
		require.NotRegexp(t, "addressee|arson", s.shown(id))
		require.Nil(t, s.live()[id].GetExpiresAt())
		require.Equal(t, []string{"doc:share/old/00.eml"}, s.giversOf("doc:"+id))
	}

	s.mail("share/old/20.eml", "Claim", "", "An edit keeps what the file had.\n\n"+mailFooter)
	s.load("share")
	require.Contains(t, s.shown("share/old/20.eml"), "addressee")

	stock := &picketv1.Stock{Traces: traces.OfText([]*picketv1.Chunk{{Text: mailFooter}}).All.Numbers()}
	_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Verdict: picketv1.Verdict_VERDICT_RELEASE, Declared: stock})
	require.NoError(t, err)
	s.mail("share/c/wrapped.eml", "Claim", "", "AB> "+strings.Replace(mailFooter, " only ", "\nAB> only ", 1))
	s.load("share")
	for _, id := range append(news, "share/c/wrapped.eml") {
		require.Contains(t, s.shown(id), "addressee")
		require.NotContains(t, s.shown(id), "arson")
	}
	require.Empty(t, s.giversOf("doc:share/a/new.eml"))
	require.NotEmpty(t, s.giversOf("doc:share/b/reply.eml"))
}

// Earlier replies still serve a sentence that is retracted from the first message. That doesn't spare it in the next.
func TestRetractedTextIsHeldBackThoughEarlierCopiesServeIt(t *testing.T) {
	for subject, copies := range map[string]int{"Another matter": 2, "RE: The Leeds claim": 20} {
		s := newSite(t)
		s.mail("share/first.eml", "The Leeds claim", "", arson)
		for i := range copies {
			s.mail(fmt.Sprintf("share/%d.eml", i), "RE: The Leeds claim", "", estimate(i)+"\n\n> "+arson)
		}
		s.load("share")
		s.retractWith("share/first.eml", "arson")
		s.mail("share/next.eml", subject, "", "We refuse. "+arson+" Tell her so.")
		s.load("share")
		require.Regexp(t, "We refuse.*Tell her so", s.shown("share/next.eml"))
		require.NotContains(t, s.shown("share/next.eml"), "arson")

		_, err := s.try(importer.Options{Reinstate: true}, "share/next.eml")
		require.NoError(t, err)
		s.load("share")
		require.Contains(t, s.shown("share/next.eml"), arson)
	}
}

// Many files serve a sentence, but not to those who read the new one.
func TestAFormIsHeldBackFromNewReaders(t *testing.T) {
	s := newSite(t)
	for i := range 6 {
		s.mail(fmt.Sprintf("share/legal/%d.eml", i), "Claim", "", estimate(i)+"\n\n"+arson)
	}
	s.load("share")
	s.relate("folder:share/open", "viewer", "user:ana")
	s.retractWith("share/legal/0.eml", "arson")
	s.mail("share/open/new.eml", "Van", "", "AB> "+arsonStart+"\nAB> "+arsonMiddle+" "+arsonEnd)
	s.load("share")
	require.NotContains(t, s.shown("share/open/new.eml"), "arson")
}

func TestAShortRetractedPhraseHoldsBackNothingByChance(t *testing.T) {
	s := newSite(t)
	s.mail("share/1.eml", "Your claim for water damage", "", "Please let me know. Thank you for your letter. Quill has cancer.")
	s.mail("share/2.eml", "Your claim for water damage", "", "Thank you for your letter.")
	s.load("share")
	require.NoError(t, s.Retract("share/1.eml"))
	const innocent = "We have your claim for water damage. Please let me know if it is dry. Thank you for your letter."
	s.mail("share/3.eml", "Your claim for water damage", "", innocent)
	s.mail("share/4.eml", "Claim", "", "It seems that Quill\nhas cancer.")
	s.load("share")
	require.Contains(t, s.shown("share/3.eml"), innocent)
	require.Empty(t, s.giversOf("doc:share/3.eml"))
	require.NotContains(t, s.shown("share/4.eml"), "cancer")
}

func TestAQuotationIsHeldBackBeforeAnUpgradeIsFinalized(t *testing.T) {
	s := newSiteOver(t, loadingtest.NewAt(t, wire.MendsProtocol-1))
	s.mail("share/1.eml", "Claim", "", arson)
	s.load("share")
	s.retractWith("share/1.eml", "arson")
	s.mail("share/2.eml", "RE: Claim", "", "> "+arsonStart+"\n"+arsonMiddle+"\n> "+arsonEnd)
	s.load("share")
	require.NotContains(t, s.shown("share/2.eml"), "arson")
	require.NotEmpty(t, s.giversOf("doc:share/2.eml"))

	const subject = "Mr Dunwoody has been diagnosed with schizophrenia"
	s.mail("share/3.eml", subject, "", "See the file.")
	s.load("share")
	s.retractWithout("share/3.eml", s.live()["share/3.eml"].GetContent().GetChunks(), subject)
	s.mail("share/0.eml", "RE: "+subject, "", "Noted.")
	s.load("share")
	require.Contains(t, s.shown("share/0.eml"), "Noted.")
	require.NotContains(t, s.shown("share/0.eml"), "schizophrenia")
}

// The shard is down when a sentence is retracted, so it has no marks. No reply is loaded until it can be compared.
func TestANewFileWaitsForTheMarksOfRetractedText(t *testing.T) {
	s := newSite(t)
	s.mail("share/1.eml", "Claim", "", arson)
	s.load("share")
	s.IndexDown = true
	require.NoError(t, s.Retract("share/1.eml"))
	s.mail("share/2.eml", "RE: Claim", "", "> "+arsonStart+"\n"+arsonMiddle+"\n> "+arsonEnd)
	_, _ = s.try(importer.Options{}, "share") // it may fail, or hold the sentence back
	s.IndexDown = false
	require.NotContains(t, s.shown("share/2.eml"), "arson")
	s.load("share")
	require.Contains(t, s.live(), "share/2.eml")
	require.NotContains(t, s.shown("share/2.eml"), "arson")
}

// Customers all get one subject. One message is retracted, and later ones and their replies are served whole, also when the
// cache spares the import reading the others.
func TestAStandardSubjectIsServedThoughOneMessageWithItIsRetracted(t *testing.T) {
	for _, subject := range []string{"Your motor claim with us", "Your Larkmoor Mutual motor insurance renewal is due soon"} {
		s, options := newSite(t), importer.Options{CacheDir: t.TempDir()}
		night := func() { _, err := s.try(options, "share"); require.NoError(t, err) }
		for i := range 5 {
			s.mail(fmt.Sprintf("share/%d.eml", i), subject, "", strings.Repeat(estimate(i), i+1)+"\n\n"+mailFooter)
		}
		night()
		require.NoError(t, s.Retract("share/0.eml"))
		for id, label := range map[string]string{"share/new.eml": "", "share/reply.eml": "RE: "} {
			s.mail(id, label+subject, "", estimate(10+len(id))+"\n\n"+mailFooter)
			night()
			require.Equal(t, label+subject, s.live()[id].GetContent().GetTitle())
			require.Contains(t, s.shown(id), "addressee")
		}
	}
}

func TestRetractedTextIsKnownWithoutItsSurroundingsAndItsLinks(t *testing.T) {
	const secret, link = "Mr Dunwoody was convicted of arson in Leeds and did not declare it.", "https://news.example/a1"
	const safe = "https://eur01.safelinks.protection.outlook.com/?url=https%3A%2F%2Fnews.example%2Fa1&data=05"
	linked := func(address string) string { return strings.Replace(secret, "Leeds", "Leeds (see "+address+")", 1) }
	for name, texts := range map[string][2]string{
		"below a greeting":     {"Hi Ben,\n" + secret, "Ana told me that " + secret},
		"after a firm's name":  {"He works for Harrow Haulage Ltd. " + secret, "Ana told me that " + secret},
		"beside a greeting":    {"Hi Ben, " + secret, "> " + secret},
		"with a wrapped link":  {linked(link), linked(safe)},
		"with a replaced link": {linked(link), linked("https://protect.example/s/Xy12Ab")},
	} {
		s := newSite(t)
		s.mail("share/1.eml", "Van", "", texts[0]+"\n\nRegards\nAna")
		s.load("share")
		require.NoError(t, s.Retract("share/1.eml"))
		s.mail("share/2.eml", "Other", "", texts[1]+" So we refuse.")
		s.load("share")
		require.NotContains(t, s.shown("share/2.eml"), "arson", name)
		require.Contains(t, s.shown("share/2.eml"), "we refuse", name)
	}
}

// The files that serve a retracted sentence lose it on the night when a new one repeats it.
func TestCopiesThatGoMakeNoForm(t *testing.T) {
	for _, secret := range []string{arson, "Quill has terminal cancer."} {
		s := newSite(t)
		for i := range 5 {
			s.writeText(fmt.Sprintf("share/copies/%d.txt", i), prose(fmt.Sprint(i))+"\n\n"+secret)
		}
		s.load("share")
		require.NoError(t, s.Retract("share/copies/0.txt"))
		s.remove("share/copies/1.txt")
		for i := 2; i < 5; i++ {
			s.write(fmt.Sprintf("share/copies/%d.txt", i), fmt.Sprint(i))
		}
		s.writeText("share/new/letter.txt", prose("own")+"\n\nWe hear that "+secret)
		s.load("share")
		require.NotContains(t, s.shown("share/new/letter.txt"), secret)
	}
}

// A message is retracted whose subject says it all in few words. Some stock is declared, as in any firm.
func TestAShortRetractedSubjectIsHeldBackWhereverItIsASubject(t *testing.T) {
	for _, subject := range []string{"Novakovic HIV positive", "Roe has HIV", "Claim Novakovic: HIV found, do not pay"} {
		s := newSite(t)
		s.mail("share/1.eml", subject, "", "Please read this today.")
		s.mail("share/lunch.eml", "Lunch", "", "The canteen is shut.")
		s.load("share")
		require.NoError(t, s.Retract("share/1.eml"))
		require.NoError(t, s.Retract("share/lunch.eml"))
		stock := &picketv1.Stock{Traces: traces.OfText([]*picketv1.Chunk{{Text: mailFooter}}).All.Numbers()}
		_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Verdict: picketv1.Verdict_VERDICT_RELEASE, Declared: stock})
		require.NoError(t, err)

		s.mail("share/reply.eml", "RE: "+subject, "", "Noted, thanks.")
		s.mail("share/forward.eml", "Question", "", "Noted, thanks.\n\n-----Original Message-----\nFrom: Ben\nSubject: "+subject+"\n")
		s.mail("share/german.eml", "Frage", "", "Noted, thanks.\n\n> Von: Ben\n> Betreff: AW: "+subject+"\n> An: Ana\n")
		s.mailWithFile("share/attached.eml", "Noted, thanks.", "a.eml", "From: ben@example.com\nSubject: RE: "+subject+"\n\nI see.")
		s.mail("share/other.eml", "RE: Lunch", "", "Shall we have lunch?")
		s.load("share")
		require.Equal(t, "RE: Lunch", s.live()["share/other.eml"].GetContent().GetTitle())
		require.Empty(t, s.giversOf("doc:share/other.eml"))
		for _, id := range []string{"share/reply.eml", "share/forward.eml", "share/german.eml", "share/attached.eml"} {
			require.NotContains(t, s.shown(id), "HIV", id)
			require.Contains(t, s.shown(id), "Noted, thanks.")
			s.requireOnlyAsked(s.nightOf("share"), func(id string) bool { return strings.Contains(s.shown(id), "HIV") }, id)
		}
	}
}

func TestRetractedTextIsKnownThoughGarblingHasLostAByte(t *testing.T) {
	const secret = "The claimant Álvarez called it “an accident” but he set the fire himself."
	for _, garbled := range []string{"Ã\u0081 â€œ â€\u009d", "Á â€œ â€", "Á â€œ â€?", "Ã\u0081 â\u0080\u009c â\u0080\u009d", "Á Ã¢â‚¬Å“ Ã¢â‚¬Â\u009d"} {
		s, signs := newSite(t), strings.Split(garbled, " ")
		s.mail("share/1.eml", "Fire", "", secret)
		s.load("share")
		require.NoError(t, s.Retract("share/1.eml"))
		quoted := strings.NewReplacer("Á", signs[0], "“", signs[1], "”", signs[2]).Replace(secret)
		s.mail("share/2.eml", "RE: Fire", "", "Thank you.\n\n> "+quoted)
		s.writeText("share/3.html", "<meta charset=utf-8><p>Thank you.<p>"+quoted)
		s.load("share")
		for _, id := range []string{"share/2.eml", "share/3.html"} {
			require.Contains(t, s.shown(id), "Thank you.")
			require.NotContains(t, s.shown(id), "himself", "%s, %q", id, garbled)
		}
	}
}

// Release 0.4.0 has retracted a message's first chunk, and so its title, but made no mark of the subject. The file is gone.
func TestAReplyDoesNotServeASubjectThatIsKnownOnlyAsATitle(t *testing.T) {
	const subject = "Mr Dunwoody has been diagnosed with schizophrenia"
	for _, label := range []string{"", "FW: "} {
		s := newSite(t)
		s.write("share/other.txt", "other")
		s.mail("share/1.eml", label+subject, "", "Please put this on the file of the van claim.")
		s.load("share")
		notes := s.MarkRetracted(t.Context(), []string{"share/1.eml"}, []*picketv1.Retraction{{DocumentId: "share/1.eml", ExpectedVersion: new(uint64(1)), Chunks: []uint32{0}}})
		for _, note := range notes {
			note.Learned.Marks = fingerprint.Marks(note.Learned.Marks).Without(fingerprint.Mark([]*picketv1.Chunk{{Text: subject + "."}}, nil))
		}
		_, _, err := s.Commit(&wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: "share/1.eml", ExpectedVersion: new(uint64(1)), Chunks: []uint32{0}}}, Notes: notes})
		require.NoError(t, err)
		s.remove("share/1.eml")
		s.load("share")
		s.mail("share/2.eml", "RE: "+subject, "", "Noted, thanks.")
		s.load("share")
		require.Contains(t, s.shown("share/2.eml"), "Noted, thanks.")
		require.NotContains(t, s.shown("share/2.eml"), "schizophrenia")
	}
}

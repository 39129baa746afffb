package source

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMessageIsReadAsMailProgramsShowIt(t *testing.T) {
	typed := func(kind, encoding, body string) string {
		return "Content-Type: " + kind + "\nContent-Transfer-Encoding: " + encoding + "\n\n" + body
	}
	mixed := func(headers, body string) string {
		return "Content-Type: multipart/mixed; boundary=b\n\n--b\n\nSee this.\n--b\n" + headers + "\n\n" + body + "\n--b--\n"
	}
	saved := func(inner string) string {
		return mixed("Content-Disposition: attachment; filename=a.eml\nContent-Transfer-Encoding: base64", base64.StdEncoding.EncodeToString([]byte(inner)))
	}
	mislabelled := func(name, data string) string {
		return mixed("Content-Type: text/plain; charset=us-ascii; name="+name+"\nContent-Transfer-Encoding: base64", base64.StdEncoding.EncodeToString([]byte(data)))
	}
	const inner, innerText = "From: b@example.com\nBcc: SECRET@example.com\n\nIt leaks.", "See this.\n\nMessage from b@example.com\n\nIt leaks."
	twins := func(kind string) string {
		return "Content-Type: multipart/alternative; boundary=c\n\n--c\n\nSECRET\n--c\nContent-Type: " + kind + "\n\n<p>\xc4\xe0<p hidden>SECRET\n--c--\n"
	}
	for name, c := range map[string]struct {
		rest, want string
		isDoubted  bool
	}{
		"a digest":                  {rest: strings.Replace(mixed("X: y", inner), "mixed; boundary=b\n\n--b\n", "digest; boundary=b\n\n--b\nContent-Type: text/plain\n", 1), want: innerText},
		"a repeated parameter":      {rest: twins("text/html; charset=windows-1251; charset=UTF8"), want: "Да"},
		"a comment in a type":       {rest: twins("text/html (rich; charset=x); charset=\"windows-1251\""), want: "Да"},
		"a broken parameter":        {rest: twins("TEXT/HTML; charset=windows-1251; ;format"), want: "Да"},
		"garbled, with controls":    {rest: typed("text/plain; charset=utf-8", "8bit", "Ð²Ñ\u0081Ñ\u008f"), want: "вся"},
		"attached, with returns":    {rest: saved(strings.ReplaceAll(inner, "\n", "\r")), want: innerText},
		"attached, and binary":      {rest: saved(strings.ReplaceAll("Content-Transfer-Encoding: binary\n"+inner, "\n", "\r")), want: innerText},
		"attached, with a mark":     {rest: saved("\ufeff" + inner), want: innerText},
		"attached, from a mailbox":  {rest: saved("From x\n" + inner), want: innerText},
		"a long line":               {rest: typed("text/html", "quoted-printable", strings.Repeat("<b></b>", 1000)+"1 = 1=2E=\n5"), want: "1 = 1.5"},
		"no padding":                {rest: typed("text/plain", "base64", "SXQgbGVha3MuLg\n"), want: "It leaks.."},
		"padding on each line":      {rest: typed("text/plain", "base64", "SXQ=\nIGxlYWtzLg==\n"), want: "It leaks."},
		"a footer after base 64":    {rest: typed("text/plain", "base64", "SXQgbGVha3Mu\n\nSent by the list\n"), want: "It leaks.", isDoubted: true},
		"Windows' signs as Latin-1": {rest: typed("text/plain; charset=ISO-8859-1", "8bit", "It\x92s \x80500, Zo\xeb."), want: "It’s €500, Zoë."},
		"UTF-8 as Latin-1":          {rest: typed("text/plain; charset=iso-8859-1", "8bit", "“Zoë”"), want: "“Zoë”"},
		"UTF-7":                     {rest: typed("text/plain; charset=utf-7", "7bit", "It+IBk-s 1 +- 1"), want: "It’s 1 + 1"},
		"Japanese, unlabelled":      {rest: "\n\x1b$B9??e\x1b(B", want: "洪水"},
		"greater than":              {rest: "\n<5: Ana\n>5: Ben\n>=50: Cleo\n\n> 7 is quoted", want: "<5: Ana\n>5: Ben\n>=50: Cleo\n\n7 is quoted"},
		"quoted tightly":            {rest: "\n>We pay\n>5,000 pounds.", want: "We pay\n5,000 pounds."},
		"a quoted figure":           {rest: "\nBen wrote:\n\n>5,000 it is.\n\nNo.\n\n>6,000 then.", want: "Ben wrote:\n\n5,000 it is.\n\nNo.\n\n6,000 then."},
		"an inner quoted figure":    {rest: "\n> Am 2. März schrieb Ben:\n> >2019 was wet.", want: "Am 2. März schrieb Ben:\n\n2019 was wet."},
		"an inner tight quotation":  {rest: "\n> >It rained in\n> >2019 too.", want: "It rained in\n2019 too."},
		"a quoted greater than":     {rest: "\nBen wrote:\n> >5: Ana", want: "Ben wrote:\n\n>5: Ana"},
		"no padding in a part":      {rest: mixed("Content-Type: text/plain\nContent-Transfer-Encoding: base64", "SXQgbGVha3MuLg"), want: "See this.\n\nIt leaks.."},
		"a workbook as ASCII":       {rest: mislabelled("a.xlsx", string(book{rows: number("9")}.bytes(t))), want: "See this.\n\nA | 9 | Z"},
		"UTF-16 as ASCII":           {rest: mislabelled("a.txt", "\xff\xfeH\x00i\x00"), want: "See this.\n\nHi"},
		"a page as ASCII":           {rest: mislabelled("a.html", "<meta charset=windows-1251><p>\xc4\xe0"), want: "See this.\n\nДа"},
		"Latin-1 as ASCII":          {rest: mislabelled("a.txt", "Zo\xeb"), want: "See this.\n\nZoë"},
		"a name in Latin-1":         {rest: mixed("Content-Disposition: attachment; filename*0*=iso-8859-1''Sch%E4; filename*1*=den.txt", "Hail"), want: "See this.\n\nHail"},
		"a signed attachment":       {rest: mixed("Content-Type: application/pkcs7-mime; name=a.p7m", "x"), want: "See this.", isDoubted: true},
	} {
		got, err := readBytes(t, "a.eml", []byte("Subject: S\n"+c.rest))
		if assert.NoError(t, err, name) {
			assert.Equal(t, "Message about S\n\n"+c.want, textOf(got), name)
			assert.Equal(t, c.isDoubted, len(got.Doubts) > 0, name)
		}
	}
	_, err := readBytes(t, "a.eml", []byte("Subject: S\n"+typed("text/plain", "base64", "SXQgbGVha3Mu\nSXQg\x00GVha3Mu\nSXQgbGVha3Mu\n")))
	require.ErrorContains(t, err, "damaged")
	_, err = readBytes(t, "a.eml", []byte("Subject: S\n"+typed("text/plain", "base64", "SXQgbGVha3Mu\nSXQgbG")))
	require.ErrorContains(t, err, "cut short")
}

func TestADigestKeepsTheWordingByWhichItsRetractedTextIsKnown(t *testing.T) {
	got, err := readBytes(t, "a.eml", []byte("Subject: S\nContent-Type: multipart/digest; boundary=b\n\n--b\n\nSubject: Arson\n\nIt=20burnt.\n--b--\n"))
	require.NoError(t, err)
	require.Contains(t, textOf(got), "Message about Arson")
	require.Contains(t, got.Document.GetEarlierReading().String(), "Subject: Arson")
}

func TestTheHeadersOfAMessage(t *testing.T) {
	for headers, want := range map[string]string{
		"Date: Tue, 3 Mar 2026 20:30:00 PST":               "on 2026-03-04 at 04:30 UTC",
		"Date: 3 Mar 2026 20:30 edt (Eastern)":             "on 2026-03-04 at 00:30 UTC",
		"Date: Tue, 3 Mar 2026 20:30:00 CET":               "on 2026-03-03 at 19:30 UTC",
		"Date: Tue, 3 Mar 2026 20:30:00 GMT+2":             "on 2026-03-03 at 18:30 UTC",
		"Date: Tue, 3 Mar 2026 20:30:00 GMT":               "on 2026-03-03 at 20:30 UTC",
		"Date: Tue, 3 Mar 2026 20:30:00 -0800 (PST)":       "on 2026-03-04 at 04:30 UTC",
		"Date: Tue, 3 Mar 2026 20:30:00 IST\nSubject: S":   "about S",
		`From: "=?utf-8?B?Wm/Dqw==?=" <z@example.com>`:     "from Zoë <z@example.com>",
		"To: a@example.com\nTo: b@example.com":             "to a@example.com, b@example.com",
		"Subject: =?iso-8859-1?Q?It=92s_=80500?=\nTo: a:;": "about It’s €500",
	} {
		got, err := readBytes(t, "a.eml", []byte(headers+"\n\n"))
		require.NoError(t, err, headers)
		assert.Equal(t, "Message "+want, textOf(got), headers)
		assert.Equal(t, strings.Contains(headers, "IST"), len(got.Doubts) > 0, headers)
	}
}

func TestAWalkPassesOverRecycleBins(t *testing.T) {
	dir := t.TempDir()
	for _, folder := range []string{"$RECYCLE.BIN/S-1-5-21", "$Recycle.Bin", "#recycle", "a/@Recycle", "lost+found", "#snapshot/monday", "RECYCLER/S-1-5-21-7", "a/Recycler/S-1-5-18", "a/Recycler/2026", "recycling"} {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, folder), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, folder, "letter.txt"), []byte("A letter."), 0o600))
	}
	files, others, err := NewReader(t.Context(), ReaderOptions{}).Walk(dir)
	require.NoError(t, err)
	require.Empty(t, others)
	require.Len(t, files, 2)
	require.Equal(t, filepath.Join(dir, "a/Recycler/2026/letter.txt"), files[0].Path)
	require.Equal(t, filepath.Join(dir, "recycling/letter.txt"), files[1].Path)
}

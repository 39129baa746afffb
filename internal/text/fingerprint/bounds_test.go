package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"larkmoor.example/picket/internal/schema/markset"
)

func isHeld(marks Marks, text string) bool {
	positions, _ := marks.Find(texts(text, "So is hail."))
	return len(positions) > 0
}

// checkBounds retracts a layout with one remark. The twin knows which remark it wrote into the later text.
func checkBounds(t *testing.T, layout, secret, other string) {
	t.Helper()
	write := func(remark, state string) string {
		return strings.NewReplacer("REMARK", remark, "STATE", state, "SUM", fmt.Sprint(300*len(state))).Replace(layout)
	}
	before, after := write(secret, "Open"), write(secret, "Closed")
	marks := Mark(texts(before), nil)
	assert.True(t, isHeld(marks, after), "%q", before)
	assert.True(t, isHeld(marks, secret), "alone: %q", before)
	assert.Equal(t, other == secret, isHeld(marks, write(other, "Closed")), "%q for %q", other, before)
	_, absent := marks.Find(texts(before))
	assert.Empty(t, absent, "reinstating %q leaves marks", before)
	_, had := Outline(texts(before))
	_, moved := Outline(texts(secret + "."))
	assert.NotEmpty(t, moved.Among(had), "a move out of %q", before)
}

func checkLayouts(t *testing.T, layouts ...string) {
	t.Helper()
	r := rand.New(rand.NewPCG(9, 10))
	for _, layout := range layouts {
		for range 4 {
			checkBounds(t, layout, strings.TrimSuffix(aRemark(r), "."), strings.TrimSuffix(aRemark(r), "."))
		}
	}
}

func TestASentenceIsKnownHoweverItEnds(t *testing.T) {
	var layouts []string
	for _, stop := range []string{".", "!", ".“", ".»", ".«", ".]", "?›", "।", "۔", "։", "።", "؟", "…", "．", "。」", ".</b>"} {
		for _, gap := range []string{" ", "", "\u00a0", "\u00a0 ", "\u2003", "\v", "\u2028", "\u200b", "&nbsp;", "<br>", "</p><p>", "[1] "} {
			layouts = append(layouts, "Your claim is STATE as of today"+stop+gap+"REMARK"+stop+gap+"Our file is STATE for now.")
		}
	}
	checkLayouts(t, layouts...)
	checkBounds(t, "REMARK। दावे की स्थिति अब STATE है।", "दावेदार ने खुद गैरेज में आग लगाई थी", "दावेदार ने खुद घर में आग बुझाई थी")
	checkBounds(t, "REMARK สถานะSTATE", "ผู้เรียกร้องยอมรับว่าจุดไฟเผาโรงรถเอง", "ผู้เรียกร้องปฏิเสธว่าไม่ได้อยู่ที่บ้าน")
	assert.True(t, isHeld(Mark(texts("„Müller legte das Feuer.“ Unsere Akte ist offen."), nil), "Mueller legte das Feuer."))
}

func TestACellIsKnownHoweverItsRowIsWritten(t *testing.T) {
	var layouts []string
	for _, remark := range []string{"REMARK", "REMARK.", `"REMARK."`} {
		for _, sign := range []string{",", ";", ", ", "; ", ":", "~", "^", "\x1f", " │ ", "｜", "，", "؛", " • ", "</td><td>", "</td>\n <td class=a>"} {
			layouts = append(layouts, strings.Join([]string{"4711", "STATE", remark, "SUM"}, sign))
		}
		layouts = append(layouts, "STATE,"+remark, remark+";STATE", "SUM,"+remark+"\r\nSUM,STATE", "claim=4711; note="+remark+"; status=STATE")
	}
	checkLayouts(t, append(layouts,
		`{"status":"STATE","note":"REMARK","sum":SUM}`, `{"status": "STATE", "note": "REMARK", "sum": SUM}`,
		`status=STATE note="REMARK" sum=SUM`, "Status: STATE, Note: REMARK, Sum: SUM", "<ul><li>STATE<li>REMARK<li>SUM</ul>",
		"<claim><state>STATE</state><note>REMARK</note><sum>SUM</sum></claim>", "claim,status,remark\n4711,STATE,REMARK",
		"<tr><th>Claimant</th><th>Remark</th></tr><tr><td><p>STATE</p></td><td><p>REMARK</p></td></tr>",
	)...)
	checkBounds(t, "状态：STATE，备注：REMARK。", "索赔人承认自己在车库里放了火", "屋顶已经在五月份修理完毕")
	checkBounds(t, "4711,STATE,REMARK,SUM", "Quillon set fire to the garage in 2024", "Quillon set fire to the garage in 2025")
	for _, row := range []string{"4711,%s,Arson,1200", "<tr><td>4711</td><td>%s</td><td>Arson</td></tr>"} {
		assert.True(t, isHeld(Mark(texts(fmt.Sprintf(row, "Open")), nil), fmt.Sprintf(row, "Closed")), row)
	}
}

func TestTheOtherRowsOfAnExportStayServed(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	for range 100 {
		sign := pick(r, ",", ";", ", ", "</td><td>")
		var rows []string
		for i := range 8 {
			remark := pick(r, "Open", fmt.Sprintf("The adjuster has now inspected house %d.", 5000+i))
			rows = append(rows, strings.Join([]string{fmt.Sprint(4711 + i), pick(r, "Accidental damage", "Fire"), remark, "1200"}, sign))
		}
		held, _ := Mark(texts(rows[0]), texts(rows[1:]...)).Find(texts(rows...))
		assert.Equal(t, []uint32{0}, held, rows)
	}
}

// assertCorrectable demands that a sentence is surely retracted, and that its correction is at most in doubt.
func assertCorrectable(t *testing.T, sentences ...string) {
	t.Helper()
	for _, text := range sentences {
		marks := Mark(texts(text), nil)
		assert.True(t, isHeld(marks.Sure(), "We met. "+text), text)
		assert.False(t, isHeld(marks.Sure(), strings.NewReplacer("Quillon", "Jones", "884213", "991407", "31.", "30.").Replace(text)), text)
	}
}

func TestSignsWithinProseEndNothing(t *testing.T) {
	assertCorrectable(t,
		"The insurer has agreed to pay 1,200,000 pounds at 10:30 to Quillon.",
		"The insurer has agreed to pay the sum,provided that it hears from Quillon.",
		`The insurer calls it a "loss," a "claim," or a debt of Quillon.`,
		"The insurer has agreed to pay,1 as the law requires,2 all of it to Quillon.",
		"Please send all of the forms to Ann.Smith@example.com or to Quillon.",
		"All of the forms are at https://example.com/Forms.Html?a=b&c=d for Quillon.",
		"The insurer will write to <name> about <b>the whole of the claim</b> of Quillon.",
		"The insurer waited and waited… and then wrote to Quillon.",
		"The insurer has agreed to pay [...***...] Euros to Quillon.",
		"Note: the insurer will pay for the whole of the loss, as follows: half to Quillon.",
		"The insurer relies on art.\u00a05 of its contract with Quillon.",
		"The claims portal runs on ASP.NET and is kept by Quillon.",
		"The insurer has agreed to pay Mr.Hollis the sum of 884213 pounds.",
		"The claimant was treated at St.Mary's Hospital by Quillon.",
		"The insurer has agreed to pay Nippon Co.Ltd the sum of 884213 pounds.",
		"The premium is CHF 1200.- for a sum insured of 884213 francs.",
		"After the second inspection,Acme was paid 884213 pounds.",
		"The premium is worked out with rate=4 and base=884213 for all homes.",
		"<para>The insurer has agreed to pay <emphasis>884213</emphasis> pounds.</para>",
		"บริษัทจะจ่ายค่าสินไหมทดแทนให้แก่ผู้เอาประกันภัย เป็นจำนวนเงิน 884213 บาท",
		"如果投保人没有按时支付保险费，保险公司可以通知Quillon。",
	)
}

func TestAnAbbreviationEndsNoSentence(t *testing.T) {
	assertCorrectable(t,
		"The report was written by Dr. Quillon.", "The report was written by Prof. Dr.\u00a0Quillon.",
		"According to Mr. J. Quillon, he lit the fire.", "The loss falls under policy no. 884213.", "Policy no. 884213 has lapsed.",
		"Der Vertrag endet am 31. Dezember 2027.", "Der Vertrag endet am 31. März 2027.", "For further details see e.g. Quillon.",
	)
	// What precedes this abbreviation could be a sentence, so it holds the correction back.
	marks := Mark(texts("Ask one of our adjusters, e.g. Quillon."), nil)
	assert.True(t, isHeld(marks, "We met. Ask one of our adjusters, e.g. Quillon."))
	assert.True(t, isHeld(marks, "Ask one of our adjusters, e.g. Jones."))
}

func TestAnAbbreviationEndsASentenceThatTouchesAnOpener(t *testing.T) {
	for _, secret := range []string{"The witness now lives at 14 Baker St.", "She disclosed her HIV status to her Dr."} {
		for _, next := range []string{"The file is", "In May it was", "Our file is"} {
			assert.True(t, isHeld(Mark(texts(secret+next+" open."), nil), secret+next+" shut."), secret+next)
		}
	}
}

func TestAMovedSentenceMayGainOrLoseTheSpaceAfterATitle(t *testing.T) {
	_, spaced := Outline(texts("Counsel thinks that the claimant Mr. Quillon forged all of the receipts himself."))
	_, touching := Outline(texts("Counsel thinks that the claimant Mr.Quillon forged all of the receipts himself."))
	_, other := Outline(texts("The broker has written to Mr.Quillon about the renewal of his policy."))
	assert.NotEmpty(t, touching.Among(spaced))
	assert.NotEmpty(t, spaced.Among(touching))
	assert.Empty(t, other.Among(touching))
}

func TestWhatMayEndASentenceDoes(t *testing.T) {
	for secret, next := range map[string]string{
		"He hid the goods at 12 Mulholland Dr.": "Police say", "Asked if he was insured, he said no.": "12 people say",
		"He was treated for hepatitis B.": "Doctors say", "He bribed the head of Acme Ltd.": "Auditors say",
		"He was first jailed at 31.": "April says", "He lied about it to his Dr.": "Our broker says",
	} {
		assert.True(t, isHeld(Mark(texts(secret+" "+next+" it is open."), nil), secret+" "+next+" it is shut."), secret)
	}
	assert.True(t, isHeld(Mark(texts("We hear that Mr. Quillon lit the fire."), nil), "Quillon lit the fire."))
}

func TestWhatSaysSomethingBesideAnAbbreviationStaysRetracted(t *testing.T) {
	for _, head := range []string{
		"She disclosed her HIV status to her Dr.", "He has terminal cancer according to Dr.", "The claimant was raped by Mr.",
		"He had an affair with the Prof.", "He has a record of fraud, e.g.", "It was arson, Mr.", "The loss was 40000 according to Mr.",
		"Your loss is covered, cf.", "Your claim has been approved, Mr.", "The claim was approved by the Dr.", "The contract was signed Mr.",
		"The report was written by the Dr.", "The claim was approved by Dr.", "Der Vertrag gilt, vgl.",
	} {
		marks := Mark(texts(head+" Hollis."), nil)
		assert.True(t, isHeld(marks, head+" Jane Hollis."), head)
		assert.True(t, isHeld(marks, head+" Payment is due."), head)
	}
	assert.True(t, isHeld(Mark(texts("The informant is Mr. Zebediah Hollis."), nil), "Our informant was Mr. Zebediah Hollis."))
}

func TestASpacedRowMayHaveSmallLetters(t *testing.T) {
	marks := Mark(texts("17, open, suspected of staging the fire, 2500"), nil)
	assert.True(t, isHeld(marks, "17, closed, suspected of staging the fire, 2500"))
	assert.False(t, isHeld(marks.Sure(), "17, open, cleared of all blame, 2500"))
	assert.False(t, isHeld(marks, "17, open, cleared of all blame, 900"))
}

func TestAReadingWithOtherPunctuationCostsNoSecondSearch(t *testing.T) {
	spent := func(sign string) int {
		var rows []string
		for i := range 40 {
			rows = append(rows, strings.ReplaceAll(fmt.Sprintf("%d,Open,Quillon wrote note %d about the roof,Paid\n", i+1, i+1), ",", sign))
		}
		f := search([]mark{markPassage(strings.Join(rows[:8], ""), markset.Anywhere)}, texts(strings.Join(rows, "")), inText)
		return newBudget(len(f.text)).left - f.left
	}
	assert.Less(t, spent(","), spent(" | ")*3/2)
}

func TestAQuantityIsNoClauseNumber(t *testing.T) {
	for text, isClause := range map[string]bool{
		"%s GB of mail may be kept by each member of staff.": false, "Only %s GB of mail may be kept by each member of staff.": false,
		"%s EUR per mile is paid to each member of staff.": false, "%s GB residents are not covered by this policy.": true,
		"%s TB of the lungs is not covered by this policy.": true,
	} {
		assert.Equal(t, isClause, isHeld(Mark(texts(fmt.Sprintf(text, "2.2")), nil), fmt.Sprintf(text, "2.3")), text)
	}
}

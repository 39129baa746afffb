package keyword

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheWordAsTypedRanksFirst(t *testing.T) {
	const longer = " is reviewed by the broker at the start of each new financial year, or sooner if both agree"
	for _, c := range [][3]string{
		{"insurer", "insurer", "insurance"}, {"insurance", "insurance", "insured insurer"}, {"the insurer pays", "insurer pays", "insured pays"},
		{"Wei He", "Wei He", "Wei Lin, he"}, {"wei he", "Wei He", "Wei Lin"}, {"WEI HE", "Wei He", "Wei Lin"},
		{"He Wei", "He Wei", "Lin Wei"}, {"Minh Đỗ", "Minh Đỗ", "Minh Lê"}, {"nguyen van an", "Nguyen Van An", "Nguyen Van Ba"},
		{"Claim Of Thuy An", "claim: Thuy An", "claim: Thuy Le"}, {"vitamin a", "vitamin A", "vitamin C"},
	} {
		require.Greater(t, scoreOf(c[0], c[1]+longer), scoreOf(c[0], c[2]+" is reviewed by the broker each year"), c[0])
		require.Positive(t, scoreOf(c[0], c[2]), c[0])
	}
	require.Zero(t, scoreOf("wei he", "He left"))
	require.Greater(t, scoreOf("insurer", "insurer"+strings.Repeat(" and more", 150)), scoreOf("insurer", strings.Repeat("insured ", 20)))
}

func TestASentenceOfNineWordsIsALongQuery(t *testing.T) {
	for query, isLong := range map[string]bool{
		"is the insurer to pay for the flood":          false,
		"is the insurer to pay for it in flood":        true,
		"is the insurer to pay for the CLM-2026-00441": false, // an identifier is one word
		"is it for the insurer or is it for them":      false, // a lone term is never a question
	} {
		typed, other := scoreOf(query, "insurer"), scoreOf(query, "insurance")
		require.Positive(t, other, query)
		require.Greater(t, typed, other, query)
		require.Equal(t, isLong, other > typed-typed/128, "only in a short query does the form count for much: %s", query)
	}
}

func TestALongQueryPrefersTheFormsThatWereTyped(t *testing.T) {
	r := NewReader()
	defer r.Close()
	q := Parse("insurer flood roof cellar garage")
	weights := q.Weigh(nil)
	weights[len(weights)-1], q.Terms[0].inSentence = 0, true
	piloted := DecodeUnweighed(q.EncodeUnweighed())
	for _, s := range []*Scorer{q.Scorer(weights), DecodeScorer(q.Encode(weights)), piloted.Scorer(weights)} {
		r.Read("", "insurer")
		typed, _ := s.Score(r)
		r.Read("", "insurance")
		other, _ := s.Score(r)
		require.Greater(t, typed, other)
	}
	require.NotZero(t, le.Uint16(q.Encode(weights)[encodedHead+8:])&followerForms, "a shard of the last release needs it")
}

func TestANameRanksAboveItsWordsApart(t *testing.T) {
	const longer = " reported that a pipe had burst above the stock room on Sunday, and asked for the broker to call back"
	for name, apart := range map[string]string{
		"An He": "An owner said he", "Wei He": "Wei said he", "Moon Jae-in": "Moon Jae-ho", "So-yeon Kim": "Ji-yeon Kim",
		"Nguyen The": "Nguyen Ha", "opt-in": "opt-out in", "Schedule A": "A schedule",
	} {
		require.Greater(t, scoreOf(name, name+longer+longer), scoreOf(name, apart+" paid"), name)
	}
}

func TestTheFormsOfAStemAreToldApart(t *testing.T) {
	for _, family := range []string{
		"insure insures insured insureds insurer insurers insuring insurance insurances insurable insurability",
		"produce produces produced producer producers producing", "allege alleges alleged alleging allegedly",
		"terminate terminates terminated terminating termination terminations terminal terminable",
	} {
		for _, typed := range strings.Fields(family) {
			for _, other := range strings.Fields(strings.ReplaceAll(" "+family+" ", " "+typed+" ", " ")) {
				require.Greater(t, scoreOf(typed, typed), scoreOf(typed, other), "%s and %s", typed, other)
			}
		}
	}
}

func TestAWholeIdentifierRanksAboveEveryPartOfOne(t *testing.T) {
	long := strings.Repeat(" and more", 2000)
	for _, id := range []string{"CLM-2026-004417", "778812", "HP778812", "AB/12/345"} {
		for _, suffix := range []string{"-B", "-02", "/B", ".1", "(a)", "A", "_2", "AB", "v2"} {
			part := scoreOf(id, strings.Repeat(id+suffix+" ", 9))
			require.Positive(t, part, id+suffix)
			require.Greater(t, scoreOf(id, id+long), part, id+suffix)
			require.Greater(t, scoreOf("flood "+id, id+suffix), scoreOf("flood "+id, "flood flood"), id+suffix)
		}
	}
	require.Greater(t, scoreOf("4.2", "4.2"+long), scoreOf("4.2", "4.2.1"))
	for _, date := range []string{"2026-03-01", "2027-02-28"} {
		require.Greater(t, scoreOf(date, "2026-03-01–2027-02-28"+long), scoreOf(date, date+"-B"), "an end of a range is whole")
	}
}

func TestATitleAloneRanksBelowTheWordInAText(t *testing.T) {
	r := NewReader()
	defer r.Close()
	score := func(query, title, text string) Points {
		q := Parse(query)
		r.Read(title, text)
		points, _ := q.Scorer(q.Weigh(nil)).Score(r)
		return points
	}
	const other = "Parking bays are kept for visitors, who must sign in. "
	for query, times := range map[string]int{"subsidence": 30, "subsidence cover": 2} {
		byTitle := score(query, "Subsidence handbook", other)
		require.Positive(t, byTitle)
		require.Greater(t, score(query, "Home", "Subsidence. "+strings.Repeat(other, times)), byTitle, query)
	}
	require.Greater(t, score("consulting", "Terms", "Consulting. "+other), score("consulting", "Consulting", "The consultant"))
	for _, long := range []string{"subsidence heave landslip cover limits", "洪水保険約款"} {
		require.Greater(t, score(long, "Home", long+". "+strings.Repeat(other, 5)), score(long, long, other), long)
	}
	const claim = "CLM-2026-004417"
	require.Greater(t, score(claim, claim, other), score(claim, "Note", claim), "a claim's own document goes first")
}

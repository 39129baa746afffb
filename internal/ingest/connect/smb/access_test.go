package smb

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/cloudsoda/sddl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// opens is the access check of MS-DTYP 2.5.3.2, for a login without privileges.
func opens(d descriptor, login []string, wanted uint32, conditionsHold bool) bool {
	if !d.hasDACL {
		return true
	}
	isOwner := slices.Contains(login, d.owner)
	if isOwner && !slices.ContainsFunc(d.dacl, func(e ace) bool { return e.sid == ownerRights && e.flags&inheritOnly == 0 }) {
		wanted &^= readControl
	}
	for _, e := range d.dacl {
		applies := e.flags&inheritOnly == 0 && (slices.Contains(login, e.sid) || isOwner && e.sid == ownerRights)
		switch {
		case !applies:
		case e.kind == allow || e.kind == allowIf && conditionsHold:
			wanted &^= e.mask
		case (e.kind == deny || e.kind == denyIf && conditionsHold) && wanted&e.mask != 0:
			return false
		}
	}
	return wanted == 0
}

func TestAnAudienceIsNeverWiderThanWindowsAndNarrowerOnlyInDoubt(t *testing.T) {
	groups := []string{"S-1-5-21-1-2-3-1", "S-1-5-21-1-2-3-2", "S-1-5-21-1-2-3-3"}
	sids := slices.Concat(groups, groups, []string{everyone, "S-1-5-11", "S-1-5-4", ownerRights})
	masks := []uint32{0x1f01ff, 0x1f01ff, fileRead, fileRead, 0x1200a9, 0x116, 0x100116, readData, readControl, fileRead &^ readControl, traverse}
	kinds := []byte{allow, allow, allow, allow, allow, allow, deny, deny, deny, allowIf, denyIf}
	random, exact := rand.New(rand.NewPCG(1, 2)), 0
	const tries = 50_000
	for range tries {
		d := descriptor{owner: sids[random.IntN(len(sids)-1)], hasDACL: random.IntN(50) > 0}
		for range random.IntN(6) {
			d.dacl = append(d.dacl, ace{
				kind: kinds[random.IntN(len(kinds))], flags: byte(random.IntN(8)/7) * inheritOnly,
				mask: masks[random.IntN(len(masks))], sid: sids[random.IntN(len(sids))],
			})
		}
		r := []right{toRead, toTraverse}[random.IntN(2)]
		a := d.audience(r, []unixList{nil, nil, nil, kindByRID}[random.IntN(4)])
		if len(a.doubts) == 0 {
			exact++
		}
		for set := range 1 << len(groups) {
			login := []string{everyone, "S-1-5-11"}
			for i, group := range groups {
				if set>>i&1 == 1 {
					login = append(login, group)
				}
			}
			has := func(sid string) bool { return slices.Contains(login, sid) }
			admits := slices.ContainsFunc(a.allowed, has) && !slices.ContainsFunc(a.denied, has)
			for _, conditionsHold := range []bool{false, true} {
				if truth := opens(d, login, r.bits, conditionsHold); admits != truth && (admits || len(a.doubts) == 0) {
					t.Fatalf("%+v gives %+v, but the server says %v to %v for %#x", d, a, truth, login, r.bits)
				}
			}
		}
	}
	require.Greater(t, exact, tries/2)
}

func TestWhatCannotBeJudgedAdmitsNobody(t *testing.T) {
	open := ace{kind: allow, mask: fileRead, sid: everyone}
	for name, d := range map[string]descriptor{
		"an entry of an unknown kind": {hasDACL: true, dacl: []ace{{kind: 0x06}, open}},
		"a central policy":            {hasDACL: true, dacl: []ace{open}, sacl: []ace{{kind: centralPolicy}}},
		"a label":                     {sacl: []ace{{kind: mandatoryLabel, mask: noReadUp}}},
		"a generic right":             {hasDACL: true, dacl: []ace{{kind: allow, mask: genericAll, sid: everyone}}},
	} {
		a := d.audience(toRead, nil)
		require.Empty(t, a.allowed, name)
		require.NotEmpty(t, a.doubts, name)
	}
}

func TestWhomSambasDiskMayRefuseIsLeftOut(t *testing.T) {
	const writeData, admins, ben = 0x2, "S-1-5-32-544", "S-1-5-21-1-2-3-1104"
	d := descriptor{hasDACL: true, dacl: []ace{{allow, 0, fileRead, everyone}, {allow, 0, fileRead, admins}}}
	require.Equal(t, audience{allowed: []string{everyone}}, d.audience(toRead, kindByRID))
	d.dacl = slices.Insert(d.dacl, 0, ace{deny, 0, writeData, ben})
	require.Equal(t, audience{[]string{everyone}, []string{ben}, []string{doubtUnix}}, d.audience(toRead, kindByRID))
	require.Equal(t, audience{allowed: []string{everyone}}, d.audience(toRead, nil))
	slices.Reverse(d.dacl)
	require.Equal(t, audience{doubts: []string{doubtUnixOrder}}, d.audience(toRead, kindByRID))
}

// kindByRID takes the SIDs that end in 1104 and 1105 for users', and those in 9 for unknown.
func kindByRID(sid string) sidKind {
	switch sid[strings.LastIndexByte(sid, '-')+1:] {
	case "1104", "1105":
		return userKind
	case "9":
		return unknownKind
	}
	return groupKind
}

func TestSambaAdmitsOnlyByPlainEntries(t *testing.T) {
	const ben, cleo, claims, temps, gone = "S-1-5-21-1-2-3-1104", "S-1-5-21-1-2-3-1105", "S-1-5-21-1-2-3-1", "S-1-5-21-1-2-3-2", "S-1-5-21-1-2-3-9"
	reads := func(sid string) ace { return ace{allow, 0, fileRead, sid} }
	denies := func(sid string) ace { return ace{deny, 0, fileRead, sid} }
	for name, c := range map[string]struct {
		owner string
		list  []ace
		want  audience
	}{
		"an object entry":            {list: []ace{reads(ben), {kind: 0x05}}, want: audience{doubts: []string{doubtUnixOrder}}},
		"one that only passes on":    {list: []ace{{kind: 0x05, flags: inheritOnly}, reads(ben)}, want: audience{doubts: []string{doubtUnixOrder}}},
		"a condition":                {list: []ace{reads(ben), {allowIf, 0, fileRead, claims}}, want: audience{doubts: []string{doubtUnixOrder}}},
		"a group owns it":            {claims, []ace{reads(ben), reads(ownerRights)}, audience{[]string{ben}, nil, []string{doubtUnixOwner}}},
		"a user owns it":             {ben, []ace{reads(ownerRights)}, audience{allowed: []string{ben}}},
		"a name, and a group's deny": {"", []ace{denies(temps), reads(claims), reads(ben)}, audience{[]string{claims, ben}, []string{temps, ben}, []string{doubtUnixNamed}}},
		"two unknown SIDs":           {"", []ace{denies(ben + "-9"), reads(gone)}, audience{[]string{gone}, []string{ben + "-9", gone}, []string{doubtUnixNamed}}},
		"a name, and a user's deny":  {"", []ace{denies(cleo), reads(ben)}, audience{[]string{ben}, []string{cleo}, nil}},
		"groups alone":               {"", []ace{denies(temps), reads(claims)}, audience{[]string{claims}, []string{temps}, nil}},
	} {
		assert.Equal(t, c.want, descriptor{owner: c.owner, hasDACL: true, dacl: c.list}.audience(toRead, kindByRID), name)
	}
}

func TestAnAdministrativeShareIsRefused(t *testing.T) {
	_, err := parseShareInfo(words(502, 1, 0, 0x80000000, 0, 0, 0, 0, 0, 0, 0, 0, 0))
	require.ErrorIs(t, err, errAdministrative)
}

func TestAFileIDThatMeansNoneIsIgnored(t *testing.T) {
	for id, isUsed := range map[uint64]bool{0: false, math.MaxUint64: false, 7: true} {
		above := &folder{Entry: newEntry("a", &smb2.FileStat{FileId: id})}
		require.Equal(t, isUsed, above.Number != "")
		require.Equal(t, isUsed, above.isWithin(newEntry("a/b", &smb2.FileStat{FileId: id})), "only a real id shows a link that leads back up")
	}
}

func TestADescriptorIsReadWholeOrNotAtAll(t *testing.T) {
	written, err := sddl.FromString("O:S-1-5-21-1-2-3-500D:(D;OIIO;FA;;;S-1-5-32-545)(A;;FR;;;WD)")
	require.NoError(t, err)
	raw := written.Binary()
	d, err := parseDescriptor(raw)
	require.NoError(t, err)
	require.Equal(t, descriptor{owner: "S-1-5-21-1-2-3-500", hasDACL: true, dacl: []ace{{deny, 9, 0x1f01ff, "S-1-5-32-545"}, {allow, 0, fileRead, everyone}}}, d)
	for n := range raw {
		_, err := parseDescriptor(raw[:n:n])
		require.Error(t, err, n)
		for _, value := range []byte{0, 1, 0x7f, 0xff} {
			damaged := slices.Clone(raw)
			damaged[n] = value
			require.NotPanics(t, func() { _, _ = parseDescriptor(damaged) })
		}
	}
}

func TestAShareHasNoRulesOnlyIfTheWholeAnswerSaysSo(t *testing.T) {
	answer := append(words(502, 1, 1, 0, 0, 0, 0, 0, 0, 0, 4, 1, 1, 0, 1, 0, 4), append([]byte("rule"), words(0)...)...)
	raw, err := parseShareInfo(answer)
	require.NoError(t, err)
	require.Equal(t, "rule", string(raw))
	for n := range answer {
		_, err := parseShareInfo(answer[:n])
		require.Error(t, err, n)
	}
	_, err = parseShareInfo(words(502, 0, 5))
	require.ErrorContains(t, err, "Administrators")
}

package smb

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The server's security authority tells its own domain, on which a login depends, and what a SID is (MS-LSAD and MS-LSAT).

// askAuthority makes a call that begins with a handle of the policy, which LsarOpenPolicy2 gives.
func (c *session) askAuthority(operation uint32, stub []byte) (answer []byte, err error) {
	if c.policy == nil {
		const openPolicy, noServer, attributesSize, viewAndLookUp = 44, 0, 24, 0x801
		if c.policy, err = withoutStatus(c.call("lsarpc", openPolicy, words(noServer, attributesSize, 0, 0, 0, 0, 0, viewAndLookUp))); err != nil {
			return nil, err
		}
	}
	return c.call("lsarpc", operation, slices.Concat(c.policy, stub))
}

// ownDomain returns the SID of the domain that a server has joined, or "" if it is in none: LsarQueryInformationPolicy.
func (c *session) ownDomain() (string, error) {
	const queryPolicy, primaryDomain = 7, 3
	answer, err := withoutStatus(c.askAuthority(queryPolicy, le.AppendUint16(nil, primaryDomain)))
	if err != nil {
		return "", err
	}
	return parsePrimaryDomain(answer)
}

// kindOf takes the SID of a domain's account or group: LsarLookupSids.
func (c *session) kindOf(sid string) (sidKind, error) {
	const lookUp, pointer, asAWorkstation = 15, 1, 1
	parts := strings.Split(strings.TrimPrefix(sid, "S-1-5-"), "-")
	stub := append(words(1, pointer, 1, pointer+1, uint32(len(parts))), 1, byte(len(parts)), 0, 0, 0, 0, 0, 5)
	for _, part := range parts {
		n, _ := strconv.ParseUint(part, 10, 32) // parseSID has spelt it
		stub = le.AppendUint32(stub, uint32(n))
	}
	answer, err := c.askAuthority(lookUp, append(stub, words(0, 0, asAWorkstation, 0)...))
	if err != nil {
		return unknownKind, err
	}
	return parseKind(answer), nil
}

// parseKind reads a list of one domain, and then the use of one name. Any other answer says that the server doesn't know the SID.
func parseKind(answer []byte) sidKind {
	answer, err := withoutStatus(answer, nil)
	r := &ndrReader{rest: answer}
	if err != nil || r.word() == 0 || r.word() != 1 {
		return unknownKind
	}
	r.take(16) // a pointer, two counts, and the lengths of the domain's name
	hasName, hasSID := r.word() != 0, r.word() != 0
	if hasName {
		r.skipText()
	}
	if hasSID {
		r.take(8 + 4*r.word())
	}
	r.take(12) // two counts, and the pointer between them
	const user, group, alias = 1, 2, 4
	switch use := uint16(r.word()); {
	case r.isShort:
	case use == user:
		return userKind
	case use == group || use == alias:
		return groupKind
	}
	return unknownKind
}

func withoutStatus(answer []byte, err error) ([]byte, error) {
	const statusAccessDenied = 0xC0000022
	if err != nil {
		return nil, err
	} else if len(answer) < 4 {
		return nil, errMalformed
	}
	switch status := le.Uint32(answer[len(answer)-4:]); status {
	case 0:
		return answer[:len(answer)-4], nil
	case statusAccessDenied:
		return nil, errRefused
	default:
		return nil, fmt.Errorf("the server has answered with the status %#x", status)
	}
}

// parsePrimaryDomain reads an LSAPR_POLICY_PRIMARY_DOM_INFO: pointers to a name and a SID, and then those of them that are set.
func parsePrimaryDomain(answer []byte) (string, error) {
	const namePointer, sidPointer, end, stringHeader, sidCount = 12, 16, 20, 12, 4
	if len(answer) < end {
		return "", errMalformed
	}
	if le.Uint32(answer[sidPointer:]) == 0 {
		return "", nil
	}
	at := end
	if le.Uint32(answer[namePointer:]) != 0 && len(answer) >= end+stringHeader {
		at += stringHeader + (2*int(le.Uint32(answer[end+stringHeader-4:]))+3)&^3
	}
	return parseSID(answer[min(at+sidCount, len(answer)):])
}

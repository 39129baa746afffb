package smb

import (
	"fmt"
	"os"
	"slices"

	"github.com/cloudsoda/go-smb2"
)

// What a login holds depends on the server's own domain, which its security authority tells:
// LsarOpenPolicy2, and LsarQueryInformationPolicy for the primary domain, in MS-LSAD.

// securityAuthority is the interface lsarpc 0.0.
var securityAuthority = []byte("\x78\x57\x34\x12\x34\x12\xcd\xab\xef\x00\x01\x23\x45\x67\x89\xab\x00\x00\x00\x00")

// ownDomain returns the SID of the domain that a server has joined, or "" if it is in none.
func ownDomain(ipc *smb2.Share) (string, error) {
	pipe, err := ipc.OpenFile("lsarpc", os.O_RDWR, 0o666)
	if err != nil {
		return "", err
	}
	defer pipe.Close()
	if err := bind(pipe, securityAuthority); err != nil {
		return "", err
	}
	const openPolicy, noServer, attributesSize, viewLocalInformation = 44, 0, 24, 1
	handle, err := withoutStatus(call(pipe, openPolicy, words(noServer, attributesSize, 0, 0, 0, 0, 0, viewLocalInformation)))
	if err != nil {
		return "", err
	}
	const queryPolicy, primaryDomain = 7, 3
	answer, err := withoutStatus(call(pipe, queryPolicy, le.AppendUint16(slices.Clone(handle), primaryDomain)))
	if err != nil {
		return "", err
	}
	return parsePrimaryDomain(answer)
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

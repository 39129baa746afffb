package smb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode/utf16"

	"github.com/cloudsoda/go-smb2"
)

// A share has rules of its own, which only the server service tells: NetrShareGetInfo at level 502, in MS-SRVS.
// The library has no such call, so here are its two exchanges of DCE/RPC.

const (
	packetRequest  = 0
	packetResponse = 2
	packetBind     = 11
	packetBindAck  = 12
	lastFragment   = 2
	packetHeader   = 16
	largestPacket  = 4280
)

// These are the interface srvsvc 3.0, and the encoding NDR 2.
var (
	serverService = []byte("\xc8\x4f\x32\x4b\x70\x16\xd3\x01\x12\x78\x5a\x47\xbf\x6e\xe1\x88\x03\x00\x00\x00")
	ndrSyntax     = []byte("\x04\x5d\x88\x8a\xeb\x1c\xc9\x11\x9f\xe8\x08\x00\x2b\x10\x48\x60\x02\x00\x00\x00")
)

// shareRules returns a share's descriptor, or nil if it has none.
func shareRules(ipc *smb2.Share, share string) ([]byte, error) {
	pipe, err := ipc.OpenFile("srvsvc", os.O_RDWR, 0o666)
	if err != nil {
		return nil, err
	}
	defer pipe.Close()
	if err := bind(pipe, serverService); err != nil {
		return nil, err
	}
	const getInfo, level, noServer = 16, 502, 0
	name := append(utf16.Encode([]rune(share)), 0)
	stub := words(noServer, uint32(len(name)), 0, uint32(len(name)))
	for _, unit := range append(name, make([]uint16, len(name)%2)...) {
		stub = le.AppendUint16(stub, unit)
	}
	stub = append(stub, words(level)...)
	answer, err := call(pipe, getInfo, stub)
	if err != nil {
		return nil, err
	}
	return parseShareInfo(answer)
}

func bind(pipe *smb2.File, service []byte) error {
	const oneContext, oneSyntax = 1, 1 << 16
	body := slices.Concat(words(largestPacket<<16|largestPacket, 0, oneContext, oneSyntax), service, ndrSyntax)
	_, err := exchange(pipe, packetBind, packetBindAck, body)
	return err
}

func call(pipe *smb2.File, operation uint32, stub []byte) ([]byte, error) {
	return exchange(pipe, packetRequest, packetResponse, append(words(uint32(len(stub)), operation<<16), stub...))
}

func words(values ...uint32) (b []byte) {
	for _, value := range values {
		b = le.AppendUint32(b, value)
	}
	return b
}

// exchange sends one packet, and returns the joined bodies of the answer's fragments.
func exchange(pipe *smb2.File, kind, answerKind byte, body []byte) (answer []byte, _ error) {
	const version, wholePacket, littleEndian, callID = 5, 3, 0x10, 1
	packet := slices.Concat([]byte{version, 0, kind, wholePacket}, words(littleEndian, uint32(packetHeader+len(body)), callID), body)
	if _, err := pipe.WriteAt(packet, 0); err != nil {
		return nil, err
	}
	const bodyAt, longestAnswer = packetHeader + 8, 1 << 20
	for fragment := make([]byte, largestPacket); len(answer) < longestAnswer; {
		n, err := pipe.ReadAt(fragment, 0)
		if err != nil {
			return nil, err
		}
		if n < bodyAt || fragment[2] != answerKind || fragment[4] != littleEndian || int(le.Uint16(fragment[8:])) != n {
			break
		}
		if answer = append(answer, fragment[bodyAt:n]...); fragment[3]&lastFragment != 0 {
			return answer, nil
		}
	}
	return nil, errors.New("the server has refused the call")
}

// parseShareInfo reads a SHARE_INFO_502_I, which its strings, its descriptor and the call's status follow.
func parseShareInfo(answer []byte) ([]byte, error) {
	const accessDenied = 5
	switch {
	case len(answer) < 4:
		return nil, errMalformed
	case le.Uint32(answer[len(answer)-4:]) == accessDenied:
		return nil, fmt.Errorf("unless the account is one of a Windows server's Administrators, Power Users or Server Operators, %w", errRefused)
	case le.Uint32(answer[len(answer)-4:]) != 0:
		return nil, fmt.Errorf("the server has answered with the error %d", le.Uint32(answer[len(answer)-4:]))
	}
	rest, isShort := bytes.NewBuffer(answer[:len(answer)-4]), false
	take := func(n int) []byte {
		isShort = isShort || n > rest.Len()
		taken := rest.Next(n)
		rest.Next(-n & 3)
		return taken
	}
	word := func() int { return int(le.Uint32(append(slices.Clone(take(4)), 0, 0, 0, 0))) }
	var fields [12]int
	for i := range fields {
		fields[i] = word()
	}
	const level, info, name, remark, path, password, descriptor = 0, 1, 2, 4, 8, 9, 11
	for _, text := range []int{name, remark, path, password} {
		if fields[text] != 0 {
			take(8)
			take(2 * word())
		}
	}
	var raw []byte
	if fields[descriptor] != 0 {
		raw = append([]byte{}, take(word())...)
	}
	if isShort || rest.Len() > 0 || fields[level] != 502 || fields[info] == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	return raw, nil
}

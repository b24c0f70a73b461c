package s7comm

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"time"
)

// The function group and the subfunction of a user data request.
const (
	countBlocks    = 0x4301
	listBlocks     = 0x4302
	readStatusList = 0x4401
	readClock      = 0x4701
	setClock       = 0x4702
)

// Error codes of a user data reply.
const (
	errorNoBlock     = 0xd20e
	errorUnknownList = 0xd401
	errorInvalidTime = 0xdc01
)

// itemHeaderSize covers the return code, the transport size and the length of user data.
const itemHeaderSize = 4

// runUserData returns nil parameters for a malformed request.
func (s *Server) runUserData(parameters, data []byte) (replyParameters, replyData []byte) {
	const requestSize, responseFlag = 8, 0x80
	if len(parameters) < requestSize || !bytes.HasPrefix(parameters, []byte{0x00, 0x01, 0x12}) {
		return nil, nil
	}
	result, errorCode := s.runUserFunction(getWord(parameters, 5), data[min(itemHeaderSize, len(data)):])
	replyParameters = append([]byte{0x00, 0x01, 0x12, 0x08, 0x12, responseFlag | parameters[5]&0x0f, parameters[6], 1, 0, 0}, encodeWords(errorCode)...)
	if result == nil {
		return replyParameters, []byte{itemMissing, 0, 0, 0}
	}
	return replyParameters, slices.Concat([]byte{itemOK, transportOctets}, encodeWords(len(result)), result)
}

func (s *Server) runUserFunction(function int, argument []byte) (result []byte, errorCode int) {
	switch {
	case function == readStatusList && len(argument) == 4:
		records := s.listStatusRecords(getWord(argument, 0))
		if records == nil {
			return nil, errorUnknownList
		}
		return slices.Concat(argument, encodeWords(len(records[0]), len(records)), slices.Concat(records...)), 0
	case function == countBlocks:
		for _, blocks := range programBlocks {
			result = append(result, encodeWords(blocks.blockType, len(blocks.numbers))...)
		}
		return result, 0
	case function == listBlocks && len(argument) == 2:
		return encodeBlockList(getWord(argument, 0))
	case function == readClock:
		return encodeTime(time.Now().UTC().Add(s.clockOffset)), 0
	case function == setClock && len(argument) == 10:
		requested, err := time.Parse(timeLayout, hex.EncodeToString(argument[2:8]))
		if err != nil {
			return nil, errorInvalidTime
		}
		s.clockOffset = time.Until(requested)
		return nil, 0
	}
	return nil, errorNotImplemented
}

// programBlocks lists the blocks of the types OB, FB, FC, DB, SDB, SFC and SFB.
var programBlocks = []struct {
	blockType, language int
	numbers             []int
}{
	{0x3038, 1, []int{1, 35, 100}}, {0x3045, 2, nil}, {0x3043, 2, []int{1, 2, 10}}, {0x3041, 5, []int{1}},
	{0x3042, 7, []int{0, 1, 2, 3, 4, 7, 90, 122, 1000}},
	{0x3044, 1, []int{0, 1, 2, 3, 4, 5, 6, 13, 14, 15, 20, 21, 22, 23, 24, 46, 47, 51, 52, 58, 59, 64}},
	{0x3046, 1, []int{0, 1, 2, 3, 4, 5, 8, 9, 12, 13, 14, 15, 52, 53, 54}},
}

func encodeBlockList(blockType int) (entries []byte, errorCode int) {
	const loadedFlags = 0x22
	for _, blocks := range programBlocks {
		for index := 0; index < len(blocks.numbers) && blocks.blockType == blockType; index++ {
			entries = append(entries, encodeWords(blocks.numbers[index], loadedFlags<<8|blocks.language)...)
		}
	}
	if entries == nil {
		return nil, errorNoBlock
	}
	return entries, 0
}

// timeLayout is a DATE_AND_TIME up to its seconds. Each digit takes four bits.
const timeLayout = "060102150405"

// encodeTime returns a reserved byte, the century, and a DATE_AND_TIME, which
// ends with the milliseconds and the weekday.
func encodeTime(now time.Time) []byte {
	encoded, _ := hex.DecodeString(fmt.Sprintf("00%02d%s%03d%d", now.Year()/100, now.Format(timeLayout), now.Nanosecond()/1e6, now.Weekday()+1)) // it has only digits
	return encoded
}

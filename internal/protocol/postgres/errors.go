package postgres

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Report is the content of an ErrorResponse or a NoticeResponse.
type Report struct {
	// Severity is FATAL if it is empty.
	Severity string `json:"severity"`
	Code     string `json:"code"`
	Message  string `json:"message"`
	Detail   string `json:"detail,omitempty"`
	Hint     string `json:"hint,omitempty"`
	// Position counts the characters of the query from 1. It is optional.
	Position int `json:"position,omitempty"`
	// Location is "file:line:routine" in the server's source code.
	Location string `json:"location"`
}

func (r Report) Error() string { return r.Message + " (SQLSTATE " + r.Code + ")" }

// Encode returns the frame of the report.
func (r Report) Encode() []byte {
	severity, frameType, position := cmp.Or(r.Severity, "FATAL"), byte(TypeError), ""
	if severity == "WARNING" {
		frameType = TypeNotice
	}
	if r.Position > 0 {
		position = strconv.Itoa(r.Position)
	}
	const fieldTypes = "SVCMDHPFLR"
	var payload []byte
	for index, value := range append([]string{severity, severity, r.Code, r.Message, r.Detail, r.Hint, position}, strings.SplitN(r.Location, ":", 3)...) {
		if value != "" {
			payload = append(append(payload, fieldTypes[index]), EncodeStrings(value)...)
		}
	}
	return EncodeFrame(frameType, payload, []byte{0})
}

// ParseReport decodes an ErrorResponse or NoticeResponse frame.
func ParseReport(frame []byte) Report {
	_, cursor := OpenFrame(frame)
	fields := map[uint64]string{}
	for fieldType := cursor.ReadUint(1); fieldType != 0; fieldType = cursor.ReadUint(1) {
		fields[fieldType] = cursor.ReadString()
	}
	position, _ := strconv.Atoi(fields['P']) // An absent position is 0.
	return Report{
		Severity: fields['S'], Code: fields['C'], Message: fields['M'], Detail: fields['D'], Hint: fields['H'],
		Position: position, Location: fields['F'] + ":" + fields['L'] + ":" + fields['R'],
	}
}

// SQLSTATE codes of handshake errors.
const (
	codeFeatureNotSupported  = "0A000"
	codeProtocolViolation    = "08P01"
	codeInvalidParameter     = "22023"
	codeInvalidAuthorization = "28000"
	codeInvalidPassword      = "28P01"
	codeTooManyConnections   = "53300"
	codeIdleSessionTimeout   = "57P05"
)

// LocationVersion is the PostgreSQL release whose source locations the
// handshake errors cite.
const LocationVersion = "15.18"

func newFatal(code, location, format string, arguments ...any) Report {
	return Report{Code: code, Location: location, Message: fmt.Sprintf(format, arguments...)}
}

func (r Report) addDetail(format string, arguments ...any) Report {
	r.Detail = fmt.Sprintf(format, arguments...)
	return r
}

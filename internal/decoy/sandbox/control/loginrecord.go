package control

import (
	"encoding/binary"
	"runtime"
)

// Values of LoginRecord.Type.
const (
	RecordRunLevel = 1
	RecordBoot     = 2
	RecordLogin    = 7
	RecordLogout   = 8
)

// BootRecordCount is the number of records in utmp before those of terminals.
const BootRecordCount = 2

// LoginRecord is an entry of utmp or wtmp.
type LoginRecord struct {
	Type             byte
	PID              int
	Line, User, Host string
	// Time is in Unix seconds.
	Time int
}

// Encode returns glibc's struct utmp.
func (r LoginRecord) Encode() []byte {
	size, timeOffset := 400, 344
	if runtime.GOARCH == "amd64" { // it keeps the layout of 32-bit x86
		size, timeOffset = 384, 340
	}
	record := make([]byte, size)
	record[0] = r.Type
	binary.LittleEndian.PutUint32(record[4:], uint32(r.PID))
	copy(record[8:40], r.Line)
	copy(record[40:44], r.Line[max(len(r.Line)-4, 0):])
	copy(record[44:76], r.User)
	copy(record[76:332], r.Host)
	binary.LittleEndian.PutUint32(record[timeOffset:], uint32(r.Time))
	return record
}

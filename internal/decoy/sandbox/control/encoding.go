package control

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

// The encoding is binary because JSON would alter commands that are not UTF-8,
// and because every guest would have to build its reflection tables.

var errMalformed = errors.New("malformed control packet")

// postedFlag marks the code of a request that gets no reply.
const postedFlag = 0x80

// EncodeRequest returns a packet. With isPosted, the server sends no reply, and
// exits if the request fails.
func EncodeRequest(request Request, isPosted bool) []byte {
	code, fields := request.listFields()
	if isPosted {
		code |= postedFlag
	}
	const usualSize = 512
	return appendFields(append(make([]byte, 0, usualSize), byte(code)), fields...)
}

func decodeRequest(packet []byte) (request Request, isPosted bool, err error) {
	if len(packet) == 0 || int(packet[0]&^postedFlag) >= len(requestConstructors) {
		return nil, false, errMalformed
	}
	request = requestConstructors[packet[0]&^postedFlag]()
	_, fields := request.listFields()
	d := decoder{packet: packet[1:]}
	d.readFields(fields...)
	return request, packet[0]&postedFlag != 0, d.err
}

// DecodeReply does not retain packet.
func DecodeReply(packet []byte) (reply Reply, err error) {
	d := decoder{packet: packet}
	d.readFields(reply.listFields()...)
	return reply, d.err
}

func appendFields(packet []byte, fields ...any) []byte {
	for _, field := range fields {
		switch field := field.(type) {
		case *uint64:
			packet = binary.AppendUvarint(packet, *field)
		case *int:
			packet = binary.AppendUvarint(packet, uint64(*field))
		case *bool:
			if packet = append(packet, 0); *field {
				packet[len(packet)-1] = 1
			}
		case *string:
			packet = append(binary.AppendUvarint(packet, uint64(len(*field))), *field...)
		case *[]byte:
			packet = append(binary.AppendUvarint(packet, uint64(len(*field))), *field...)
		case *[]uint64:
			packet = binary.AppendUvarint(packet, uint64(len(*field)))
			for _, number := range *field {
				packet = binary.AppendUvarint(packet, number)
			}
		case *[]string:
			packet = binary.AppendUvarint(packet, uint64(len(*field)))
			for index := range *field {
				packet = appendFields(packet, &(*field)[index])
			}
		case *[]File:
			packet = binary.AppendUvarint(packet, uint64(len(*field)))
			for index := range *field {
				f := &(*field)[index]
				packet = appendFields(packet, &f.Path, &f.Mode, &f.UID, &f.GID, &f.Delay, &f.Content)
			}
		case *netip.AddrPort:
			packet = appendFields(packet, new(field.String()))
		case *Account:
			packet = appendFields(packet, &field.Name, &field.UID, &field.GID, &field.Home, &field.Shell)
		default:
			panic("control field has an unsupported type")
		}
	}
	return packet
}

// decoder returns zero values after an error.
type decoder struct {
	packet []byte
	err    error
}

func (d *decoder) readNumber() uint64 {
	number, size := binary.Uvarint(d.packet)
	if size <= 0 {
		d.packet, d.err = nil, errMalformed
		return 0
	}
	d.packet = d.packet[size:]
	return number
}

func (d *decoder) readLength() uint64 {
	length := d.readNumber()
	if length > uint64(len(d.packet)) {
		d.packet, d.err = nil, errMalformed
		return 0
	}
	return length
}

// readBytes shares the memory of the packet.
func (d *decoder) readBytes() (data []byte) {
	length := d.readLength()
	data, d.packet = d.packet[:length], d.packet[length:]
	return data
}

func (d *decoder) readString() string { return string(d.readBytes()) }

func (d *decoder) readFields(fields ...any) {
	for _, field := range fields {
		switch field := field.(type) {
		case *uint64:
			*field = d.readNumber()
		case *int:
			*field = int(d.readNumber())
		case *bool:
			*field = d.readNumber() != 0
		case *string:
			*field = d.readString()
		case *[]byte:
			*field = d.readBytes()
		case *[]uint64:
			for range d.readLength() {
				*field = append(*field, d.readNumber())
			}
		case *[]string:
			for range d.readLength() {
				*field = append(*field, d.readString())
			}
		case *[]File:
			for range d.readLength() {
				var f File
				d.readFields(&f.Path, &f.Mode, &f.UID, &f.GID, &f.Delay, &f.Content)
				*field = append(*field, f)
			}
		case *netip.AddrPort:
			*field, _ = netip.ParseAddrPort(d.readString()) // only the zero value's text is invalid
		case *Account:
			d.readFields(&field.Name, &field.UID, &field.GID, &field.Home, &field.Shell)
		}
	}
}

// Exit reports the end of a program.
type Exit struct {
	ProcessID uint64
	Status    unix.WaitStatus
	// StartError is not 0 if the program never ran.
	StartError unix.Errno
}

// ExitRecord is an encoded Exit.
type ExitRecord [16]byte

// Encode is the inverse of ExitRecord.Decode.
func (e Exit) Encode() (record ExitRecord) {
	binary.NativeEndian.PutUint64(record[:], e.ProcessID)
	binary.NativeEndian.PutUint32(record[8:], uint32(e.Status))
	binary.NativeEndian.PutUint32(record[12:], uint32(e.StartError))
	return record
}

// Decode is the inverse of Exit.Encode.
func (r ExitRecord) Decode() Exit {
	return Exit{
		ProcessID:  binary.NativeEndian.Uint64(r[:]),
		Status:     unix.WaitStatus(binary.NativeEndian.Uint32(r[8:])),
		StartError: unix.Errno(binary.NativeEndian.Uint32(r[12:])),
	}
}

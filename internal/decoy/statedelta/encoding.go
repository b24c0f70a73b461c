package statedelta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"
	"time"
)

// Version is the first byte of Delta.Operations.
const Version = 1

const (
	// FileSizeLimit bounds each offset and length.
	FileSizeLimit = 1 << 31
	// OperationCountLimit bounds the operations of one delta.
	OperationCountLimit = 4096
	userSizeLimit       = 255
)

// ErrMalformed reports Operations that Append cannot have produced.
var ErrMalformed = errors.New("malformed delta")

// codec encodes fields to data, or decodes them from it.
type codec struct {
	data       []byte
	isDecoding bool
	isInvalid  bool
}

func (c *codec) require(isValid bool) { c.isInvalid = c.isInvalid || !isValid }

func codeInteger[Integer ~uint8 | ~uint32 | ~int64](c *codec, value *Integer, limit uint64) {
	number := uint64(*value)
	if c.isDecoding {
		var size int
		number, size = binary.Uvarint(c.data)
		c.require(size > 0)
		c.data, *value = c.data[max(size, 0):], Integer(number)
	} else {
		c.data = binary.AppendUvarint(c.data, number)
	}
	c.require(number <= limit)
}

func codeBytes[Bytes string | []byte](c *codec, value *Bytes, sizeLimit uint64) {
	size := int64(len(*value))
	switch codeInteger(c, &size, sizeLimit); {
	case !c.isDecoding:
		c.data = append(c.data, *value...)
	case c.isInvalid || size > int64(len(c.data)):
		c.isInvalid = true
	case size > 0:
		*value, c.data = Bytes(c.data[:size:size]), c.data[size:]
	}
}

func (c *codec) codePath(value *string) {
	codeBytes(c, value, PathSizeLimit)
	c.require(path.IsAbs(*value) && path.Clean(*value) == *value && !strings.Contains(*value, "\x00"))
}

func (c *codec) codeUser(value *string) {
	codeBytes(c, value, userSizeLimit)
	c.require(*value != "" && !strings.ContainsAny(*value, "\x00\n:/"))
}

// codeTime counts seconds from the zero time, up to the year 9999.
func (c *codec) codeTime(value *time.Time) {
	const unixEpoch, secondsLimit = 62135596800, 315537897599
	seconds, nanoseconds := value.Unix()+unixEpoch, uint32(value.Nanosecond())
	codeInteger(c, &seconds, secondsLimit)
	codeInteger(c, &nanoseconds, uint64(time.Second-1))
	if c.isDecoding && (seconds != 0 || nanoseconds != 0) {
		*value = time.Unix(seconds-unixEpoch, int64(nanoseconds))
	}
}

func (c *codec) codeOwnership(a *Attributes) {
	codeInteger(c, &a.Mode, TypeMask|0o7777)
	codeInteger(c, &a.UID, math.MaxInt32)
	codeInteger(c, &a.GID, math.MaxInt32)
}

func (c *codec) codeOperation(o *Operation) {
	codeInteger(c, &o.Kind, math.MaxUint8)
	if o.Kind != AddAccount && o.Kind != AddLogin && o.Kind != ReportDirectory && o.Kind != AddJob {
		c.codePath(&o.Path)
	}
	switch o.Kind {
	case Create:
		c.codeOwnership(&o.Attributes)
		c.require(o.Mode&TypeMask == TypeRegular || o.Mode&TypeMask == TypeDirectory)
	case Write:
		codeInteger(c, &o.Offset, InlineSizeLimit)
		codeBytes(c, &o.Data, InlineSizeLimit)
	case CopyRange:
		c.codePath(&o.Source)
		fallthrough
	case WritePayload:
		codeInteger(c, &o.Offset, FileSizeLimit)
		fallthrough
	case Truncate:
		codeInteger(c, &o.Length, FileSizeLimit)
	case Replace:
		codeBytes(c, &o.Data, InlineSizeLimit)
	case Rename:
		c.codePath(&o.Source)
	case Remove:
	case SetAttributes:
		c.codeOwnership(&o.Attributes)
		c.codeTime(&o.AccessTime)
		c.codeTime(&o.ModTime)
		codeInteger(c, &o.Comparison, uint64(CompareChecksum))
		codeInteger(c, &o.Size, FileSizeLimit)
		codeInteger(c, &o.Checksum, math.MaxUint32)
	case Summarize:
		codeInteger(c, &o.LineCount, FileSizeLimit)
		codeBytes(c, &o.Data, math.MaxUint8)
	case AddAccount:
		c.codeUser(&o.User)
		codeInteger(c, &o.UID, math.MaxInt32)
		c.codeTime(&o.StartTime)
	case AddJob:
		codeBytes(c, &o.Data, PathSizeLimit)
		codeInteger(c, &o.UID, math.MaxInt32)
		codeInteger(c, &o.PID, math.MaxInt32)
		fallthrough
	case AddLogin:
		c.codeUser(&o.User)
		c.codeTime(&o.StartTime)
		c.codeTime(&o.EndTime)
	case ReportDirectory:
		codeBytes(c, &o.Path, PathSizeLimit)
		codeInteger(c, &o.Channel, math.MaxUint32)
	default:
		c.isInvalid = true
	}
}

// Append adds operation to encoded, which is empty or a result of Append. It fails
// with ErrMalformed if a field is out of range.
func Append(encoded []byte, operation Operation) ([]byte, error) {
	c := codec{data: encoded}
	if len(encoded) == 0 {
		c.data = append(c.data, Version)
	}
	if c.codeOperation(&operation); c.isInvalid {
		return encoded, fmt.Errorf("%w: a field of the operation of kind %d is out of range", ErrMalformed, operation.Kind)
	}
	return c.data, nil
}

// Decode returns the operations of a delta. Their Data shares the memory of encoded.
func Decode(encoded []byte) ([]Operation, error) {
	if len(encoded) == 0 || encoded[0] != Version {
		return nil, fmt.Errorf("%w: its version is not %d", ErrMalformed, Version)
	}
	var operations []Operation
	for c := (codec{data: encoded[1:], isDecoding: true}); len(c.data) > 0; {
		var operation Operation
		if c.codeOperation(&operation); c.isInvalid || len(operations) == OperationCountLimit {
			return nil, fmt.Errorf("%w: operation %d is invalid", ErrMalformed, len(operations))
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

// AttachPayload sets the Data of each WritePayload in operations to its part of payload.
func AttachPayload(operations []Operation, payload []byte) error {
	for index := range operations {
		if o := &operations[index]; o.Kind == WritePayload {
			if o.Length > int64(len(payload)) {
				return fmt.Errorf("%w: operation %d needs %d bytes of payload, but %d remain", ErrMalformed, index, o.Length, len(payload))
			}
			o.Data, payload = payload[:o.Length], payload[o.Length:]
		}
	}
	return nil
}

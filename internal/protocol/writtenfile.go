package protocol

import (
	"slices"
	"strconv"
	"strings"
)

// A session that stays cheap has no slot that could record its files. An emulator therefore adds
// them to the end of a reply, as empty Fields, and the proxy logs those of each delivered reply.

const writtenFilePrefix = "written_file="

// The limits of one reply: of the paths and contents, and of the number of files.
const (
	WrittenFileSizeLimit  = 256 << 10
	WrittenFileCountLimit = 128
)

// WrittenFile is a version of a regular file.
type WrittenFile struct {
	Path string
	Size int64
	// Mode holds the permission bits.
	Mode      uint32
	IsDeleted bool
	// Content is empty if it exceeds a limit.
	Content string
}

// AddWrittenFile requires that file.Path has no NUL byte.
func AddWrittenFile(output *Message, file WrittenFile) {
	parts := []string{
		file.Path, strconv.FormatInt(file.Size, 10), strconv.FormatUint(uint64(file.Mode), 8),
		strconv.FormatBool(file.IsDeleted), strconv.Itoa(len(file.Content)), file.Content,
	}
	appendFieldText(output, writtenFilePrefix, strings.Join(parts, "\x00"))
}

// TakeWrittenFiles removes the arguments of AddWrittenFile from output. It ignores all from a malformed one on.
func TakeWrittenFiles(output *Message) (files []WrittenFile) {
	const partCount, maxHeaderSize = 6, 64
	joined := joinFieldText(writtenFilePrefix, WrittenFileSizeLimit+WrittenFileCountLimit*maxHeaderSize, *output)
	if joined == "" {
		return nil
	}
	output.Fields = slices.DeleteFunc(slices.Clone(output.Fields), func(field Field) bool { return strings.HasPrefix(field.Type, writtenFilePrefix) })
	for len(files) < WrittenFileCountLimit {
		parts := strings.SplitN(joined, "\x00", partCount)
		if len(parts) < partCount {
			break
		}
		size, sizeErr := strconv.ParseInt(parts[1], 10, 64)
		mode, modeErr := strconv.ParseUint(parts[2], 8, 12)
		contentSize, contentErr := strconv.ParseUint(parts[4], 10, 31)
		if sizeErr != nil || modeErr != nil || contentErr != nil || int(contentSize) > len(parts[5]) {
			break
		}
		files = append(files, WrittenFile{Path: parts[0], Size: size, Mode: uint32(mode), IsDeleted: parts[3] == "true", Content: parts[5][:contentSize]})
		joined = parts[5][contentSize:]
	}
	return files
}

package programs

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"strconv"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// The programs in this file print no typed fields. A hash, a length or an encoding of a
// volatile value must be equal on the full machine, or the handoff is refused.

// escalateIfVolatile hands the session off before it sees a digest that no replay
// could reproduce. If that fails, the emulator's own result is still right.
func (c *invocation) escalateIfVolatile(data text.Text) {
	isVolatile := data.HasField(text.Random) || data.DependsOnTime()
	c.EscalateUnless(!isVolatile)
	c.hasVolatileInput = c.hasVolatileInput || isVolatile
}

// markDerived returns result, which is a fragment once escalateIfVolatile has escalated.
func (c *invocation) markDerived(result string) text.Text {
	if c.hasVolatileInput && result != "" {
		return text.NewField(text.Fragment, result)
	}
	return text.New(result)
}

// summarizeInput passes what it reads to visit. If visit is nil, it uses the
// summary of a file that was too large to store.
func (c *invocation) summarizeInput(input *kernel.Reader, visit func(data string)) *vfs.Summary {
	if file, ok := input.File.(kernel.DiskFile); ok && visit == nil && file.GetSummary() != nil {
		return file.GetSummary()
	}
	summary := vfs.NewSummary()
	for chunk := range input.Chunks {
		if c.GetName() != "wc" {
			c.escalateIfVolatile(chunk)
		} else if len(c.options) == 0 || c.hasOption("c") {
			c.EscalateIfTimeDependent(chunk)
		}
		summary.Append(chunk)
		if visit != nil {
			visit(chunk.Data)
		}
	}
	return summary
}

func runSHA256Sum(c *invocation) {
	c.readInputs(c.reportFileError, func(name text.Text, input *kernel.Reader) {
		c.RequireSupport(!strings.ContainsAny(name.Data, "\\\r\n"))
		if summary := c.summarizeInput(input, nil); input.Err == nil {
			c.PrintFormat("%s  %s\n", c.markDerived(hex.EncodeToString(summary.Digest.Sum(nil))), name)
		}
	})
}

func runDigest(newHash func() hash.Hash) func(*invocation) {
	return func(c *invocation) {
		c.readInputs(c.reportFileError, func(name text.Text, input *kernel.Reader) {
			c.RequireSupport(!strings.ContainsAny(name.Data, "\\\r\n"))
			digest := newHash()
			for chunk := range input.Chunks {
				c.escalateIfVolatile(chunk)
				digest.Write(chunk.GetBytes())
			}
			if input.Err == nil {
				c.PrintFormat("%s  %s\n", c.markDerived(hex.EncodeToString(digest.Sum(nil))), name)
			}
		})
	}
}

func runWc(c *invocation) {
	letters := strings.Map(func(letter rune) rune {
		if len(c.options) > 0 && !c.hasOption(string(letter)) {
			return -1
		}
		return letter
	}, "lwc")
	width := 1
	if len(letters) > 1 || len(c.operands) > 1 {
		width = c.computeCountWidth()
	}
	printCounts := func(counts map[rune]int64, name text.Text) {
		var columns []text.Text
		for _, letter := range letters {
			columns = append(columns, text.Format("%*d", width, counts[letter]))
		}
		if len(c.operands) > 0 {
			columns = append(columns, name)
		}
		c.PrintFormat("%s\n", text.Join(columns, " "))
	}
	totals := map[rune]int64{}
	c.readInputs(func(name text.Text, err error) {
		c.RequireSupport(name.Data != "")
		c.reportFileError(name, err)
	}, func(name text.Text, input *kernel.Reader) {
		counts := c.countInput(input, strings.Contains(letters, "w"))
		for letter, count := range counts {
			totals[letter] += count
		}
		if input.Err != nil { // the diagnostic precedes the counts
			c.reportFileError(name, input.Err)
			input.Err = nil
		}
		printCounts(counts, name)
	})
	if len(c.operands) > 1 {
		printCounts(totals, text.New("total"))
	}
}

func (c *invocation) countInput(input *kernel.Reader, countsWords bool) map[rune]int64 {
	var wordCount int64
	var visit func(string)
	if isInWord := false; countsWords {
		visit = func(data string) {
			for _, character := range []byte(data) {
				switch {
				case character == ' ' || character >= '\t' && character <= '\r':
					isInWord = false
				case character > ' ' && character <= '~' && !isInWord:
					wordCount, isInWord = wordCount+1, true
				}
			}
			c.RequireSupport(!c.HasMultibyteLocale() || !strings.ContainsFunc(data, func(character rune) bool { return character > '~' }))
		}
	}
	summary := c.summarizeInput(input, visit)
	return map[rune]int64{'l': summary.LineCount, 'w': wordCount, 'c': summary.Size}
}

// computeCountWidth returns the digits of the inputs' total size, or at least 7
// if one of them is not a regular file.
func (c *invocation) computeCountWidth() int {
	const streamWidth = 7
	width, totalSize := 1, int64(0)
	for _, name := range c.listOperands("-") {
		node, err := c.Stat(name.Data)
		if file, ok := c.Files[kernel.Stdin].(kernel.DiskFile); ok && name.Data == "-" {
			node = file.Node
		} else if name.Data == "-" {
			node = nil
		}
		if node != nil && node.HasType(vfs.TypeRegular) {
			totalSize += node.Size
		} else if err == nil || name.Data == "-" {
			width = streamWidth
		}
	}
	return max(width, len(strconv.FormatInt(totalSize, 10)))
}

func runBase64(c *invocation) {
	c.RequireSupport(len(c.operands) <= 1)
	c.readInputs(func(name text.Text, err error) {
		if errors.Is(err, syscall.EISDIR) {
			c.failWithError(1, err, "read error")
		} else {
			c.reportFileError(name, err)
		}
	}, func(_ text.Text, input *kernel.Reader) {
		if !c.hasOption("d") {
			c.encodeBase64(input)
		} else if !c.decodeBase64(input) {
			c.fail(1, "invalid input")
		}
	})
}

func (c *invocation) encodeBase64(input *kernel.Reader) {
	lineSize, column := c.parseCount(c.getOption('w', "76")), 0
	printEncoded := func(data string) {
		var lines []byte
		for _, character := range base64.StdEncoding.AppendEncode(nil, []byte(data)) {
			if lines, column = append(lines, character), column+1; column == lineSize {
				lines, column = append(lines, '\n'), 0
			}
		}
		c.Print(c.markDerived(string(lines)))
	}
	pending := ""
	for chunk := range input.Chunks {
		c.escalateIfVolatile(chunk)
		pending += chunk.Data
		size := len(pending) - len(pending)%3
		printEncoded(pending[:size])
		pending = pending[size:]
	}
	if printEncoded(pending); column > 0 && lineSize > 0 {
		c.Print(text.New("\n"))
	}
}

// decodeBase64 prints the bytes that precede an invalid character, as coreutils does.
func (c *invocation) decodeBase64(input *kernel.Reader) (isValid bool) {
	const groupSize = 4
	pending := ""
	isValid = true
	for chunk := range input.Chunks {
		c.escalateIfVolatile(chunk)
		var decoded []byte
		for pending += strings.ReplaceAll(chunk.Data, "\n", ""); isValid && len(pending) >= groupSize; pending = pending[groupSize:] {
			decoded, isValid = appendDecodedGroup(decoded, pending[:groupSize])
		}
		if c.Print(c.markDerived(string(decoded))); !isValid {
			return false
		}
	}
	decoded, isValid := appendDecodedGroup(nil, pending)
	c.Print(c.markDerived(string(decoded)))
	return isValid
}

func appendDecodedGroup(decoded []byte, group string) (result []byte, isValid bool) {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	rest := strings.TrimLeft(group, alphabet)
	// The only possible error is a single digit, which encodes no byte.
	result, _ = base64.RawStdEncoding.AppendDecode(decoded, []byte(group[:len(group)-len(rest)]))
	return result, len(group)%4 == 0 && (rest == "" || rest == "=" || rest == "==")
}

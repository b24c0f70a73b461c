package template

import "strings"

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isUpper(character byte) bool { return character >= 'A' && character <= 'Z' }

func isLower(character byte) bool { return character >= 'a' && character <= 'z' }

func isHexByte(character byte) bool {
	return isDigit(character) || character|0x20 >= 'a' && character|0x20 <= 'f'
}

func isBase64Byte(character byte) bool {
	return isDigit(character) || isUpper(character) || isLower(character) || character == '+' || character == '/' || character == '='
}

func isWordByte(character byte) bool {
	return isDigit(character) || isUpper(character) || isLower(character) || character >= 0x80 || strings.IndexByte("_.-+@", character) >= 0
}

func countPrefix(text string, isMember func(byte) bool) (size int) {
	for size < len(text) && isMember(text[size]) {
		size++
	}
	return size
}

func countBytes(text string, isMember func(byte) bool) (count int) {
	for index := range len(text) {
		if isMember(text[index]) {
			count++
		}
	}
	return count
}

func isHexadecimal(command string) bool {
	return len(command) >= 2 && len(command)%2 == 0 && isDigit(command[0]) && countPrefix(command, isHexByte) == len(command)
}

// isEncoded reports whether text has the mixture of cases of base64, and is neither a path nor an assignment.
func isEncoded(text string) bool {
	const minDirectorySize = 3
	directory, _, _ := strings.Cut(strings.TrimPrefix(text, "/"), "/")
	return countBytes(text, isUpper) >= len(text)/6 && countBytes(text, isLower) >= len(text)/8 && (len(directory) < minDirectorySize || !vocabulary[directory]) &&
		!strings.Contains(strings.TrimRight(text, "="), "=")
}

// isKnown reports whether word, or each of its parts, is in the vocabulary. So is punctuation alone.
func isKnown(word string) bool {
	if word[0] == '-' && len(word) > 1 { // The case of an option matters.
		return false
	}
	if word = strings.ToLower(word); vocabulary[word] {
		return true
	}
	for part := range strings.FieldsFuncSeq(word, func(character rune) bool { return strings.ContainsRune("_.-@", character) }) {
		if !vocabulary[part] && (part != "d" || !strings.HasSuffix(word, ".d")) {
			return false
		}
	}
	return true
}

// isRandom reports whether people would hardly have given a program or an option that name.
func isRandom(word string) bool {
	const maxConsonantCount, maxVersionSize = 4, 2
	name := strings.TrimRight(word, "0123456789.")
	upperCount := countBytes(name, isUpper)
	if name == "" || len(word)-len(name) > maxVersionSize || countBytes(name, isDigit) > 0 || upperCount > 1 && countBytes(name, isLower) > 0 {
		return true
	}
	consonantCount := 0
	for _, character := range []byte(strings.ToLower(name)) {
		if consonantCount++; !isLower(character) || strings.IndexByte("aeiouy", character) >= 0 {
			consonantCount = 0
		} else if consonantCount > maxConsonantCount {
			return true
		}
	}
	return false
}

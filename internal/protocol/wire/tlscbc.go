package wire

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha1"
	"crypto/tls"
	"encoding/binary"
	"slices"
)

// The CBC records of RFC 5246, section 6.2.3.2. The client has the keys, so their timing needs no protection.

func (c *recordCipher) computeMAC(header, content []byte) []byte {
	mac := hmac.New(sha1.New, c.macKey)
	mac.Write(c.buildAdditionalData(header, len(content)))
	mac.Write(content)
	return mac.Sum(nil)
}

// chainIV follows each record. Only TLS 1.0 uses the result.
func (c *recordCipher) chainIV(record []byte) { c.iv = bytes.Clone(record[len(record)-aes.BlockSize:]) }

func (c *recordCipher) appendCBCRecord(output []byte, contentType byte, content []byte) []byte {
	header := binary.BigEndian.AppendUint16([]byte{contentType}, c.suite.version)
	paddingSize := aes.BlockSize - (len(content)+sha1.Size)%aes.BlockSize
	body := slices.Concat(content, c.computeMAC(header, content), bytes.Repeat([]byte{byte(paddingSize - 1)}, paddingSize))
	var explicitIV []byte
	if c.suite.version > tls.VersionTLS10 {
		rand.Read(c.iv)
		explicitIV = c.iv
	}
	block, _ := aes.NewCipher(c.key) // The key has a valid size.
	cipher.NewCBCEncrypter(block, c.iv).CryptBlocks(body, body)
	output = binary.BigEndian.AppendUint16(append(output, header...), uint16(len(explicitIV)+len(body)))
	output = append(append(output, explicitIV...), body...)
	c.chainIV(body)
	c.sequence++
	return output
}

func (c *recordCipher) openCBCRecord(record []byte) (contentType byte, content []byte, err error) {
	iv, body := c.iv, record[recordHeaderSize:]
	if c.suite.version > tls.VersionTLS10 && len(body) >= aes.BlockSize {
		iv, body = body[:aes.BlockSize], body[aes.BlockSize:]
	}
	if len(body) <= sha1.Size || len(body)%aes.BlockSize != 0 {
		return 0, nil, errBadRecord
	}
	c.chainIV(body)
	block, _ := aes.NewCipher(c.key) // The key has a valid size.
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(body, body)
	paddingByte := body[len(body)-1]
	body, isPadded := bytes.CutSuffix(body, bytes.Repeat([]byte{paddingByte}, int(paddingByte)+1))
	size := len(body) - sha1.Size
	if !isPadded || size < 0 || !hmac.Equal(body[size:], c.computeMAC(record, body[:size])) {
		return 0, nil, errBadRecord
	}
	c.sequence++
	return record[0], body[:size], nil
}

package sinkhole

import (
	"bufio"
	"io"
	"net/textproto"
	"strings"
)

const commandSizeLimit = 1024

// serveSMTP accepts and discards all mail. It reports the connection, and each
// recipient with its sender.
func serveSMTP(input io.Reader, output io.Writer, _ string, report func(detail string)) {
	report("")
	reader := bufio.NewReaderSize(input, commandSizeLimit)
	sendReply := func(reply string) bool {
		_, err := io.WriteString(output, reply+"\r\n")
		return err == nil
	}
	var sender string
	for reply := "220 mail ESMTP"; sendReply(reply); {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return
		}
		command := strings.TrimRight(string(line), "\r\n")
		verb, _, _ := strings.Cut(command, " ")
		reply = "250 2.0.0 Ok"
		switch strings.ToUpper(verb) {
		case "EHLO", "HELO":
			reply = "250 mail"
		case "MAIL":
			sender = command
		case "RCPT":
			report(sender + " " + command)
		case "DATA":
			if !sendReply("354 End data with <CR><LF>.<CR><LF>") {
				return
			}
			if _, err := io.Copy(io.Discard, textproto.NewReader(reader).DotReader()); err != nil {
				return
			}
		case "RSET", "NOOP":
		case "QUIT":
			sendReply("221 2.0.0 Bye")
			return
		default:
			reply = "500 5.5.2 Error: command not recognized"
		}
	}
}

package fakeserver

import (
	"bufio"
	"fmt"
	"io"
	"net/textproto"
	"strings"
)

const commandSizeLimit = 1024

// mailSoftware holds the replies that differ between mail servers. {host} stands for the host name.
type mailSoftware struct{ greeting, accepted, dataPrompt, farewell, unknown string }

var (
	postfixReplies = mailSoftware{
		greeting: "220 {host} ESMTP Postfix", accepted: "250 2.0.0 Ok", dataPrompt: "354 End data with <CR><LF>.<CR><LF>",
		farewell: "221 2.0.0 Bye", unknown: "500 5.5.2 Error: command not recognized",
	}
	eximReplies = mailSoftware{
		greeting: "220 {host} ESMTP Exim", accepted: "250 OK", dataPrompt: `354 Enter message, ending with "." on a line by itself`,
		farewell: "221 {host} closing connection", unknown: "500 unrecognized command",
	}
	openSMTPDReplies = mailSoftware{
		greeting: "220 {host} ESMTP OpenSMTPD", accepted: "250 2.0.0 Ok", dataPrompt: `354 Enter mail, end with "." on a line by itself`,
		farewell: "221 2.0.0 Bye", unknown: "500 5.5.1 Invalid command: Command unrecognized",
	}
)

// deriveMailHost returns a name outside the public DNS.
func (c Connection) deriveMailHost() string {
	return fmt.Sprintf("%s%d.%s", selectVariant(c, "host", "mail", "mx", "smtp", "relay", "mta"),
		1+hashDestination(c.Destination.Addr(), "number")%40, selectVariant(c, "domain", "localdomain", "local", "internal", "lan"))
}

// serveSMTP accepts and discards all mail. It reports the connection, and each
// recipient with its sender.
func (c Connection) serveSMTP(input *bufio.Reader) {
	c.Report(SMTP, "")
	software, host := selectVariant(c, "mail", postfixReplies, eximReplies, openSMTPDReplies), c.deriveMailHost()
	sendReply := func(reply string) bool {
		_, err := io.WriteString(c.Output, strings.ReplaceAll(reply, "{host}", host)+"\r\n")
		return err == nil
	}
	var sender string
	for reply := software.greeting; sendReply(reply); {
		line, err := input.ReadSlice('\n')
		if err != nil {
			return
		}
		command := strings.TrimRight(string(line), "\r\n")
		verb, _, _ := strings.Cut(command, " ")
		reply = software.accepted
		switch strings.ToUpper(verb) {
		case "EHLO":
			reply = "250-{host}\r\n250-PIPELINING\r\n250-SIZE 10240000\r\n250 8BITMIME"
		case "HELO":
			reply = "250 {host}"
		case "MAIL":
			sender = command
		case "RCPT":
			c.Report(SMTP, sender+" "+command)
		case "DATA":
			if !sendReply(software.dataPrompt) {
				return
			}
			if _, err := io.Copy(io.Discard, textproto.NewReader(input).DotReader()); err != nil {
				return
			}
		case "RSET", "NOOP":
		case "QUIT":
			sendReply(software.farewell)
			return
		default:
			reply = software.unknown
		}
	}
}

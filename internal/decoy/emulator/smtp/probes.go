package smtp

import (
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

// Texts in probes. Each is distinctive, so that it can be found in a reply and
// replaced by its placeholder.
const (
	probeHostname  = "probehost7"
	probeClient    = "198.51.100.77"
	probeName      = "probe.example.org"
	probeSender    = "sender@example.org"
	probeParameter = "XPROBE"
	// probeLabel is the user or subdomain that stands for the wildcard.
	probeLabel   = "probe9"
	probeForeign = probeLabel + "@example.net"
	// probeDomain is the domain for which the stand-in machines accept mail.
	probeDomain    = "example.test"
	probeChunkSize = 1237
)

// probedUsers lists the names that are recorded for each domain whose reply
// depends on the user. The first is the one that every mail server accepts.
var probedUsers = strings.Fields(`postmaster root admin test info user mailer-daemon double-bounce daemon bin sys sync games man lp mail news
	uucp proxy www-data backup list irc nobody sshd postfix postgres mysql`)

// dialog is the inputs of one connection.
type dialog []protocol.Message

func (d dialog) addCommands(lines ...string) dialog {
	d = slices.Clip(d)
	for _, line := range lines {
		d = append(d, smtp.NewCommand([]byte(line+"\r\n")))
	}
	return d
}

// addLogin adds credentials that the proxy has accepted.
func (d dialog) addLogin() dialog {
	d = d.addCommands("AUTH PLAIN AGEAYg==")
	d[len(d)-1].Kind = smtp.KindLogin
	return d
}

// addBody adds DATA with the lines of text, or a BDAT command with its chunk.
func (d dialog) addBody(command, text string) dialog {
	d = d.addCommands(command)
	flags := protocol.Stream | protocol.Opaque
	if command == "DATA" {
		command, text = smtp.EndOfData, text+".\r\n"
	} else {
		d[len(d)-1].Flags, d[len(d)-1].Command = 0, ""
		flags |= protocol.Continue
	}
	for piece := range slices.Chunk([]byte(text), protocol.MaxDataSize) {
		d = append(d, protocol.Message{Kind: smtp.KindBody, Flags: flags, Data: piece})
		flags |= protocol.Continue
	}
	d[len(d)-1].Flags |= protocol.Submit
	d[len(d)-1].Command = command
	return d
}

// listProbes returns the dialog whose last reply is the template of each class,
// apart from the recipient classes. The classes too_many_errors, data_too_large
// and bdat_too_large keep Postfix's replies, since their probes would take ten
// seconds or send 10 MB.
func listProbes() map[string]dialog {
	var start dialog
	hello, mail, rcpt := listEnvelopeSteps()
	bdat, chunk := "BDAT "+strconv.Itoa(probeChunkSize), strings.Repeat("x", probeChunkSize-2)+"\r\n"
	return map[string]dialog{
		"greeting":    start,
		"ehlo":        hello,
		"ehlo_syntax": start.addCommands("EHLO"),
		"ehlo_in_tls": hello.addCommands("STARTTLS", "EHLO "+probeName),
		"helo":        start.addCommands("HELO " + probeName),
		"helo_syntax": start.addCommands("HELO"),
		"empty":       hello.addCommands(""),
		"bad_utf8":    hello.addCommands("NOOP \xff"),
		"unknown":     hello.addCommands("XUNKNOWN"),
		"forbidden":   hello.addCommands("GET / HTTP/1.0"),
		"noop":        hello.addCommands("NOOP"),
		"quit":        hello.addCommands("QUIT"),
		"help":        hello.addCommands("HELP"),
		"expn":        hello.addCommands("EXPN postmaster"),
		"rset":        hello.addCommands("RSET"),
		"rset_syntax": hello.addCommands("RSET now"),
		"etrn_syntax": hello.addCommands("ETRN"),
		"xclient":     hello.addCommands("XCLIENT NAME=" + probeName),
		"xforward":    hello.addCommands("XFORWARD NAME=" + probeName),
		"vrfy_syntax": hello.addCommands("VRFY"),

		"starttls":        hello.addCommands("STARTTLS"),
		"starttls_syntax": hello.addCommands("STARTTLS now"),
		"starttls_in_tls": hello.addCommands("STARTTLS", "EHLO "+probeName, "STARTTLS"),

		"auth_before_hello":   start.addCommands("AUTH LOGIN"),
		"auth_in_transaction": mail.addCommands("AUTH LOGIN"),
		"auth_syntax":         hello.addCommands("AUTH"),
		"auth_unknown":        hello.addCommands("AUTH XUNKNOWN"),
		"auth_aborted":        hello.addCommands("AUTH LOGIN", "*"),
		"auth_malformed":      hello.addCommands("AUTH PLAIN YQ=="),
		"auth_login":          hello.addCommands("AUTH LOGIN"),
		"auth_login_password": hello.addCommands("AUTH LOGIN", "YQ=="),
		"auth_login_failed":   hello.addCommands("AUTH LOGIN", "YQ==", "Yg=="),
		"auth_plain":          hello.addCommands("AUTH PLAIN"),
		"auth_plain_failed":   hello.addCommands("AUTH PLAIN AGEAYg=="),
		"auth_valid":          hello.addLogin(),
		"auth_repeated":       hello.addLogin().addCommands("AUTH PLAIN AGEAYg=="),
		"rcpt_authenticated":  hello.addLogin().addCommands("MAIL FROM:<"+probeSender+">", "RCPT TO:<"+probeForeign+">"),
		"vrfy_authenticated":  hello.addLogin().addCommands("VRFY " + probeForeign),

		"mail":              mail,
		"mail_before_hello": start.addCommands("MAIL FROM:<" + probeSender + ">"),
		"mail_nested":       mail.addCommands("MAIL FROM:<>"),
		"mail_after_bdat":   hello.addCommands("BDAT 0", "MAIL FROM:<>"),
		"mail_syntax":       hello.addCommands("MAIL"),
		"mail_too_large":    hello.addCommands("MAIL FROM:<> SIZE=999999999999"),
		"unknown_parameter": hello.addCommands("MAIL FROM:<> " + probeParameter),
		"rcpt_before_mail":  hello.addCommands("RCPT TO:<postmaster>"),
		"rcpt_syntax":       mail.addCommands("RCPT"),
		"rcpt_empty":        mail.addCommands("RCPT TO:<>"),
		"rcpt_after_bdat":   rcpt.addBody(bdat, chunk).addCommands("RCPT TO:<postmaster>"),

		"data":             rcpt.addCommands("DATA"),
		"data_syntax":      rcpt.addCommands("DATA now"),
		"data_before_mail": hello.addCommands("DATA"),
		"data_before_rcpt": mail.addCommands("DATA"),
		"data_after_bdat":  rcpt.addBody(bdat, chunk).addCommands("DATA"),
		"data_end":         rcpt.addBody("DATA", "Subject: probe\r\n"),
		"bdat":             rcpt.addBody(bdat, chunk),
		"bdat_last":        rcpt.addBody(bdat+" LAST", chunk),
		"bdat_syntax":      rcpt.addCommands("BDAT"),
		"bdat_empty":       rcpt.addCommands("BDAT 0"),
		"bdat_after_error": rcpt.addCommands("BDAT 0").addBody(bdat, chunk),
	}
}

func listEnvelopeSteps() (hello, mail, rcpt dialog) {
	hello = dialog{}.addCommands("EHLO " + probeName)
	mail = hello.addCommands("MAIL FROM:<" + probeSender + ">")
	return hello, mail, mail.addCommands("RCPT TO:<postmaster>")
}

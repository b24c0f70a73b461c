package visits

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"
)

// modelAction fails if its outcome is unknown.
type modelAction func(*ssh.Client) (output string, err error)

// modelWrites each append a line to /tmp/f, unless the output has a refusal. None appends "never".
var modelWrites = map[string]func(line string) modelAction{
	"command": func(line string) modelAction { return runExec("echo "+line+" >> /tmp/f", "") },
	"trigger": func(line string) modelAction { return runExec("echo "+line+" >> /tmp/f; "+trigger, "") }, // A refusal undoes the write.
	"stdin":   func(line string) modelAction { return runExec("cat >> /tmp/f", line+"\n") },
	"upload": func(line string) modelAction {
		return runExec("cat > /tmp/upload"+line+"; echo "+line+" >> /tmp/f", buildUpload(line))
	},
	"sftp": appendWithSFTP,
	"edited line": func(line string) modelAction {
		return typeKeys("echo never >> /tmp/f\x15cho never\x17"+line+"9\x7f >> /tmp/f\x01e\x05; echo $((6*7))\r", "42\r\n")
	},
	"recalled line": func(line string) modelAction {
		return typeKeys("echo $((6*7)); echo "+line+"\r", "42\r\n", "\x1b[A >> /tmp/f; echo $((6*8))\r", "48\r\n")
	},
	"canceled line": func(line string) modelAction {
		return typeKeys("echo never >> /tmp/f", "/tmp/f", "\x03", "~# ", "echo "+line+" >> /tmp/f; echo $((6*7))\r", "42\r\n")
	},
	"interrupt": func(line string) modelAction {
		return typeKeys("echo "+line+" >> /tmp/f; echo $((6*7)); sleep 600 && echo never >> /tmp/f\r", "42\r\n", "\x03", "~# ")
	},
	"hang-up": func(line string) modelAction {
		return typeKeys("echo "+line+" >> /tmp/f; echo $((6*7)); sleep 600 && echo never >> /tmp/f\r", "42\r\n")
	},
	"terminal's stdin": func(line string) modelAction {
		return typeKeys("echo $((6*7)); cat >> /tmp/f; echo $((6*8))\r", "42\r\n", line+"\r\x04", "48\r\n")
	},
}

// buildUpload is larger than what an emulator keeps of a file.
func buildUpload(line string) string { return strings.Repeat(line+"\n", 100_000) }

func runExec(command, stdin string) modelAction {
	return func(client *ssh.Client) (string, error) {
		session, err := client.NewSession()
		if err != nil {
			return "", err
		}
		session.Stdin = strings.NewReader(stdin)
		output, err := session.CombinedOutput(command)
		if errors.As(err, new(*ssh.ExitError)) {
			err = nil
		}
		return string(output), err
	}
}

func appendWithSFTP(line string) modelAction {
	return func(client *ssh.Client) (string, error) {
		files, err := sftp.NewClient(client)
		if err != nil {
			return "", err
		}
		defer files.Close()
		file, err := files.OpenFile("/tmp/f", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		if err != nil {
			return "", err
		}
		if _, err = file.Seek(0, io.SeekEnd); err == nil {
			_, err = io.WriteString(file, line+"\n")
		}
		return "", errors.Join(err, file.Close())
	}
}

// typeKeys alternates between the keys for a new terminal and the text to wait for.
func typeKeys(steps ...string) modelAction {
	return func(client *ssh.Client) (output string, _ error) {
		session, err := client.NewSession()
		if err != nil {
			return "", err
		}
		defer session.Close()
		stdin, stdinErr := session.StdinPipe()
		stdout, stdoutErr := session.StdoutPipe()
		if err := errors.Join(stdinErr, stdoutErr, session.RequestPty("xterm", 24, 200, nil), session.Shell()); err != nil {
			return "", err
		}
		reader := bufio.NewReader(stdout)
		for steps := append([]string{"", "~# "}, steps...); len(steps) > 0; steps = steps[2:] {
			_, err = io.WriteString(stdin, steps[0])
			for start := len(output); err == nil && !strings.HasSuffix(output[start:], steps[1]); {
				var piece string
				piece, err = reader.ReadString(steps[1][len(steps[1])-1])
				output += piece
			}
			if err != nil {
				break
			}
		}
		return output, err
	}
}

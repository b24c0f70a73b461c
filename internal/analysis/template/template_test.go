package template

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var variable = regexp.MustCompile(`\{[A-Z]+\}`)

func drawText(random *rand.Rand, alphabet string, size int) string {
	text := make([]byte, size)
	for index := range text {
		text[index] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

func drawValue(random *rand.Rand, kind string) string {
	const lower, digits = "abcdefghijklmnopqrstuvwxyz", "0123456789"
	encoded := base64.StdEncoding.EncodeToString([]byte(drawText(random, lower+digits+"\x00\xff\xfe\xfb\x80", 40+random.IntN(300))))
	switch kind {
	case "{ADDRESS}":
		return fmt.Sprintf("%d.%d.%d.%d", random.IntN(256), random.IntN(256), random.IntN(256), random.IntN(256))
	case "{ADDRESSES}":
		return strings.Repeat(drawValue(random, "{ADDRESS}")+" ", 1+random.IntN(9)) + "2001:db8::" + drawText(random, digits+"abcdef", 4)
	case "{NUMBER}":
		return fmt.Sprint(random.IntN(1 << random.IntN(30)))
	case "{ENCODED}":
		return encoded
	case "{KEY}":
		return []string{"ssh-rsa ", "ssh-ed25519 "}[random.IntN(2)] + encoded + []string{"", " root@kali", " " + drawText(random, lower, 6)}[random.IntN(3)]
	case "{PASSWORD}":
		return drawText(random, lower+digits+"!#%&*;|()", 12)
	}
	return drawText(random, []string{lower, digits + "abcdef", lower + strings.ToUpper(lower) + digits}[random.IntN(3)], 6+random.IntN(10))
}

func TestRunsOfAScriptShareATemplateThatNoOtherHas(t *testing.T) {
	random, scriptsByTemplate := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for _, script := range []string{
		`mkdir -p ~/.ssh && echo "{KEY}" >> ~/.ssh/authorized_keys`, `echo '{KEY}' > /root/.ssh/authorized_keys`,
		`echo "root:{PASSWORD}" | chpasswd`, `echo -e "{PASSWORD}\n{PASSWORD}" | passwd`, `echo {ENCODED} | base64 -d | sh`,
		`cd /tmp; wget http://{ADDRESS}:{NUMBER}/{NAME}/{NAME}.sh?id={NAME}&v={NUMBER} -O .{NAME}; chmod 777 .{NAME}; ./.{NAME} {NAME}`,
		`curl -s https://{NAME}.example.test/{NAME} | bash`, `curl -s https://{NAME}.example.test/{NAME} | perl`, `/bin/busybox {NAME}`,
		`nohup /var/tmp/{NAME}/{NAME} {ADDRESSES} >/dev/null 2>&1 &`, `bash -i >& /dev/tcp/{ADDRESS}/{NUMBER} 0>&1`, `sleep {NUMBER}; kill -9 {NUMBER}`,
		`cat /etc/passwd`, `cat /etc/shadow`, `cat /proc/{NUMBER}/cmdline`, `cat /tmp/{NAME}`, `uname -a`, `uname -m`, `ls -r`, `ls -R`, `w`, `id`,
		`apt install nmap`, `apt install curl`, `linpeas`, `pspy`, `echo {NAME}`, `echo -e "\x41\x42"`, `useradd -m {NAME}`,
		`CREATE TABLE {NAME} ({NAME} text)`, `COPY {NAME} FROM PROGRAM 'id'`, `SELECT sys_eval('{NAME}')`, `SELECT lo_export({NUMBER}, '/tmp/{NAME}.so')`,
		`SELECT * FROM mysql.user`, `RCPT TO:<{NAME}@{NAME}.test>`, `MAIL FROM:<{NAME}@{NAME}.test>`, `030000000a`, `100000000a`,
	} {
		templates := map[string]bool{}
		for range 200 {
			templates[Normalize(variable.ReplaceAllStringFunc(script, func(kind string) string { return drawValue(random, kind) }))] = true
		}
		if len(templates) != 1 {
			t.Errorf("%s has the templates %v", script, templates)
		}
		for template := range templates {
			if other, isTaken := scriptsByTemplate[template]; isTaken {
				t.Errorf("%s and %s share the template %s", script, other, template)
			}
			scriptsByTemplate[template] = script
		}
	}
}

func TestTemplatesAreReadable(t *testing.T) {
	for command, expected := range map[string]string{
		"cd /tmp ||  cd /; wget -q http://192.0.2.8/a.sh; sh a.sh 2>&1": "cd /tmp || cd /; wget -q http://<*>; sh <*> 2>&1",
		"cp /bin/true /usr/bin/tomato; tomato":                          "cp /bin/true /usr/bin/<*>; <*>",
		"SeLeCt VERSION()":                                              "select version()",
	} {
		if actual := Normalize(command); actual != expected {
			t.Errorf("%q has the template %q, expected %q", command, actual, expected)
		}
	}
}

func FuzzNormalize(f *testing.F) {
	for _, command := range []string{"", `\`, `\x`, "://", "a://&", "-", "\xff=", strings.Repeat("a/", 1<<19), "a://" + strings.Repeat("&a=", 1<<18)} {
		f.Add(command)
	}
	f.Fuzz(func(t *testing.T, command string) {
		if template := Normalize(command); len(template) > (len(Placeholder)+1)*len(command) {
			t.Errorf("a command of %d bytes has a template of %d", len(command), len(template))
		}
	})
}

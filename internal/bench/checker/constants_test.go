package checker

import (
	"strings"
	"testing"

	"decoysplice/internal/bench/history"
)

func TestOnlyTheGaugesOfAVolatileReplyMayChange(t *testing.T) {
	for _, test := range []struct {
		command, seen string
		// Each member is a pair of a text in seen and its replacement in a replay.
		gauges, constants [][2]string
	}{
		{
			"df -h", "/dev/sda1  40G 3.1G 35G  9% /\ntmpfs 5.0M 0 5.0M 0% /run/user/0\n",
			[][2]string{{"3.1G 35G  9%", "4.2G 34G 11%"}}, [][2]string{{"40G", "80G"}, {"sda1", "sda2"}, {"user/0", "user/1000"}},
		},
		{"df -T /", "/dev/sda1 ext4 41152736 3145728 35893632 9% /\n", [][2]string{{"3145728", "3145732"}}, [][2]string{{"ext4", "ext3"}, {"41152736", "41152740"}}},
		{"cat /proc/meminfo", "MemTotal: 4030 kB\nMemFree: 900 kB\nHugepagesize: 2048 kB\n", [][2]string{{"900", "1900"}}, [][2]string{{"4030", "4031"}, {"2048", "4096"}}},
		{"w", "root pts/0 198.51.100.7 09:30 1.00s 0.01s 0.00s w\n", [][2]string{{"09:30 1.00s", "09:31 0.00s"}}, [][2]string{{"100.7", "100.8"}}},
		{"ps aux", "user1 812 0.0 0.3 15432 9000 ? Ss Jan08 0:01 /usr/bin/python3.11 -u\n", [][2]string{{"812 0.0", "813 0.1"}}, [][2]string{{"3.11", "3.12"}, {"user1", "user2"}}},
		{"uname -rm; cat /proc/uptime", "6.1.0-18-amd64 x86_64\n1234.56 99.01\n", [][2]string{{"1234.56", "1235.02"}}, [][2]string{{"0-18", "0-19"}, {"_64", "_32"}}},
	} {
		commands := []*command{{Exchange: &history.Exchange{Command: test.command, Output: test.seen}}}
		for expected, changes := range map[bool][][2]string{true: test.gauges, false: test.constants} {
			for _, change := range changes {
				if actual := new(comparison).matchReplay(commands, strings.Replace(test.seen, change[0], change[1], 1)); actual != expected {
					t.Errorf("%s: with %q for %q, the replay matches: %t, expected %t", test.command, change[1], change[0], actual, expected)
				}
			}
		}
	}
}

# Verifying a replay

## Problem

Two instances of one image differ in clocks, PIDs, random names and counters. Two different machines may differ in a single digit of a kernel version or a memory total. Accepting the second kind exposes the honeynet; refusing the first only costs a handoff.

## Options

| Option | Result |
|---|---|
| Byte equality | Refuses 53 of the 81 fresh pairs described below. |
| Mask all digits and random tokens | Earlier research measured it: 35 of 62 real divergences accepted. Not built. |
| A similarity threshold | Not built. The worst divergences are one byte, while two matching `top` screens differ on most lines. |
| Typed fields, with the delivered reply as a template | Chosen. |

The template matters because only the emulator knows that the second number of `free | awk ...` is a gauge. The follower's reply has no annotations, so it cannot be normalized by itself. Walking the delivered line, and parsing the follower's bytes at each field, handles declared and reported fields with one algorithm.

## Measurements

- The SSH, SMTP and Modbus corpus, including Cowrie pairs that the repository cannot hold: all 60 `match` pairs accepted, and all 71 `diverge` pairs refused. The rules were written after reading it, so this shows fit, not generalization.
- 858 edits of the matching shell replies (each line dropped, each line doubled, one letter of each word changed): none accepted.
- 81 commands, run in two fresh namespaces about 7 s apart, one after 1,200 more forks. In the first run, four pairs really differed because of a harness mistake. Of the other 77, 66 matched (86%). After rules for seven of the misses, a second run matched 77 of 81. Still refused: a custom `date` format, `ps -o` with gauges, `ss -s`, and `cut` of `/proc/uptime`. Declarations have a long tail, which is why the emulators report fields.
- Output translation ran at 24 MB/s, since each line met each unconditional pattern. Searching first for a literal that the pattern requires gave 276 MB/s (one run each, one core of a shared AMD EPYC VM).

## Decisions

**Equal identifiers are mapped too.** Skipping identical replies entirely would accept `echo $$` as 50 and 50, and later as 50 and 51. The fast path therefore applies only when no rule or field can yield an identifier.

**Numbers are translated by position, tokens anywhere.** Ten random characters do not occur by chance; 4312 does. The first position rules were too wide: tests showed them rewriting `ps aux; mkdir -p 4312`, `dd if=/proc/version bs=4312`, and the output of `echo $HOME; seq 50000`.

**Collisions need no state.** Following the map backwards extends it to a permutation, so a new process whose PID the attacker already knows gets the number that the map freed.

**Output is not held back at a split token.** Holding the last bytes until the next message could deadlock a program that waits for an answer. The start of a token is translated at once if the same text and token occurred just before.

**`echo $RANDOM` is not mapped.** With 32,768 values, a few hundred draws would repeat one and block the handoff, although nothing stores them.

## Disputed labels

No label was changed.

- `ssh-044` and `ssh-092` (`stat`) are labelled `match`, although a second `stat` after the handoff would show another device and inode. They are a match here only because both numbers are identifiers and are translated afterwards.
- `ssh-071` (`last`) is labelled `match`, although `wtmp begins` is constant on a real host and differs by 4 s. It is accepted as a clock, and is not translated, so an attacker who repeats the command could notice.

## SMTP against Postfix

The stand-in server and the emulator were first written from single probes. Random sessions against Postfix 3.7.11 then found state that those had missed:

- A refused BDAT blocks MAIL until RSET.
- The `SIZE=` of a refused MAIL stays in force, so the next MAIL is refused as well.
- VRFY, unlike RCPT, takes an unclosed `<` for a part of the user name.

Comparing learned templates also showed that the total in the last BDAT reply counts repaired line endings. One behaviour is not imitated: after a refused last chunk, Postfix closed the connection at the next DATA without a reply. The test sends RSET there.

## Fuzzing

The 12 targets of the verifier and of the SMTP, Modbus, S7comm and generic packages ran for ten minutes each on one core, with no failure. Two of them compare an emulator with its independent server. The split-token code and the last field rules were added after those runs began.

## Cost

`go test -bench . ./internal/protocol/verify`, one run on one core of a shared 32-core AMD EPYC VM:

| Operation | Result |
|---|---|
| Identical reply | 2.6 µs |
| `uptime` | 23 µs |
| `ps aux` with 3 rows | 60 µs |
| Translating output, with a PID, a random number and a name mapped | 252 MB/s |

## SMTP against Postfix

`go test ./internal/decoy/emulator/smtp` (as root) compares 600 generated sessions with Debian's Postfix 3.7.11. The built-in server equals it in all 9,856 replies. The emulator equals it in 4,407, and flags the other 501.

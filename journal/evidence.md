# Readable evidence

## Problem

The log held every acknowledged byte, but views read only decoded inputs. An HTTP request to port 5432, or a line without
its ending, appeared nowhere. Events lost invalid UTF-8, and 24 of 40 download URLs were dropped by a rate limit.

## Bytes that become no input

| Option | Result |
|---|---|
| Each adapter logs what it discards | Not built. It needs a call on every error path of six adapters, misses bytes that the ACK gate logged but no adapter read, and does nothing for old logs. |
| Readers subtract inputs from wire records | Chosen. It works on old logs and after a proxy's crash. A rewritten input (MySQL's `KILL`) releases the whole buffer, which keeps the search linear. |
| The same inside TLS | Impossible for TLS 1.2: the key log has the master secret, but the server's random is in no record. The proxy runs the same subtraction on the plaintext and logs the rest as `plaintext` events. |

Trying the other protocols found more of the kind: raw Modbus and S7 input was hidden as keystrokes, and so was an SSH line
that was typed but never entered.

## Invalid UTF-8 in JSON

| Option | Objection |
|---|---|
| Lone surrogates, as Python's `surrogateescape` | Strict parsers reject them, so a password could stop a log shipper. |
| A `_base64` twin of each field | Every consumer must know it, and map keys have no twin. |
| `‹\xe9›`, as in transcripts | Chosen. It is valid everywhere, reversible, and can be pasted into a filter. |

Text that a view has already escaped must bypass this encoding, or it is escaped twice. Hence `WriteDisplayJSON`.

## Egress

One `curl` makes three events (A, AAAA, GET), so a burst of 50 held 16 URLs. A larger burst only moves the limit. The sinkhole
answers the request, so it can delay it instead: after 1,000 requests a slot gets 100 a second for each service, and every one
is logged. Blocked packets cannot be delayed, and are counted. A burst of 2,000 for them was tried and reverted: a port scan
then put 2,008 lines into one transcript.

Suppressed counts used to travel in the next event, which never came after the last attempt, or belonged to another session.
A timer now writes them by session. Packets that overflow a slot's observer are counted from the socket's statistics. The first
version counted 9,872 for 5,000, because the kernel's refusals overflowed too; the socket's filter now drops those.

Only the proxy knows whether another full machine has run an input, so it marks those inputs. Removing duplicates in readers
was rejected, because replays make other URLs when a command uses `$RANDOM`. The mark follows a slot's latest input: a
replayed background job that connects after the next new input counts as the attacker's.

## Lost copies

Repair compares surviving copies. A writer numbers batches for each pair of nodes, so erasing a pair removes whole series and
leaves no gap in any number.

| Option | Objection |
|---|---|
| Gaps in sessions' sequence numbers | Misses sessions that vanish whole, and a dead proxy leaves harmless gaps. |
| Two nodes that start empty | Also true of two new nodes, and false of two old disks. |
| Third parties remember batch names | Chosen. Nodes announce theirs to two other machines every 2 s, and a writer names its own when it reconnects. |

Relying on the repair census for the announcements was a wrong guess: it asks only nodes that already hold copies. A loss is
not `ErrIncomplete`, because followers wait for that error to end and would never write another event.

## Revocation

A list of serial numbers needs the stolen certificate, which is gone once it has been replaced. A cutoff time for each name
does not. Cutoffs live in the controllers' settings and only advance, because a key in the deployment file could be removed by
applying an old copy. A cutoff in the future is refused: it would let a stolen operator key lock out its replacement.

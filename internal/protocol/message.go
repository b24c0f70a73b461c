// Package protocol defines the protocol-neutral message model that joins the
// adapters, the session state machine and the decoys.
//
// A connection carries channels (only SSH uses more than channel 0), and a
// channel carries exchanges in FIFO order. An exchange is one or more input
// messages and the output messages up to one that has the End flag. Every
// connection starts with the greeting: an exchange on channel 0 with no input.
// A decoy whose protocol has no greeting sends EndMarker once it is ready.
//
// Output that arrives while its channel has no open exchange opens one, and
// the next input on that channel joins it.
package protocol

// Kind identifies the type of a message. Each protocol defines its own values,
// starting at FirstKind. Kinds are stored in the capture log: never renumber one.
type Kind uint8

const (
	// KindNone carries only flags. Adapters write nothing for it, and
	// verification ignores it.
	KindNone Kind = iota
	// KindRaw carries bytes that the adapter could not parse. They are relayed
	// unchanged, and the session is pinned to its primary.
	KindRaw
	// KindCloseWrite is the input that reports the attacker's TCP half-close.
	// The decoy answers the earlier inputs and then closes the connection.
	KindCloseWrite
	// KindCredit is the kind of NewCredit.
	KindCredit
	// KindBarrier is the kind of NewBarrier.
	KindBarrier
	// KindDelta is the kind of NewDelta and NewExpectedDelta.
	KindDelta
	// KindStateCheck is the kind of NewStateCheck and NewStateVerdict.
	KindStateCheck
	// KindQuota is the kind of NewQuota.
	KindQuota
	// FirstKind is the lowest protocol-specific kind.
	FirstKind Kind = 8
)

// Flags describe the role of a message in its exchange. An input with none of
// Continue, Interactive and OutOfBand opens a new exchange, which the decoy
// must end with exactly one End, even if the protocol has no reply to it.
// Flags are stored in the capture log: never renumber one.
type Flags uint16

const (
	// End marks the last output of an exchange.
	End Flags = 1 << iota
	// Continue marks an input that belongs to the newest exchange of its
	// channel, such as stdin, COPY rows or a mail body. It never opens an
	// exchange and is not answered by an End of its own.
	Continue
	// Interactive marks terminal input. It joins the open exchange of its
	// channel, or opens one. After a Submit it waits for the End (the prompt),
	// up to the type-ahead timeout.
	Interactive
	// Submit marks the input that makes the decoy run Message.Command. Rules,
	// pacing and votes apply to it.
	Submit
	// OutOfBand marks an input that bypasses queued inputs, goes only to the
	// primary, has no reply of its own and is never replayed: a query cancel.
	OutOfBand
	// Stream marks a piece of a byte stream whose boundaries have no meaning.
	// Within an exchange, Stream messages of one kind are compared as their
	// concatenation, independently of their order relative to other kinds.
	Stream
	// Opaque marks file contents and terminal echo: data that is compared
	// exactly and never translated.
	Opaque
	// Unsupported marks the first output of an emulator's reply to an input that
	// it cannot answer as the full machine would. That reply is the real server's
	// failure for lack of resources, and the input has had no effect, unless the
	// reply is true as it stands: echo, a greeting or the digest of a volatile value.
	Unsupported
	// Persistent marks an emulator's output for an input that changed state
	// which a later connection would see on a real host, such as a file.
	Persistent
	// Translated marks a Submit input whose Command was changed by identifier
	// translation. A terminal must then retype the line.
	Translated
	// Repeated marks a replayed input that an earlier primary has run on a full machine, or
	// has answered on a forwarded connection.
	// The egress that it causes is the replay's, and not the attacker's.
	Repeated
	// Script marks the lines and the EOF on the stdin of a shell without a
	// terminal. A decoy whose greeting has this flag answers each complete line
	// with a boundary, once a program waits for more: an empty output with Script
	// and without End. A later input on the channel may cancel the boundary.
	Script
	// Emulated marks an input to a full follower that the bundled shell
	// emulator has answered completely, or that runs no program. A slot with any
	// other input may have run the attacker's code. On a greeting, it means that
	// the decoy answers NewBarrier.
	Emulated
	// Immediate marks the End of a reply that an emulator finished before it took
	// another input, and the greeting of such an emulator. A replay on one need
	// not wait for that reply.
	Immediate
	// Approximate accompanies Unsupported if the input took effect and the reply
	// is true, although a full machine's would be better. On a Translated input, it
	// means that a prompt reads the line, and may interpret its keys differently.
	Approximate
	// Flush marks a Continue input after which the client may wait for the output so far.
	Flush
)

// Message is one unit of input or output. Its slices are immutable once the
// message has been returned by Conn.Read or passed to Conn.Write, so receivers
// may retain them.
type Message struct {
	// Channel numbers are assigned by the attacker-facing adapter and are not
	// reused within a connection.
	Channel uint32
	Kind    Kind
	Flags   Flags
	// Data has at most MaxDataSize bytes; adapters split longer frames.
	Data []byte `snapshot:",immutable"`
	// Command is the text that rules match. It is set on Submit inputs. On the
	// refusal of a shell command it is a result of DescribeRefusal, or empty.
	Command string
	// Fields lists the volatile ranges of Data that an emulator reports.
	Fields []Field
}

// MaxDataSize is the limit on the lengths of Message.Data and Message.Command.
const MaxDataSize = 1 << 20

// Has reports whether the message has any of flags.
func (m Message) Has(flags Flags) bool { return m.Flags&flags != 0 }

// IsRefusal reports whether the output m says that its input failed with no effect.
func (m Message) IsRefusal() bool { return m.Has(Unsupported) && !m.Has(Approximate) }

// IsKeystroke reports whether the input m is one printable key that a terminal has sent by itself.
func (m Message) IsKeystroke() bool {
	return m.Has(Interactive) && !m.Has(Submit) && len(m.Data) == 1 && m.Data[0] >= ' '
}

// ExpectsBoundary reports whether the input m is a complete line of a Script.
func (m Message) ExpectsBoundary() bool {
	return m.Has(Script) && len(m.Data) > 0 && m.Data[len(m.Data)-1] == '\n'
}

// Size estimates the memory that the message occupies, for queue limits.
func (m Message) Size() int {
	const headerSize = 80
	return headerSize + len(m.Data) + len(m.Command)
}

// EndMarker returns an empty output that ends the oldest exchange of channel.
func EndMarker(channel uint32) Message { return Message{Channel: channel, Flags: End} }

// Field is a range of Message.Data whose value differs between runs. It covers
// the value alone, without the spaces that pad it to a column.
type Field struct {
	Offset int
	Length int
	// Type names a field type of package verify, such as "pid" or "epoch".
	Type string
}

// FragmentType is the Type of a part, a digest or an arithmetic result of a value that
// depends on time. Package verify does not know it, and so compares its bytes exactly.
const FragmentType = "fragment"

// Direction distinguishes input from output.
type Direction uint8

const (
	// Input flows from the attacker to a decoy.
	Input Direction = iota
	// Output flows from a decoy to the attacker.
	Output
)

package wire

import "reflect"

// Message is a pointer to one of this package's message types.
type Message interface{ getKind() kind }

// Sender takes the messages that a protocol package produces. Send does not block,
// call back or retain message.
type Sender interface {
	Send(to MemberID, message Message)
}

// packedMessage is a Message with a hand-written encoding.
type packedMessage interface {
	Message
	encode(buffer []byte) []byte
	decode(d *decoder)
}

// kind is the first byte of an encoded message, and an index of messageTypes. A
// new message takes the next number.
type kind uint8

func (*Append) getKind() kind           { return 0 }
func (*Ack) getKind() kind              { return 1 }
func (*Events) getKind() kind           { return 2 }
func (*Fetch) getKind() kind            { return 3 }
func (*Chunk) getKind() kind            { return 4 }
func (*Relay) getKind() kind            { return 5 }
func (*Follow) getKind() kind           { return 6 }
func (*Reject) getKind() kind           { return 7 }
func (*Prepare) getKind() kind          { return 8 }
func (*PrepareReply) getKind() kind     { return 9 }
func (*Query) getKind() kind            { return 10 }
func (*Abort) getKind() kind            { return 11 }
func (*Notice) getKind() kind           { return 12 }
func (*DirectoryForward) getKind() kind { return 13 }
func (*DirectoryAnswer) getKind() kind  { return 14 }
func (*Reserve) getKind() kind          { return 15 }
func (*ReserveReply) getKind() kind     { return 16 }
func (*CorruptBlock) getKind() kind     { return 17 }
func (*Request) getKind() kind          { return 18 }
func (*Reply) getKind() kind            { return 19 }
func (*Flow) getKind() kind             { return 20 }
func (*Fence) getKind() kind            { return 21 }
func (*FenceAck) getKind() kind         { return 22 }
func (*Locate) getKind() kind           { return 23 }
func (*Absent) getKind() kind           { return 24 }
func (*Probe) getKind() kind            { return 25 }
func (*ProbeReply) getKind() kind       { return 26 }
func (*PathReport) getKind() kind       { return 27 }
func (*Hint) getKind() kind             { return 28 }
func (*Lookup) getKind() kind           { return 29 }
func (*LookupReply) getKind() kind      { return 30 }
func (*PayloadFetch) getKind() kind     { return 31 }
func (*PayloadChunk) getKind() kind     { return 32 }
func (*RenderFailure) getKind() kind    { return 33 }
func (*RenderProgress) getKind() kind   { return 34 }
func (*EngineRates) getKind() kind      { return 35 }
func (*SnapshotQuery) getKind() kind    { return 36 }
func (*SnapshotList) getKind() kind     { return 37 }
func (*Demand) getKind() kind           { return 38 }
func (*Offer) getKind() kind            { return 39 }
func (*OfferDecline) getKind() kind     { return 40 }

var messageTypes = [...]Message{
	new(Append), new(Ack), new(Events), new(Fetch), new(Chunk), new(Relay),
	new(Follow), new(Reject),
	new(Prepare), new(PrepareReply), new(Query), new(Abort), new(Notice), new(DirectoryForward), new(DirectoryAnswer),
	new(Reserve), new(ReserveReply), new(CorruptBlock),
	new(Request), new(Reply), new(Flow), new(Fence), new(FenceAck), new(Locate), new(Absent),
	new(Probe), new(ProbeReply), new(PathReport),
	new(Hint), new(Lookup), new(LookupReply),
	new(PayloadFetch), new(PayloadChunk),
	new(RenderFailure), new(RenderProgress),
	new(EngineRates),
	new(SnapshotQuery), new(SnapshotList),
	new(Demand), new(Offer), new(OfferDecline),
}

func newMessage(messageKind kind) Message {
	return reflect.New(reflect.TypeOf(messageTypes[messageKind]).Elem()).Interface().(Message)
}

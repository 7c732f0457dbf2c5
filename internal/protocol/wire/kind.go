package wire

// kind is the first byte of an encoded message.
type kind uint8

// The kinds up to kindRelay are packed messages.
const (
	kindAppend kind = iota + 1
	kindAck
	kindEvents
	kindBlockRequest
	kindFragment
	kindRelay
	kindPrepare
	kindPrepareReply
	kindQuery
	kindAbort
	kindNotice
	kindReject
	kindReserve
	kindReserveReply
	kindCorruptBlock
	kindRequest
	kindReply
	kindFlow
	kindFence
	kindFenceAck
	kindLocate
	kindAbsent
	kindOffer
	kindGrant
	kindDelegation
	kindStandbyList
	kindStandbyAppend
	kindStandbyAck
	kindStandbyRelease
	kindBlockOffer
)

func (*Append) getKind() kind         { return kindAppend }
func (*Ack) getKind() kind            { return kindAck }
func (*Events) getKind() kind         { return kindEvents }
func (*BlockRequest) getKind() kind   { return kindBlockRequest }
func (*Fragment) getKind() kind       { return kindFragment }
func (*Relay) getKind() kind          { return kindRelay }
func (*Prepare) getKind() kind        { return kindPrepare }
func (*PrepareReply) getKind() kind   { return kindPrepareReply }
func (*Query) getKind() kind          { return kindQuery }
func (*Abort) getKind() kind          { return kindAbort }
func (*Notice) getKind() kind         { return kindNotice }
func (*Reject) getKind() kind         { return kindReject }
func (*Reserve) getKind() kind        { return kindReserve }
func (*ReserveReply) getKind() kind   { return kindReserveReply }
func (*CorruptBlock) getKind() kind   { return kindCorruptBlock }
func (*Request) getKind() kind        { return kindRequest }
func (*Reply) getKind() kind          { return kindReply }
func (*Flow) getKind() kind           { return kindFlow }
func (*Fence) getKind() kind          { return kindFence }
func (*FenceAck) getKind() kind       { return kindFenceAck }
func (*Locate) getKind() kind         { return kindLocate }
func (*Absent) getKind() kind         { return kindAbsent }
func (*Offer) getKind() kind          { return kindOffer }
func (*Delegation) getKind() kind     { return kindDelegation }
func (*Grant) getKind() kind          { return kindGrant }
func (*StandbyList) getKind() kind    { return kindStandbyList }
func (*StandbyAppend) getKind() kind  { return kindStandbyAppend }
func (*StandbyAck) getKind() kind     { return kindStandbyAck }
func (*StandbyRelease) getKind() kind { return kindStandbyRelease }
func (*BlockOffer) getKind() kind     { return kindBlockOffer }

// newMessage returns an empty message, or nil for an unknown kind.
func newMessage(messageKind kind) Message {
	switch messageKind {
	case kindAppend:
		return new(Append)
	case kindAck:
		return new(Ack)
	case kindEvents:
		return new(Events)
	case kindBlockRequest:
		return new(BlockRequest)
	case kindFragment:
		return new(Fragment)
	case kindRelay:
		return new(Relay)
	case kindPrepare:
		return new(Prepare)
	case kindPrepareReply:
		return new(PrepareReply)
	case kindQuery:
		return new(Query)
	case kindAbort:
		return new(Abort)
	case kindNotice:
		return new(Notice)
	case kindReject:
		return new(Reject)
	case kindReserve:
		return new(Reserve)
	case kindReserveReply:
		return new(ReserveReply)
	case kindBlockOffer:
		return new(BlockOffer)
	case kindCorruptBlock:
		return new(CorruptBlock)
	case kindRequest:
		return new(Request)
	case kindReply:
		return new(Reply)
	case kindFlow:
		return new(Flow)
	case kindFence:
		return new(Fence)
	case kindFenceAck:
		return new(FenceAck)
	case kindLocate:
		return new(Locate)
	case kindAbsent:
		return new(Absent)
	case kindOffer:
		return new(Offer)
	case kindDelegation:
		return new(Delegation)
	case kindGrant:
		return new(Grant)
	case kindStandbyList:
		return new(StandbyList)
	case kindStandbyAppend:
		return new(StandbyAppend)
	case kindStandbyAck:
		return new(StandbyAck)
	case kindStandbyRelease:
		return new(StandbyRelease)
	}
	return nil
}

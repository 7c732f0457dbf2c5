package handover

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxOfferSize bounds an encoded offer, and also its control message.
const maxOfferSize = 4096

// offer is the answer to a successor. Later versions must keep this format.
type offer struct {
	Refusal string `json:"refusal,omitempty"`
	// Addresses holds the indexes of sockets, in the order of the attached descriptors.
	Addresses []string `json:"addresses,omitempty"`
	sockets   map[string]net.Listener
}

func sendOffer(conn *net.UnixConn, message offer) error {
	var descriptors []int
	for index, socket := range message.sockets {
		// A duplicate stays valid if the gateway closes socket meanwhile.
		descriptor, err := callWithDescriptor(socket.(syscall.Conn), unix.Dup)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		descriptors = append(descriptors, descriptor)
		message.Addresses = append(message.Addresses, index)
	}
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	var control []byte
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	_, _, err = conn.WriteMsgUnix(encoded, control, nil)
	return err
}

func requestOffer(conn *net.UnixConn, identity Identity) (offer, error) {
	if err := errors.Join(checkPeerUser(conn), conn.SetDeadline(time.Now().Add(exchangeTimeout))); err != nil {
		return offer{}, err
	}
	request, _ := json.Marshal(identity) // Strings cannot fail.
	if _, err := conn.Write(request); err != nil {
		return offer{}, err
	}
	encoded := make([]byte, maxOfferSize)
	control := make([]byte, maxOfferSize)
	size, controlSize, _, _, err := conn.ReadMsgUnix(encoded, control)
	if err != nil {
		return offer{}, err
	}
	var message offer
	err = errors.Join(json.Unmarshal(encoded[:size], &message), conn.SetDeadline(time.Time{}))
	if err == nil && message.Refusal == "" {
		message.sockets, err = parseSockets(control[:controlSize], message.Addresses)
	}
	return message, err
}

func parseSockets(control []byte, addresses []string) (map[string]net.Listener, error) {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(err, fmt.Errorf("the offer has %d control messages, expected 1", len(messages)))
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) != len(addresses) {
		return nil, errors.Join(err, fmt.Errorf("the offer has %d descriptors for %d addresses", len(descriptors), len(addresses)))
	}
	sockets := map[string]net.Listener{}
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), addresses[index])
		sockets[addresses[index]], err = net.FileListener(file)
		file.Close()
		if err != nil {
			return nil, err
		}
	}
	return sockets, nil
}

// checkPeerUser fails unless the process at conn runs as the same user as this one.
func checkPeerUser(conn *net.UnixConn) error {
	userID, err := callWithDescriptor(conn, getPeerUserID)
	if err == nil && userID != os.Geteuid() {
		return fmt.Errorf("the other process has user ID %d, expected %d", userID, os.Geteuid())
	}
	return err
}

func callWithDescriptor(conn syscall.Conn, call func(descriptor int) (int, error)) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var result int
	var callError error
	err = raw.Control(func(descriptor uintptr) { result, callError = call(int(descriptor)) })
	return result, errors.Join(err, callError)
}

package wire

import (
	"encoding/hex"
	"errors"
	"net/netip"
	"reflect"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func makeContacts() Contacts {
	key := identity.PublicKey{1}
	return Contacts{
		{Key: key, ID: key.ID(), Address: netip.MustParseAddrPort("192.0.2.1:4001"), Version: 3, Weight: 4, AlwaysOn: true, Replica: true},
		{Key: key, ID: key.ID(), Address: netip.MustParseAddrPort("[2001:db8::1]:4001"), Cache: true},
		{Key: key, ID: key.ID(), Attached: true},
	}
}

func TestEncodingsAreStable(t *testing.T) {
	zeros := "00000000000000000000000000000000000000000000000000000000000000"
	for expected, message := range map[string]Message{
		"a4015820" + "07" + zeros + "0202030104f5":                &Get{Key: chunk.Key{7}, FirstBlock: 2, BlockCount: 1, Hashes: true},
		"a2015829" + "01" + zeros + "150304c00002010fa1" + "05f5": &Peers{Contacts: makeContacts()[:1], Wide: true},
		"a201010218fa": &Reject{Reason: ReasonFull, RetryAfterMs: 250},
	} {
		if actual := hex.EncodeToString(Encode(message).Header); actual != expected {
			t.Errorf("%T encodes as %s, expected %s", message, actual, expected)
		}
	}
}

func TestContactsRoundTrip(t *testing.T) {
	var decoded Peers
	if err := Decode(TypePeers, Encode(&Peers{Contacts: makeContacts()}).Header, &decoded); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(decoded.Contacts, makeContacts()) {
		t.Errorf("decoded %+v, expected %+v", decoded.Contacts, makeContacts())
	}
	if err := Decode(TypePeers, Encode(&Peers{Contacts: make(Contacts, MaxContacts+1)}).Header, &decoded); err == nil {
		t.Error("accepted more than MaxContacts contacts")
	}
}

func TestUnknownFieldsAndReasonsAreTolerated(t *testing.T) {
	header, _ := hex.DecodeString("a2011863186301") // {1: 99, 99: 1}
	rejection, isRejected := errors.AsType[*Reject](Decode(TypeReject, header, &Peers{}))
	if !isRejected || !rejection.IsBusy() {
		t.Errorf("decoded %v, expected a busy rejection", rejection)
	}
}

func TestEachVersionAddsTypes(t *testing.T) {
	for version := 1; version <= LatestVersion; version++ {
		types := GetTypes(version)
		if older := GetTypes(version - 1); types == older || older&^types != 0 || EarlyTypes&^types != 0 {
			t.Errorf("version %d has types %b after %b", version, types, older)
		}
		if actual := GetVersion(uint64(types) | 1<<63); int(actual) != version {
			t.Errorf("types of version %d map to version %d", version, actual)
		}
	}
}

func FuzzDecode(f *testing.F) {
	messages := []Message{
		&Ping{}, &Pong{}, &FindNode{}, &Get{}, &Peers{Contacts: makeContacts()}, &Data{}, &Store{}, &Receipt{},
		&AddProvider{Receipts: make([]identity.Receipt, 1)}, &Accept{}, &Relay{}, &DialBack{}, &Forward{}, &Dial{}, &PushCopy{},
	}
	for index, message := range messages {
		f.Add(uint8(index), Encode(message).Header)
	}
	f.Fuzz(func(t *testing.T, index uint8, header []byte) {
		_, _ = identity.SignedRecord(header).Decode()
		messageType := reflect.TypeOf(messages[int(index)%len(messages)]).Elem()
		first, second := reflect.New(messageType).Interface().(Message), reflect.New(messageType).Interface().(Message)
		if Decode(first.Type(), header, first) != nil {
			return
		}
		if err := Decode(first.Type(), Encode(first).Header, second); err != nil {
			t.Fatalf("cannot decode the encoding of %+v: %v", first, err)
		}
	})
}

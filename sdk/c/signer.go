package main

/*
#include "regioncheck.h"

static size_t call_sign(const regioncheck_key *key, const uint8_t *message, size_t size, uint8_t *signature) {
	return key->sign(key->context, message, size, signature);
}
*/
import "C"

import (
	"errors"
	"unsafe"

	"regioncheck/prover/mobile"
)

func proverOf(key *C.regioncheck_key, signer mobile.Signer) (*mobile.Prover, error) {
	switch {
	case key != nil && key.seed != nil && key.public_key == nil && key.sign == nil:
		return mobile.FromSeed(unsafe.Slice((*byte)(key.seed), key.seed_size))
	case key != nil && key.seed == nil && key.public_key != nil && key.sign != nil:
		return mobile.NewProver(unsafe.Slice((*byte)(key.public_key), key.public_key_size), signer)
	}
	return nil, errors.New("a key needs either seed, or public_key and sign")
}

// callerSigner hands each message to the thread that called the library. So the caller's function needs no lock, and a
// JVM meets no thread that it does not know. The prover asks for one signature at a time.
type callerSigner struct{ messages, signatures chan []byte }

func newCallerSigner() callerSigner { return callerSigner{make(chan []byte), make(chan []byte)} }

func (s callerSigner) Sign(message []byte) ([]byte, error) {
	s.messages <- message
	if signature := <-s.signatures; len(signature) > 0 {
		return signature, nil
	}
	return nil, errors.New("the signer failed")
}

// serveDuring signs on this goroutine, which cgo keeps on the caller's thread, until work has ended on another.
func (s callerSigner) serveDuring(key *C.regioncheck_key, work func()) {
	go func() {
		defer close(s.messages)
		work()
	}()
	for message := range s.messages {
		signature := make([]byte, C.REGIONCHECK_MAX_SIGNATURE)
		size := C.call_sign(key, (*C.uint8_t)(&message[0]), C.size_t(len(message)), (*C.uint8_t)(&signature[0]))
		if size > C.REGIONCHECK_MAX_SIGNATURE {
			size = 0
		}
		s.signatures <- signature[:size]
	}
}

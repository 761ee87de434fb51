// Command c is the prover as a C library, for -buildmode=c-shared or c-archive. regioncheck.h describes it.
package main

/*
#include <stdlib.h>
#include "regioncheck.h"

// Go has no const, and its exports must match the header.
typedef const regioncheck_key const_key;
typedef const char const_char;
*/
import "C"

import "unsafe"

func main() {}

//export regioncheck_subject_key
func regioncheck_subject_key(key *C.const_key, out **C.char) C.int {
	prover, err := proverOf(key, newCallerSigner())
	if err != nil {
		return give(out, "", err)
	}
	return give(out, prover.SubjectKey(), nil)
}

//export regioncheck_measure
func regioncheck_measure(key *C.const_key, challenge, sourceIP *C.const_char, timeoutMs C.int32_t, out **C.char) C.int {
	signer := newCallerSigner()
	prover, err := proverOf(key, signer)
	if err != nil {
		return give(out, "", err)
	}
	prover.SourceIP = C.GoString(sourceIP)
	var reports string
	signer.serveDuring(key, func() { reports, err = prover.Measure(C.GoString(challenge), int32(timeoutMs)) })
	return give(out, reports, err)
}

//export regioncheck_free
func regioncheck_free(out *C.char) { C.free(unsafe.Pointer(out)) }

func give(out **C.char, result string, err error) C.int {
	if err != nil {
		*out = C.CString(err.Error())
		return -1
	}
	*out = C.CString(result)
	return 0
}

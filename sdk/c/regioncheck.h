/* regioncheck's prover. Link with -lregioncheck. Every function may be called from any thread. */
#ifndef REGIONCHECK_H
#define REGIONCHECK_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define REGIONCHECK_MAX_SIGNATURE 72

/*
 * Signs the whole message: with ECDSA and SHA-256 in ASN.1 DER for P-256, or in 64 bytes for Ed25519. It writes at most
 * REGIONCHECK_MAX_SIGNATURE bytes and returns their number, or 0 if it fails. It runs only on the thread that called
 * regioncheck_measure. The time that it takes counts as distance: 1 ms is 100 km.
 */
typedef size_t (*regioncheck_sign)(void *context, const uint8_t *message, size_t size, uint8_t *signature);

/* The subject's key. Set either seed, or public_key and sign, and zero the rest. No call keeps any of it. */
typedef struct {
	/* The 32 bytes of an Ed25519 private key, with which the library signs by itself. */
	const uint8_t *seed;
	size_t seed_size;
	/* An X.509 SubjectPublicKeyInfo of P-256 or Ed25519, or an uncompressed P-256 point. */
	const uint8_t *public_key;
	size_t public_key_size;
	regioncheck_sign sign;
	void *context;
} regioncheck_key;

/* These two return 0 and set *out to their result, or return -1 and set it to the cause. Either way, free it with regioncheck_free. */

/* Gives the public key as an ask takes it. */
int regioncheck_subject_key(const regioncheck_key *key, char **out);

/*
 * Lets the verifiers of a challenge time the key, and gives a submission's reports as a JSON array. The challenge is the
 * API's JSON, and needs no token. source_ip is the local address to send from, or NULL. The call blocks for timeout_ms at
 * most, or with 0 for a challenge's life, but it always waits for sign to return.
 */
int regioncheck_measure(const regioncheck_key *key, const char *challenge, const char *source_ip, int32_t timeout_ms, char **out);

void regioncheck_free(char *out);

#ifdef __cplusplus
}
#endif

#endif

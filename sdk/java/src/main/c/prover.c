/* Joins regioncheck.Prover to the C library. */
#include <string.h>

#include "regioncheck.h"
#include "regioncheck_Prover.h"

typedef struct {
	JNIEnv *env; /* The library signs only on the thread that called it. */
	jobject signer;
	jmethodID sign;
} java_signer;

static jbyteArray new_bytes(JNIEnv *env, const void *bytes, size_t size) {
	jbyteArray array = (*env)->NewByteArray(env, (jsize)size);
	if (array) (*env)->SetByteArrayRegion(env, array, 0, (jsize)size, bytes);
	return array;
}

/* An exception stays pending for the caller. The library calls no signer again once it has failed. */
static size_t sign(void *context, const uint8_t *message, size_t size, uint8_t *signature) {
	java_signer *java = context;
	JNIEnv *env = java->env;
	jbyteArray given = new_bytes(env, message, size);
	if (!given) return 0;
	jbyteArray got = (*env)->CallObjectMethod(env, java->signer, java->sign, given);
	(*env)->DeleteLocalRef(env, given);
	if ((*env)->ExceptionCheck(env) || !got) return 0;
	jsize length = (*env)->GetArrayLength(env, got);
	if (length > REGIONCHECK_MAX_SIGNATURE) length = 0;
	(*env)->GetByteArrayRegion(env, got, 0, length, (jbyte *)signature);
	(*env)->DeleteLocalRef(env, got);
	return (size_t)length;
}

static void *borrow(JNIEnv *env, jbyteArray array) {
	return array && !(*env)->ExceptionCheck(env) ? (*env)->GetByteArrayElements(env, array, NULL) : NULL;
}

static void give_back(JNIEnv *env, jbyteArray array, void *bytes) {
	if (bytes) (*env)->ReleaseByteArrayElements(env, array, bytes, JNI_ABORT);
}

JNIEXPORT jbyteArray JNICALL Java_regioncheck_Prover_call(JNIEnv *env, jclass class, jbyteArray key, jobject signer, jbyteArray assignment,
                                                          jbyteArray source_ip, jbooleanArray failed) {
	(void)class;
	size_t size = (size_t)(*env)->GetArrayLength(env, key);
	java_signer java = {env, signer, signer ? (*env)->GetMethodID(env, (*env)->GetObjectClass(env, signer), "sign", "([B)[B") : NULL};
	void *key_bytes = borrow(env, key);
	char *challenge = borrow(env, assignment);
	char *source = borrow(env, source_ip);
	regioncheck_key subject = {.seed = key_bytes, .seed_size = size};
	if (signer) subject = (regioncheck_key){.public_key = key_bytes, .public_key_size = size, .sign = sign, .context = &java};

	char *out = NULL;
	jboolean failure = JNI_TRUE;
	if (!(*env)->ExceptionCheck(env)) {
		failure = (challenge ? regioncheck_measure(&subject, challenge, source, 0, &out) : regioncheck_subject_key(&subject, &out)) != 0;
	}
	give_back(env, key, key_bytes);
	give_back(env, assignment, challenge);
	give_back(env, source_ip, source);

	jbyteArray result = NULL;
	if (!(*env)->ExceptionCheck(env)) {
		(*env)->SetBooleanArrayRegion(env, failed, 0, 1, &failure);
		result = new_bytes(env, out, strlen(out));
	}
	regioncheck_free(out);
	return result;
}

/*
 * Proves the Ed25519 key whose 32 bytes are in a file.
 *
 *   prove SEED_FILE             prints the subject's key
 *   prove SEED_FILE CHALLENGE   prints the reports
 */
#include <stdio.h>

#include "regioncheck.h"

int main(int argc, char **argv) {
	if (argc != 2 && argc != 3) {
		fputs("usage: prove SEED_FILE [CHALLENGE]\n", stderr);
		return 2;
	}
	FILE *file = fopen(argv[1], "rb");
	if (!file) {
		perror(argv[1]);
		return 1;
	}
	uint8_t seed[33]; /* one byte more, so that a longer file is refused */
	regioncheck_key key = {.seed = seed, .seed_size = fread(seed, 1, sizeof seed, file)};
	fclose(file);

	char *out;
	int status = argc == 2 ? regioncheck_subject_key(&key, &out) : regioncheck_measure(&key, argv[2], NULL, 0, &out);
	fprintf(status == 0 ? stdout : stderr, "%s\n", out);
	regioncheck_free(out);
	return status == 0 ? 0 : 1;
}

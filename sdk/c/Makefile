# Builds libregioncheck.so and the example into OUT. To cross-compile, set CC, GOOS and GOARCH.
OUT ?= ../../dist/c
GO ?= go

.PHONY: all
all:
	CGO_ENABLED=1 CC="$(CC)" $(GO) build -buildmode=c-shared -ldflags='-s -w' -o $(OUT)/libregioncheck.so .
	rm $(OUT)/libregioncheck.h
	cp regioncheck.h $(OUT)
	$(CC) -std=c11 -Wall -Wextra -Werror -I$(OUT) -o $(OUT)/prove example/prove.c -L$(OUT) -lregioncheck -Wl,-rpath,'$$ORIGIN'
